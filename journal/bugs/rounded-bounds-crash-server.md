# An empty range of integers crashed model servers

**Found by** an independent test of the fixes to nodes, by a model. Script: `rounded-bounds-crash-server`.

**How it showed.** One question with an integer from 2.5 to 2.9 killed two of three llama.cpp servers.

**Cause.** The [fix for integer bounds](integer-bounds-cut-numbers.md) rounds them inward, to 3 and 2, and the check for an empty range compared them unrounded.

**Fix.** The check rounds in the same way. A schema that also allows other numbers in such a range was [refused too](integer-or-number-refused.md).
Exclusive bounds were still rounded the old way, so that an integer between 0.5 and 1.5 was refused. They now follow the same rule.

**Test.** A case among the refused requests in `chat`'s `chat_test.go`, which fails without the rounding, and one in `model.TestLlamaHeedsOrRefusesEveryField`.
