# `topology` put one region's machines on another's hosts

**Found by** an independent test, by a model. Script: `topology-mixes-regions-hosts`.

**How it showed.** With `--hosts eu1,eu2,eu3,us1,us2,us3`, a US host read 9 of 30 questions of an app that allows only the EU.

**Cause.** Hosts were dealt to all zones in the order of their first use, and the log's replicas alternate between regions. Any list with more or fewer hosts than zones was mixed too, and so were the relays' hosts. With two issuers and two gateways, a second region's issuers got the first's zones.

**Fix.** A list is divided evenly among the regions, and each deals its own part. Provisioning refuses a production host that serves two regions, which is also what a list that cannot be divided gives. Relays are exempt: one name may stand for another party's machines in several places, and they read no question.

The script's control listed the hosts alternately, to match the fault, so it cannot pass any more. It was replaced by a list with one host for each region.

**Tests.** `topology.TestEachMachineGetsAHostOfItsOwnRegion` and `TestAProductionHostServesOneRegion`.
