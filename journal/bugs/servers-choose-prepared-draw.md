# Servers could choose which prepared draw was used

**Found by** an independent test of the phone's guards, by a model. Script: `refill-lets-servers-keep-draw`.

**How it showed.** An issuer held a `Refill` until the gateway had seen the prepared seat, and answered only if it liked that. The first draw was used in 14 of 14 cases where they liked it, and 0 of 22 where they did not.

**Cause.** A call pinned the held draw at its start and its end, and a draw that was made in between could expire.

**Fix.** The state lists the calls that are waiting for servers, and a draw that is made during one is pinned from the start. That covers another process's question that has no seat yet, which had the same fault.

**Tests.** `TestServersCannotOutwaitADrawThatIsPreparedWhileTheyHoldACall`.

**Costs.** A question that must wait for a view before its draw saves the state once more, and `Refresh` and `Refill` twice.

**See also** [clock-jump-drops-draw](clock-jump-drops-draw.md).
