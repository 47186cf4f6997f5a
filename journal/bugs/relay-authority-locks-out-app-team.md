# A new TLS authority for the relays locked the app team out

**Found by** an independent test of the operator's tools, by a model. Script: `relay-authority-locks-out-app-team`.

**How it showed.** After `provision activate`, `trust-root draft`, `trust-root show` and `approval draft` failed on the relays' certificates. The old authority could not be dropped, nor the approval renewed.

**Cause.** These commands keep no state, and must be given the first trust root, which names only the first authority.

**Fix.** They also trust `public/relays/ca.pem` of the folder that the file lies in. That only opens the connection: the view is still checked by its signatures and its age.
A copy of `device.json` outside the folder has no such help.

**Test.** `e2e.TestTheAppTeamReachesRelaysUnderANewAuthority`.
