# Forged resumes used up a seat's share

**Found by** a reading of the design, and then shown on real processes by an independent test of the public ports under stress, by a model. Script: `known-j14-resumes-starve-a-seat`.

**How it showed.** One sealed resume, sent 5,000 times a second with no account, got 66 of 100 sound parts for that seat refused as `overloaded`.

**Cause.** Resumes, cancels and parts shared one rate for each seat, and the gateway cannot tell a forged resume from a sound one.

**Fix.** Resumes have no rate, but a bound on how many wait for the node's first word. A node refuses a forged one for far less than the gateway spends to open it, so that bound is reached only when the node has fallen behind. Parts and cancels, which the node stores, each have a rate of their own. A limit for each handle was rejected, since a stranger can make up handles.

**Tests.** `gateway.TestAFloodOfResumesShutsOutNoResumeOrPart`.

**Costs, and what is left.** A node can be sent as many forged requests as the gateways can open.

**See also** [floods-starve-parts-and-cancels](floods-starve-parts-and-cancels.md).
