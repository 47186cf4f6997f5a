# After a region was removed, the next restart stopped the log

**Found by** an independent test of the operator's tools, by a model. Script: `removed-region-stops-log`.

**How it showed.** Two of five log replicas stood in the region. Provisioning dropped them, and all stayed ready. The next restart of a replica stopped the log, and two of three could not start.

**Cause.** A replica's number is its name's rank, and is on its disk. Provisioning guarded only the ledger's names.

**Fix.** The operator's steps ask the running replicas for their peers' names, which followers of every release give with each refusal. They refuse a topology with other names, so an added or renamed replica is caught too. The manual has the replicas moved first.

**Tests.** `e2e.TestProvisioningKeepsTheNamesOfALogThatRuns`. The script now stops at that refusal. A copy that demands the refusal, and then moves the replicas, passes.

**Costs, and what is left.** A log that is down or out of the desk's reach is not compared, since that is also how a restore under new names begins. A silent replica adds 2 s to a step.
