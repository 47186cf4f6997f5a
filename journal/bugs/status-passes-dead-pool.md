# status exited 0 beside a dead pool

**Found by** an independent test, by a model.

**How it showed.** No node of the smaller of two pools could start, and `status` showed no problem.

**Cause.** It compared the live seats with the floor, and dead seats stay listed just to meet that.

**Fix.** It is a problem if most live seats are unwell. Fewer well seats than the floor is not one, since phones draw around a few dead seats.

**Tests.** `TestStatusNamesWhatStopsQuestions` in `cmd/blindlot`.
