# Back showed the monitor's old verdict

**Found by** an independent test of the monitor's page in Chromium, by a model.

**How it showed.** Back showed an old verdict, for good without JavaScript.

**Cause.** `no-cache` lets history use a stored page.

**Fix.** `no-store`; the page withdraws its verdict when it is left or has slept; without scripts it reloads. Chromium keeps even a `no-store` page in memory, and shows it until that reload, so the verdict then opens with its time. (A CSS animation that should hide an old page did not).

**Test.** `monitor.TestThePageFitsAPhoneAndStaysCurrentWithoutReloading`, in Chromium.
