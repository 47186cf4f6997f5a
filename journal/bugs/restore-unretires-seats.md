# A restore forgot which seats were retired

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After `log restore`, a stolen seat was listed as held out. `seat in`, which the command advises, made it answer questions again.

**Cause.** A restore rebuilds the controller's state from the log's entries, and a manifest said only that the seat was out.

**Fix.** Each manifest lists the retired seats, in extension 18, which phones skip. A leader writes it in its first manifest, so seats that were retired under an earlier release are covered from the upgrade on.

**Test.** `plan.TestARetiredSeatStaysRetiredAfterARestore`.

**Cost.** A few bytes of each manifest for each run of retired seats, and at most one bit a seat. The log now shows anyone which seats are retired.
An archive that ends before the upgrade cannot say, and the command tells the operator so.
