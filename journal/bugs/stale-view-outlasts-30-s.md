# A question was sealed to a seat 47 s after its retirement

**Found by** an independent test, by a model.

**How it showed.** One relay of three repeated the last view from before a retirement. A phone took it at 24 s, and sealed a prepared question 23 s later. The promise is 30 s.

**Cause.** The age of the cosignatures was judged only at the fetch, and a view then served for 25 s more.

**Fix.** A view that no other server has confirmed lapses at the moment when it would be doubted if it came again. The question fetches another.

Marking it as doubtful at that moment would have been shorter. But a later turn could then not use the relay's guarded path after 30 s, and every call would ask for a view of its own.

**Cost.** A question that comes over 30 s after its view's cosignatures takes one more round trip.

**Test.** `scenario.TestNothingIsSealedUnderOneRelaysViewAfterThirtySeconds`.
