# A JWT that says `Ed25519` signed its user out

**Found by** an independent test, by a model.

**How it showed.** A good JWT with RFC 9864's name for the algorithm got `unauthorized`. So did one that said `EdDSA` under a key that the set listed as `Ed25519`.

**Cause.** The issuer knew one name, and compared names as text. It also counted a key for an unknown algorithm as usable, so nothing warned.

**Fix.** The two names are one, in JWTs, key sets and `algorithms`. A key for an algorithm that the issuer lacks is passed over, so a set of only such keys is an outage and signs nobody out.

**Tests.** `account.TestEd25519VerifiesUnderEitherName`.
