# A relay watched a node with copies of a request

**Found by** a model's reading of the threat model's limits.

**Cause.** A relay can send a phone's request again for as long as the gateway's key lasts, and each copy went to the node. The first refusal that took 400 ms in place of 20 showed when that node fell silent,
and the next manifest named its seat.

**Fix.** Once a node has had its last word on an encapsulated request, the gateway repeats that word by itself. Remembering every request for a key's life would take gigabytes. Remembering only
those that a node has refused, and parts, takes little, and each copy renews its entry.

**Test.** `gateway.TestCopiesOfARequestDoNotShowWhenItsNodeFallsSilent`.

**Costs.** Up to about 40 MB in a gateway under a flood, and one look-up for each message. A relay still gets one sample from each gateway, and another for each 262,144 forged requests that it sends there.
