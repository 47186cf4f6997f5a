# The manual allowed a mix of witnesses that one stop halts

**Found by** an independent test, by a model.

**How it showed.** With three of ours and four on other software, one of ours stopped. The log took no entry, and no phone was answered once the view had aged.

**Cause.** Each of ours deposits with two peers before it cosigns, and only ours are peers.

**Fix.** Provisioning refuses a new fleet with such a mix. A running one gets a note, since it must still renew its certificates and add a witness. Smaller deposits were not tried: they would no longer bear a hostile peer.

**Tests.** `provision.TestANewFleetBearsTheLossOfAnyWitness`.
