# Undoing a Helm upgrade never reached the broken pod

**Found by** an independent test, by a model.

**How it showed.** An upgrade left `relay-2` pending. After `helm rollback`, `restart.sh` stayed at "relay-1: cannot stop while another of its group is not ready".

**Cause.** The script went by name. The disruption budget protected `relay-1` until `relay-2` was mended, and `relay-2` came later.

**Fix.** The script first looks at every pod, and deletes all those that must go and are not ready. A first fix evicted them one at a time. An independent test then broke two replicas of a shard: the budget refused both evictions, and neither successor could have become ready alone.

**Tests.** The step "undo an upgrade that broke a group's later pods" of the chart's test, which runs the real servers under a real control plane.
