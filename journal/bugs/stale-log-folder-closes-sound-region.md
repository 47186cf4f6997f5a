# A log replica with an old folder closes a sound region

**Found by** an independent test of the operator's tools, by a model. Script: `stale-log-folder-closes-sound-region`.

**How it showed.** The second region's gateways moved to new names while one log replica was off. When that led, it closed the region's pool, and apps that allow only that region got `fleet-too-small`.

**Cause.** A gateway that the config did not list had no zone, which counts as the first region. So the second seemed to have lost all its gateways.

**Fix.** A gateway gives its zone with each report and each request for the directory. The leader uses that only if its config does not list the gateway.
Earlier releases ignore the field, and a gateway that sends none counts as before.

**Test.** `TestAGatewayThatTheConfigDoesNotListBelongsToItsOwnRegion`.

**What is left.** The zone must be one that the leader's config has: see [a new zone](new-zone-joins-first-region.md).
