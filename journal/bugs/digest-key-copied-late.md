# A digest key that came after its config was never read

**Found by** two independent tests, of the ledger and of the operator's tools, each by a model. Script: `digest-key-copied-late`.

**How it showed.** `rsync` sends `config.json` before `digest-1.key`. A gateway that looked in between logged one error and stayed `ready`. Two days later it refused every token.

**Cause.** Keys were read only when the config's bytes changed, and a failure was not tried again. Readiness did not ask whether the server could serve the open epochs.

**Fix.** The config only says where the files are. Gateways, issuers and replicas read them every second, and are unready while an open epoch names a key or a shard that they lack.
A missing key file does not hold up a change of shards.

**Test.** `ledger.TestAKeyIsTakenWhenItsFileComesLateAndKeptWhileItIsInUse`.

**Costs.** One or two small reads a second. A server is unready from when the epoch is logged, a day before it is used. Relays do not go by that, but a balancer in front of the issuers may.
