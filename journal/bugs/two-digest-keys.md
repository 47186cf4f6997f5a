# Two digest keys of one ID accepted a token twice

**Found by** an independent test of the ledger, by a model. Script: `two-digest-keys-accept-a-token-twice`.

**How it showed.** Step 1 of the digest key's rotation had reached one shard and one gateway when the desk was lost. From its backup the step made another key 1.
All machines then had the same files and said `ready`, and 46 of 200 tokens were accepted twice.

**Cause.** The key picks a token's shard, and the manifest named it by ID alone. Check values were compared within a shard, and between a spender and the shard that
its own key picked, so two consistent halves never met. Servers read key files only at a start or when the config's bytes changed, so equal files did not mean equal keys.

**Fix.**
- The manifest gives each open epoch's key's check value, in extension 17. Provisioning records it, refuses a swapped file, and puts it in the log's config.
- Spenders and replicas use no other key for the epoch, and are unready without it.
- Servers follow their key files every second, so the scenario ends with one key everywhere and no outage. A replica still takes no other key than its spends were stored under.

**Choices.** The binding is by key ID and not by epoch. A leader of the last release carries an unknown extension forward while it opens and closes epochs, and a list by epoch would go stale under it.
The first plan left replicas reading keys only at a start. Three replicas with one wrong key could then not be mended one at a time, since the first to restart would not copy its peers.

**Tests.** `ledger.TestTwoKeysOfOneIDAcceptNothingTwice`; `sim.TestSchedulesOfTwoShardsWithDifferentKeys`, whose gateways check nothing, and which fails at seed 2 without the replica's rule;
`controller.TestEpochsStayBoundToOneDigestKeyWhicheverConfigLeads`; `provision.TestTheLogIsGivenTheCheckValueOfTheDigestKeyThatWasPublished`.

**Costs.** 15 bytes in each manifest, and 25 during a rotation. The log's config has a new key, so its replicas are upgraded before they are provisioned again. Until then epochs stay unbound.
