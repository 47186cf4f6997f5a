# A second `--except` dropped the first

**Found by** an independent test, by a model. Script: `repeated-flag-is-dropped`.

**How it showed.** `release rollout --except 0 --except 1` moved seat 0, and `--drop-seats` given twice kept a seat. Both exited 0.

**Cause.** Each use of the flag replaced the list, though `--add` and `--drop` beside them add up.

**Fix.** Every list of seats adds up, and so does `--models`.

**Test.** `TestListsOfSeatsAndModelsAddUp`, in `cmd/blindlot`.
