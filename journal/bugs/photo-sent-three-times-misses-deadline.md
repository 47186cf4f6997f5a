# A photo that was sent again reached no node for 16 s

**Found by** [one run of `dead-relays.json`](../replaced-workloads.md#one-more-run), once in 9,100 questions. **Nothing was changed.**

**How it showed.** A photo whose upload takes 8 s was sent again at 22.3 s. A relay lost power at 28 s. By the deadline at 38.3 s no node had opened the question.

**What was tried.** On the test bed a real phone sent 450 KB at 450 kbit/s, with a round trip of 210 ms. After 1, 4 or 7 s its relay crashed or fell silent, or its gateway fell silent, with UDP and without. All 18 questions were answered.
With UDP, each answer came about 10 s after the fault, of which the new upload takes 8. Without it, a silent relay cost 17.5 s in all, however early it fell silent. We put that down to the bed's socket, which went on taking bytes.

**Likely cause.** The second upload was lost too. By those figures a third would have been answered at 38.1 s, which leaves the deadline 0.2 s. The run did not record the photo's relay, so this is an inference.
