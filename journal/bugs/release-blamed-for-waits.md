# A sound release was blamed for a witness outage or a download

**Found by** an independent test of the log and the controller, by a model, and by an independent test of the whole system under load, by a model for the full disk.

**How it showed.** "The release failed on 3 of the 3 seats that tried it", though none had run it. It took 35 s without a quorum of witnesses, a download of 40 s after `revoke --then`, or one platform's full disk.

**Cause.** A seat's patience ran from the planner's decision, which platforms learn only once it is cosigned, and it ran on during a download. A seat was restarted after a wait even if its platform lacked the binary. Any seat that ran out of patience counted against the release.

**Fix.** Each restarting seat has a clock that runs only while nothing but the release keeps it from serving. A seat whose download outlasts the wait is called back, serves its old release, and moves when the binary is there. A seat that never launched the release does not count against it. A platform says that it is fetching between two tries too, and why the last failed, which `status` shows.

**Test.** `plan.TestAWitnessOutageHaltsNothing`, `TestASlowDownloadAfterARevocationHaltsNothing`, `TestSeatsWithAFullDiskServeOnAndMoveLater`.

**Rejected.** Stopping the clock by zeroing the seat's `Since`, as drains do. A leader of `04e153e` that took over would have read that as a very long wait.

**What is left.** A machine that vanishes just after it is given a release counts against it, unless its last word was that it was downloading or finishing answers.
Nothing tells it from one that the release hung before it could report, and a release that does that must halt.
