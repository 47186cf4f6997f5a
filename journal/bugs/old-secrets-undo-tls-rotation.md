# Old secrets undid a TLS rotation

**Found by** an independent test of the operator's tools, by a model. Script: `old-secrets-undo-tls-rotation`.

**How it showed.** After `rotate` and `activate`, the desk was restored with its secrets from before and the newest public files. `provision retire` exited 0, and retired the new authority.

**Cause.** Provisioning checked that each secret authority was published, and not that each published one had its secret.

**Fix.** The published authority that issues must be the secrets' current or previous one. Any other may lack its secret only if it is no newer, as after a retirement that was cut short.

**Test.** `provision.TestOldSecretsDoNotUndoAStepOfATLSRotation` restores the secrets of each earlier step after each later one.
