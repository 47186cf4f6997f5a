# Where UDP stops after a handshake, a photo could keep trying it

**Found by** an independent test of the fix for such networks, by a model, with the script `udp-blocked-after-handshake-sometimes`.

**How it showed.** A firewall passed 16 packets of each UDP flow. 2 of 90 questions with a large photo failed at 30 s, though TCP was open.

**Cause.** A question turns to TCP once a request has gone silent after its first sign. The message opened each QUIC connection and got the handshake as its sign, but its silence was excused, since it was behind its part.
The part shared that connection and never had a sign, so its silence did not count either.

**Fix.** An excused silence still turns the question to TCP. The script then failed 0 of 90, the slowest in 3.3 s.

**Test.** `question.TestAnUploadThatStallsOrFailsAfterItsHandshakeIsNotUrgentAgain`.

**Cost.** On a slow link a question with a photo may make its later requests over TCP, for a round trip or two more.
