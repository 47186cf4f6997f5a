# A `ca.pem` with Windows line ends stopped provisioning

**Found by** an independent test, by a model. Script: `t3-crlf-authority-stops-renewals`.

**How it showed.** The app team published a trust root made from such files. The operator and the relays were then told that their folders were older than the fleet.

**Cause.** An authority was known by a hash of its text, and files were joined as they were.

**Fix.** It is known by a hash of its certificate. Each file is parsed and written anew.

**Tests.** `provision.TestAnAuthorityIsTheSameHoweverItsFileWasSaved`.
