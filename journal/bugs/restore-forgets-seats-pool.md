# Seats that were dropped before a restore could never return

**Found by** an independent test, by a model. Script: `restore-forgets-seats-pool`.

**How it showed.** A second pool's lost seats were dropped from its roster. After a restore they ran the first pool's release, so every approval that added them was refused.

**Cause.** A restore rebuilt the pools from their rosters alone, and `seat add --pool` took only new seat numbers.

**Fix.** The logged orders name each pool's seats that are in no roster, and `seat add --pool` takes any such seat.

**Tests.** `plan.TestARestoreKeepsThePoolOfASeatThatIsInNoRoster` and `TestASeatThatHasLeftARosterCanBeAddedToAnotherPool`.
