# A new machine got a stolen one's name and key

**Found by** an independent test of the operator's tools, by a model. Script: `added-machine-keeps-stolen-one-in`.

**How it showed.** The operator deleted the stolen `gateway-3`, ran `topology add` and provisioned once. The new machine was named `gateway-3` and got the stolen TLS key, so the thief stayed ready and fetched the key that `--stolen` made. Issuers and relays went the same way. A platform's successor got a new key, but its generation still admitted the old one.

**Cause.** `topology add` numbered from the topology alone, and provisioning knew a machine only by its name. Only ledger and log replicas were checked for a change of host.

**Fix.** `topology add` numbers above every name in both registers. Each party records each name's host and seats in `public/PARTY/places.json`, and one check refuses another machine under the same name and generation, for every role. It replaces the replicas' own check. A folder of v0.7 has no such file, so its first run goes by the machine's config and certificate.

Raising the generation by itself was considered. Two parties work a generation out from the topology, each alone, and a host that one of them saw and the other did not would make them disagree. A field in `machines.json` was dropped too, since a party that still runs v0.7 refuses unknown keys there.

**Test.** `provision.TestAMachineMovesOnlyWithANewGeneration`, `TestAPlatformsNameGoesToNoOtherSeats` and `TestANewMachineGetsNoNameThatWasEverCertified`.

**Cost.** To move a gateway, issuer or relay, the operator must now run `topology replace`. On the first run after the upgrade, a move goes unseen if that machine has a `listen_host`.
