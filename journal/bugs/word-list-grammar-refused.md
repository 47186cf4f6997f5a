# A grammar that lists words is refused

**Found by** an independent test of the fixes to nodes, by a model. Script: `word-list-grammar-refused`.

**How it showed.** One of 180 drug names was `rejected`, where `9d870d3` answered in 0.08 s.

**Cause.** The count of ways multiplies by the start's fan, which only one place has.

**Fix.** The server gets every pattern and grammar as a tree, in which alternatives that start alike share that start, and the tree is what is counted. A list of words then has one live place. The count sums what may follow the places that are live at once, in place of multiplying two maxima. And a part that may begin again is counted once for each of its first characters that it can hold, not for its whole size.

**Failed attempts.** Each was found by trying long lists on the real server.
- The first sum grew by one with each letter of a literal, and refused a word of 14,000. Only the moves at a point where a match can end are handed on now.
- Sets of characters share slots beyond ASCII, so thousands of Chinese words all seemed to start alike. A tree's branches are compared exactly.
- llama.cpp drops a whole grammar in silence if a count, times the groups within, comes to 2,000, and a tree has many groups. Ten of 1,200 words came out as noise. Each repeated group is now a rule of its own.

**Test.** `chat.TestOnlyExpressionsThatWouldHoldUpAServerAreRefused`, `model.TestLlamaPicksFromALongList`. `chat.TestAShapeBoundsThePlacesThatATextReaches` compares the new sum with Go's own machine, and passed once on 300,000 seeds.
