# After a halted rollback, maintenance put a seat back on the bad release

**Found by** an independent test of the operator's tools, by a model. Script: `maintenance-undoes-halted-rollback`.

**How it showed.** A rollback from B to A halted. Later a seat that had proved A was held out, rebooted and returned, and served B.

**Cause.** After a halt, any seat that counted against the release went back at once, and silence counted, however old the halt was. By the same rule, rebooting two held seats halted a rollout that was under way.

**Fix.** The silence of a seat that has moved and is held out counts for nothing. After a halt, a seat that has proved the release goes back only if its node exits or stays down, or its machine keeps vanishing.

**Test.** `plan.TestMaintenanceSaysNothingOfAProvenRelease`.
