# A trust root let checkpoints expire before they were cosigned again

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With `recosign` at 30 s, a root with a `max_manifest_age` of 15 s was logged, and phones refused with `stale-log` half of the time.

**Cause.** `trust-root publish` did not know the replicas' setting.

**Fix.** Each replica reports it [beside its keys](root-key-checked-on-leader-only.md), and a root must leave 5 s to spare.

**Test.** `controller.TestALeaderRequiresTheSigningOfTheRootInForce`.
