# A break revived vouchers that had been won

**Found by** an independent test of the ledger's changes, by a model. No release had it.

**How it showed.** Accounts with a quota of 96 took 1 token and then 15 at each of five issuers. After a break with empty disks each had got 275, where two quotas and the break's quarter make 216.

**Cause.** Peers keep a copy of a voucher after it is won, and rely on the ledger to refuse it. Once that had forgotten, a slot and the voucher that was cut from it both paid again.

**Fix.** An issuer drops a day's copies when the log shows a break of one of that day's shards, also those that it inherits or is sent late. Makers then send their unclaimed vouchers again.
Telling the holders of each win would cost a message for each request, and one that was lost would bring the bug back.

**Test.** `issuer.TestABreakRevivesNoVoucherThatWasWon`.

**Costs, and what is left.** A break loses the vouchers of an issuer that is gone. And if a peer won a voucher while its maker was silent, the maker still has it, and can win it again after a break with empty disks.
That gives an account up to 15 tokens more for each such issuer. Dropping its own vouchers too would take unspent quota from accounts at every break, also with sound disks.
