# A question that met a silent shard sent its dead token long after the new key

**Found by** an independent test, by a model.

**How it showed.** With one shard of two silent, the new key was in the view at 12.6 s. Up to 19 of 100 questions from the first second were answered only at 25 to 29 s.

**Cause.** A gateway says `overloaded` just before it gives a shard up. A phone that has heard that asks for no view beside its messages for 30 s, and so did not see the key.

**Fix.** After a shard's fault a message asks for the view all the same.

**Test.** The last script in `question/testdata/tokens.txt`.
