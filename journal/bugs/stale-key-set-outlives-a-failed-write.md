# A withdrawn key came back after a failed write and a restart

**Found by** an independent test of [a fix](../providers.md), by a model. It was never released.

**How it showed.** An issuer read a set without a key, and could not store it. After a start while the provider was down, it took a JWT under that key again.

**Cause.** The older set stayed on the disk, and was good for a day.

**Fix.** A failed write deletes the older set. A disk that refuses that too can still bring the key back within that day.

**Later.** A set with no usable key counted as a failed read, and so withdrew nothing. Obeying it at once would let one bad reply stop all issuance, so it is obeyed once it has stood for ten minutes. Users then get `unavailable`, and are not signed out.

**Tests.** `account.TestASetThatCannotBeStoredBringsBackNoWithdrawnKey`, `TestASetThatStaysEmptyWithdrawsEveryKey`.
