# Where only the phone's UDP was dropped, photos failed

**Found by** an independent test of the fix for networks that drop UDP after a handshake, by a model, with the script `udp-blocked-one-way`.

**How it showed.** A firewall passed 16 packets of a flow, and then only what the relay sent. 11 of 12 questions with 100 KB failed at 30 s.

**Causes.** The [excused silence of a message behind its part](udp-blocked-after-handshake-sometimes.md). And the relay's heartbeats kept the dead upload from being doubted. It failed when the relay gave it up, and only silence turned a question to TCP.

**Fix.** So does a request whose path fails between its first sign and its first chunk. With both changes the script failed 0 of 12, the slowest in 3.4 s.

**Test.** `question.TestAnUploadThatStallsOrFailsAfterItsHandshakeIsNotUrgentAgain`.

**Cost, and what is left.** A question whose relay dies at that stage goes on over TCP, for a round trip or two more. By reading, a body that goes whole may still wait the relay's 10 s first. Nothing is remembered for the next question.
