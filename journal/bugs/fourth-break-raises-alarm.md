# The wait after a fourth break was called steering

**Found by** [the promise check](../promise-check-lives.md#the-run-that-failed), whose random faults killed every ledger replica four times in two minutes. The fourth break must wait for the next key, as the manual says. But 123 calls ended in `steering-suspected`.

**Cause.** A device that is halfway to its alarm asks a gateway for room before it draws, so that an outage fails its questions where they do not count. The gateway answered by whether the ledger could be reached.
After a break the ledger votes again, and refuses the key in use. So the gateway said that there was room, and each question drew a seat and failed there.

**Fix.** The gateway also says `ledger-unavailable` if its manifest shows that every shard of its region has had a break since that key began. Phones are unchanged, and a gateway could already give that reply.

**What stays.** If only some shards wait for a key, the gateway says that there is room, since other tokens work.

**Test.** `fleet.TestTheWaitAfterAFourthBreakIsNotCalledSteering` failed from its eighth question before, and passed 43 runs of 43 after.
