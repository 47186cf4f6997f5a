# A phone whose clock was fast failed with one relay left

**Found by** an independent test of the fix for [a hidden revocation](one-relay-hides-revocation.md), by a model. That fix had caused it.

**How it showed.** The phone's clock was 45 s fast, two relays of three were dead, and the app had restarted. Every question ended in `stale-log`, though the log was well.

**Cause.** Every view seems old to such a phone until two servers have agreed about its clock, and only memory held that they had.

**Fix.** The device stores it, in a record of its own, and lowers it as soon as a younger view comes.

**What is left.** A phone that has never reached two servers with its fast clock cannot tell that relay from one that hides a revocation, so it asks a gateway each time.
The stored lead [let one relay hide a revocation](one-relay-hides-revocation-again.md), and is now at most 30 s.

**Tests.** `TestWhatServersAgreedAboutTheClockOutlivesARestart` and `device.TestEachVersionOfTheClockRecordStillOpens`.

**Cost.** One more read of the storage in a client's life, and a new record, which older releases ignore.
