# The topology refused `controller.prove`

**Found by** an independent test, by a model.

**How it showed.** The manual names the key, but the topology did not know it, and provisioning writes over a log's config that is edited by hand.

**Cause.** The topology copies the controller's keys one by one, and this one was left out.

**Fix and test.** It is copied too. `provision.TestTheTopologySetsTheTimeOfAProof`.
