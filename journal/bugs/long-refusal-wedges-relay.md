# One long refusal wedged a relay's link

**Found by** an independent test of the public ports, by a model. Script: `long-refusal-wedges-relay`.

**How it showed.** One long refusal from a gateway stopped a relay's link until SIGKILL.

**Cause.** A gateway's refusal of 6,000 bytes became 36 KB of JSON, and writing that on the link's reader took a lock that was already held. It is the mistake of [absent-phone-stalls-relays](absent-phone-stalls-relays.md): work that can wait, on a link's reader.

**Fix.** A reset's cause is now cut to 1 KiB where it is read.

**Test.** `link.TestTheCauseOfAResetIsBounded`.
