# The restart script stopped every unready replica of a shard together

**Found by** an independent test, by a model.

**How it showed.** All five disks of a shard filled. The replicas voted from memory, and were not ready. After a plain upgrade, `restart.sh` deleted four or five at once and exited 0. The shard broke, and 20 of 20 unspent tokens were lost.

**Cause.** The script took a pod that is not ready for one that serves nothing.

**Fix.** Only a pod that runs no server goes at once. One that runs and is not ready goes only while each other pod of its group is ready, or runs and has yet to go. A first fix sorted the pods once, at the start, and then waited for ever on a replica whose disk had filled a moment later. So each round now looks again. A namespace with no machines is an error.

**Cost.** If no successor can become ready beside broken peers that still run, the script gives up, and the operator deletes those. It cannot ask for `can_stop`, since it has no operator's key.

**Tests.** The step "restart servers that run and are not ready" of `deploy.TestChart`.
