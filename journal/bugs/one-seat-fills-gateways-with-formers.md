# One hostile seat failed half of all questions

**Found by** an independent test, by a model. Script: `one-seat-fills-gateways-with-formers`.

**How it showed.** A seat said "vacated" on every link, and later delayed its pongs. One gateway held 304 links to it, and 143 of 302 questions for other seats failed.

**Cause.** A gateway kept every such link, and measured its own lag and its being cut off by a majority of links.

**Fix.** It keeps eight former nodes for a seat. Their links count in neither measure, nor toward a roll call, so a seat has one vote.

**Test.** `gateway.TestASeatThatVacatesOnEveryLinkHasFewLinksAndNoSayInTheLag`.

**Cost.** An answer that outlasts nine changes of its seat's node is lost.
