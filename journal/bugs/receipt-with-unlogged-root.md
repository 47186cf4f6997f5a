# A receipt could name a trust root that was never logged

**Found by** an independent test of the trust root's successors, by a model. Script: `receipt-with-unlogged-root`.

**How it showed.** The app team signed a version 2 that trusted another hardware authority, and logged a harmless one. A receipt with the first in place
of the second, and a made-up machine, passed `blindlot verify`.

**Cause.** A receipt holds the device's stored view, which has each successor without its proof of inclusion. The phone checked that proof once, under an earlier checkpoint.

**Fix.** Each manifest names the hash of the successor in force, in extension 3, and a receipt is checked against it. Only the newest needs naming, since it alone decides what is trusted.
Keeping the proofs on the device was the other way. It would change two stored formats, and cost a cosigned checkpoint for each successor.

The value carries its version. A controller of `04e153e` copies unknown extensions, so during an upgrade it could log version 3 beside the hash of version 2, and true receipts would fail.
Phones do not read the extension, since they have the proof.

**A wrong first judgement.** This was at first left open, because whoever holds the offline keys can also sign a successor with a log of their own. That is so, but such a receipt
names a checkpoint that the public log lacks, which a monitor shows. This forgery named a true one.

**Cost.** 39 bytes in each manifest, once a fleet has a successor. A manifest that `04e153e` wrote names nothing, so its receipts are checked as before.

**Tests.** `TestAReceiptCannotNameATrustRootThatWasNeverLogged`, which fails without the check, `controller.TestTheManifestNamesTheTrustRootInForce` and `manifest.TestTheNameOfAnEarlierRootCountsForNothing`.
