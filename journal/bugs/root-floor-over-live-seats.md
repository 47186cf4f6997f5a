# A trust root was logged with a floor over the live seats

**Found by** an independent test of the operator's tools, by a model. Script: `root-floor-over-live-seats`.

**How it showed.** With 7 of 9 seats live, `trust-root publish` logged a floor of 8, and every question failed.

**Cause.** The check counted dead seats as in service.

**Fix.** A floor may rise only to the number of seats that answer. One that does not rise is not held to that, so that a stolen key can be replaced during an outage.

**Test.** `controller.TestATrustRootsFloorMustBeMetBySeatsThatAreWell`.
