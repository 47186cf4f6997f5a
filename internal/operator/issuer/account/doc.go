// Package account checks the JWTs (RFC 7519) by which an app's identity provider
// vouches for its accounts, against the provider's JWKS.
//
// docs/operations/accounts.md has the rules for claims.
//
// # The provider's keys
//
// An issuer passes over private keys, RSA keys under 2048 bits, keys of unknown types and keys not meant for verifying.
// It ignores certificates and thumbprints, and takes numbers with padding. It tries every key with the JWT's kid, or
// all keys if none has it.
//
// A JWT that no known key verifies may wait up to 5 s for the next read. While the keys cannot be read, the last set
// serves, and a JWT that it does not verify gets 503. An issuer stores that set in provider-keys in its data folder.
// After a start it uses the newest set under a day old that its disk or another issuer of its region has, until the
// provider answers.
package account
