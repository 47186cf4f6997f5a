# Strangers' cancels pushed out a true one

**Found by** an independent test of the fixes to relays, by a model, as a lead from reading the code.

**How it showed.** A cancel that had [overtaken its question](cancel-overtakes-question.md) was forgotten again.

**Cause.** Cancels have no rate, and a node kept 256 early ones, which a stranger could fill while the ledger was slow.

**Fix.** It keeps 65,536.

**Test.** `held.TestACancelThatComesFirstOutlastsThousandsOfStrangers`.

**What is left.** A flood takes about 8 MiB, and must bring one node 65,536 cancels while the question waits to push out a true one, whose answer then stops after 8 s with no reader. No bound can rule that out, since nothing tells a true cancel from a false one until the envelope comes.
