# One short grammar ended a node

**Found by** an independent test of the clients and nodes, by a model. Script: `grammar-hangs-node`.

**How it showed.** A grammar of 510 bytes, for 14,000 optional letters, held llama.cpp's one thread until the node failed its test question. `.?` 1,000 times took 2 s a token, for every answer on the node.

**Cause.** llama.cpp moves each live place of a grammar on to all that may follow, and compares each new place with the rest. Only repeats of what may be empty were refused, and only schemas had a bound on their ways.

**Fix.** From an expression's shape, the allow-list bounds how many places can be live and how many follow one, and refuses over 2^24 steps for a character. A schema's patterns count toward its unions' ways. A pattern with many alternatives is spelled again, since Go's parser joins equal ones and llama.cpp does not.
A plain bound on size was not chosen: it would refuse a grammar of many long strings, which is cheap because a quote ends each.

**Cost.** The counts are upper bounds, so some patterns that would run in time are refused, such as `.{1,999}` four times over with nothing to tell them apart.

**Test.** `chat.TestOnlyExpressionsThatWouldHoldUpAServerAreRefused`. `chat.TestAShapeBoundsThePlacesThatATextReaches` compares the bounds with Go's own machine on 2,000 seeds.
