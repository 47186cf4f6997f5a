# One pause made a phone wait 10 s on a silent relay

**Found by** an independent test of the whole system under faults, by a model. Scripts: `one-pause-blinds-the-hedge`, `first-trip-disables-hedge`.

**How it showed.** After a stall of 5.5 s, or a suspension during the first request, a question waited up to 11 s on a silent relay beside two good ones.

**Cause.** A measurement could be four times the usual trip, and each hedge that a stall held up gave one, so five in a row took the estimate from 2 ms to seconds.
The first measurement had no bound.

**Fix.** A measurement is bounded by the usual trip at its request's *start*, which all of a stall's requests share, and by 2 s. Dropping the
measurements of doubted requests was the other choice. On a link with a 1 s round trip every first request is doubted, so nothing would ever be measured.

**Tests.** `TestOnePauseDoesNotBlindTheHedge`.

**Cost.** A link with a round trip over 450 ms takes two measurements to learn, and so one more hedge.
