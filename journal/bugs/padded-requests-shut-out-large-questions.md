# Padded requests shut out large questions

**Found by** an independent test of the core, by a model.

**How it showed.** 39 bundle requests, padded to 768 MiB in all and kept open, made 2 to 4 of 6 questions of 20 MB fail as `overloaded`.

**Cause.** Padding counted against the gateway's room for unpaid uploads, and requests that had shown no token could take all of it.

**Fix.** A request is refused once 64 KiB of it have been opened without showing what it asks. That leaves plain Oblivious HTTP, which cannot be opened until it is whole, so the last quarter of the room is kept for requests whose token has been verified and is being spent.

Strangers could still fill the rest against other large plain requests. So when room is short, the slowest request that has shown no token is now put out, where the newest was refused.
Putting out the oldest would do as well against strangers, but in a real overload none would finish.

**Tests.** `gateway.TestPaddingHoldsNoRoom`, `TestRequestsThatShowNoTokenLeaveRoomForThoseThatDo` and `TestPlainUploadsThatNeverEndShutOutNoOther`.

**Costs, and what is left.** Plain requests have 192 MiB in place of 256. A stranger who sends a gateway about 190 times as many bytes a second as a phone does can still put that phone out.
Blindlot's client sends its questions chunked.
