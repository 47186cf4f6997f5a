# A long question on a slow uplink cost a second token

**Found by** an independent test of the clients, by a model, with the script `slow-uplink-costs-a-second-token`.

**How it showed.** With no fault, 56 KB at 40 kbit/s and a round trip of 1 s took two tokens, 4 times of 4.

**Cause.** The part's first record took over a second longer than the envelope, so the node ended the message's stream to say that the part was missing. The part then arrived steadily, and filled the uplink.
No resume got through within 8 s, and the node dropped the paid question for want of a reader.

**Fix.** Time in which its part is arriving does not count against a question's wait for a reader. It holds no slot meanwhile, and once the upload stops the 8 s run as before.

**Test.** `gateway.TestAQuestionNeedsNoReaderWhileItsPartArrives`.
