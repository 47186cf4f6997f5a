# A late copy of an acknowledged order undid a later one

**Found by** an independent test, by a model.

**How it showed.** One connection from the desk was delayed by 10 to 25 s. The command sent its order again and exited 0, and so did the opposite order. Then the first copy arrived: a seat that was out came back, and a finished rollback was undone.

**Cause.** Orders were only safe to repeat at once. Nothing told a copy from a new order, except for stolen keys, in one leader's memory.

**Fix.** Each call has a random ID. The replicated state keeps the outcomes of the last 256 orders for 30 minutes, refusals too, and a copy gets the outcome of the first. That replaces the memory of stolen keys. An order whose command gave up can still arrive late, since its outcome was unknown.

**Tests.** `TestALateCopyOfAnOrderChangesNothingUnderAnyLeader`.
