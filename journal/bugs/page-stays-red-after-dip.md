# The monitor's page did not say that a dip was over

**Found by** an independent test of the monitor's page in Chromium, by a model.

**How it showed.** Red for an hour above "12 of 12"; two counts in a drain.

**Cause.** A dip that had ended read as a present fault; draining seats counted in one place.

**Fix.** The headline says that it is over, and the alert stays for its hour; draining seats are given apart.

**Test.** `monitor.TestThePageSaysThatADipIsOver`.
