// Package issuer gives accounts their Privacy Pass tokens (RFC 9578, type 2, singly
// or in generic batches).
//
// An issuer sees who asks for tokens, when and how many. It signs blindly, so it
// cannot recognise a token that is spent. It signs only for a valid JWT and under a
// logged key, and all issuers together sign no token that the ledger has not charged to
// a day of the account's quota, and only a few under each coming key.
// It stores its keys, the identity provider's, the barred accounts, and what accounts have paid for and not had: whole slots
// as it runs, and the rest at a planned stop. The quota lives in the ledger.
//
// # Slots
//
// docs/protocol/tokens.md says what the quota promises. This is how the issuers keep to it.
//
// An account's day is cut into slots of 16 tokens. To use slot j an issuer claims this value in the ledger, which gives
// it to one claim:
//
//	day  = SHA-256("blindlot quota day v1\n" ‖ days since 1970 (4 bytes) ‖ sub)
//	slot = SHA-256("blindlot quota slot v1\n" ‖ day ‖ round (4 bytes, from 0) ‖ j (4 bytes))
//
// An issuer tries slots in a random order. No request names a slot, so a reinstall or a second phone cannot confuse the
// count.
//
//   - If a request leaves part of a slot, the issuer keeps it as the account's credit. It exchanges that at once for
//     a voucher on a shard that votes: a slot whose j is random, at least 2³⁰ and below 2³¹, and worth j mod 16
//     tokens. It sends two peers a copy, by POST /v1/vouchers, and must itself win the voucher to use it. A break
//     voids all copies, since the ledger may forget which were won, and issuers then send their unclaimed ones again.
//   - If the ledger's reply is lost or late, the issuer repeats the claim under the same random owner. If it abandons
//     the claim and nobody has won the slot, the slot is claimed in the next round.
//   - If a request fails, and leaves 16 tokens of credit or more, the issuer exchanges each 16 for a spare slot, whose
//     j is random and at least 2³¹, and lists it in spare-slots in its data folder. It must still win that slot, so a
//     copy of the folder gives nothing twice.
//   - If no slot is left, the issuer asks the other issuers of its region for their credit, by POST /v1/tally. They
//     exchange running totals, so a lost or repeated message changes nothing. If none that answers has any, it claims
//     the vouchers of which they hold copies, so a silent, crashed or removed issuer holds nothing back.
//   - If the issuer stops by plan, it writes its credit to the file credit in its data folder. The next run takes that
//     over only by claiming the file's random name, in the epoch of the file's own day.
//
// An issuer says 429 only with proof: the issuers' counts of signed tokens reach the quota, or no slot is left and
// every issuer has said that it holds nothing. In doubt it says unavailable.
//
// Each account's day has two keepers among a region's issuers: the first by SHA-256(day ‖ name), and the next that is
// in another zone. An issuer tells both of each request, so a request costs the same however many issuers there are.
//
// The keepers' counts give the number "left" in Blindlot-Quota, which can be too high for a day on which both keepers
// crash. The slots still hold the account to its quota.
//
// A request with Blindlot-Reserve that repeats one of the account's last 32 is signed again for nothing, up to three
// times, by any issuer.
//
// If a peer stays silent, the issuer also claims a receipt in the ledger, for up to half a second. One that wins it
// claims its seal as owner 1. One that is refused claims the seal as owner 2, and if that is refused too, it returns
// its charge to the account's credit, at most 32 times a day.
//
//	receipt = SHA-256("blindlot quota receipt v1\n" ‖ day, the request's hash, its Blindlot-Reserve, and the tokens signed under each key, as text)
//	seal    = SHA-256(receipt)
//
// A reply that does not reach the phone still costs its tokens if all issuers that knew of it have restarted or gone
// out of reach since, or if the repeat is granted other tokens than the first try, as at the quota's end.
//
// # Grants under coming keys
//
// A grant of the reserve is this value in the ledger:
//
//	grant = SHA-256("blindlot quota reserve v1\n" ‖ the key's epoch (4 bytes) ‖ j (4 bytes) ‖ sub)
//
// A large grant has "large reserve" in that text, in place of "reserve". Grants are spent in the open quota epoch whose
// number is a multiple of 3, so they renew every third day. A grant whose reply is lost is used up. After such a spend,
// an issuer risks no more grants until the ledger has said yes to a random value.
//
// # Private keys
//
// Each epoch's key is random, and passes only between issuers. The modulus has three primes (RFC 8017, section 3). The
// keys that a manifest names all differ in the last byte of their IDs. Signing runs in constant time, and every
// signature is verified before it leaves.
package issuer
