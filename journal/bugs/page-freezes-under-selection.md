# Selected text froze its part of the monitor's page

**Found by** an independent test of the monitor's page in Chromium, by a model.

**How it showed.** A selection froze its section, and Ctrl+A hid the alerts.

**Cause.** The script skipped any part that was in use.

**Fix.** It changes only the nodes that differ, so nothing need be skipped.

**Test.** `monitor.TestThePageFitsAPhoneAndStaysCurrentWithoutReloading`, in Chromium.
