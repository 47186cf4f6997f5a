# A rotation of the TLS authority ended the archive

**Found by** an independent test of the operator's tools, by a model. Script: `archive-stops-at-tls-rotation`.

**How it showed.** After the operator's TLS authority was rotated the archive copied nothing, said `ready`, and did not restore.

**Cause.** It loaded its authorities once, and its readiness was a constant.

**Fix.** A follower reads the operator's config afresh after any failure, and `/readyz` has [the test of `--once`](archive-that-does-not-restore.md).

**Test.** `controller.TestTheArchiveFollowsItsConfigAndIsReadyOnlyWhileItFollows`.
