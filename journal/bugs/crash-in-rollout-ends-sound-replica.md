# In a rollout, one server's crash broke the answers on the other

**Found by** an independent test, by a model.

**How it showed.** A draining seat had an answer open on each of two servers. The first was killed, and the other's answer ended at word 58 of 150.

**Cause.** The node ended when no server was left but those that the platform had asked for, though those still had answers open.

**Fix.** Such a server counts until it is idle.

**Tests.** `model.TestACrashEndsNoNodeWhoseOtherServerIsFinishingAnAnswer`.
