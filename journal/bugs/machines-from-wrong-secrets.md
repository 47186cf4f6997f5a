# `provision machines` handed out retired keys

**Found by** an independent test of the operator's tools, by a model. Script: `provision-machines-takes-wrong-secrets`.

**How it showed.** A desk was restored with secrets from before a rotation and the newest public files. The monthly run exited 0, issued certificates under the retired authority, and gave the log its retired key.

**Cause.** Only `provision keys` compared secrets with what had been published. Even that let through a backup from the middle of a rotation, which has both keys, and published the retired one again.

**Fix.** Every step that uses secrets first makes that comparison, and it refuses a previous key or authority that the public files have dropped.
The app team's `approver.key` is left out on purpose: it has no `rotate`, and is changed by replacing the file and editing a trust root.

**Test.** `provision.TestSecretsFromBeforeTheEndOfARotationAreRefused`.
