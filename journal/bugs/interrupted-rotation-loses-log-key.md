# After an interrupted `provision rotate`, its own advice deleted the log's key

**Found by** an independent test of the operator's tools, by a model. Script: `interrupted-rotate-loses-key`.

**How it showed.** Killed between writing the new key and publishing it, the command refused to run again and pointed to `provision retire`. That deleted the key in force, and only then failed.

**Cause.** `rotate` took a half-done rotation for a finished one, and `retire` checked nothing before it deleted.

**Fix.** `rotate` finishes a rotation whose key is not yet published. `retire` refuses such a one, and any whose new key the fleet's trust root in force does not name. The hardware authority's key has the same rules.
A repeated `retire` succeeds.

**Test.** `provision.TestASigningKeyIsRetiredOnlyOnceTheFleetHasItsSuccessor`.

**Costs.** `retire` needs a relay in reach.
