# A withdrawn key came back after a failed write and a restart

**Found by** an independent test of [a fix](../providers.md), by a model. It was never released.

**How it showed.** An issuer read a set without a key, and could not store it. After a start while the provider was down, it took a JWT under that key again.

**Cause.** The older set stayed on the disk, and was good for a day.

**Fix.** A failed write deletes the older set.

**A disk that refuses that too** still brought the key back. An issuer now passes over a stored set unless it can write beside it. That alone is not enough, since a restart often mends a disk.
So until the provider first answers, it also asks the other issuers after each failed read, and takes the newest set. A list with no key travels as a set too. Clocks decide which is newest, so an issuer whose clock is ahead can win with a set that is older by as much.

**What no fix can remove.** Take an issuer that was off during the withdrawal, and one whose disk refused every write and was then mended. Both start with the same bytes. If neither the provider nor a peer that knows answers, they must act alike.
Refusing the stored set would stop all issuance whenever issuers restart in a provider's outage, so both use it, for at most a day.

**Later.** A set with no usable key counted as a failed read, and so withdrew nothing. Obeying it at once would let one bad reply stop all issuance, so it is obeyed once it has stood for ten minutes. Users then get `unavailable`, and are not signed out.

**Tests.** `account.TestASetThatCannotBeStoredBringsBackNoWithdrawnKey`, `TestASetThatStaysEmptyWithdrawsEveryKey`, and `recall_test.go`.
