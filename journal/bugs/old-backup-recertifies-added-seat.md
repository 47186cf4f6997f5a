# An old backup certified a second key for a seat that waited for its approval

**Found by** an independent test, by a model.

**How it showed.** Provisioning exited 0, and the seat then ended with "the log names another chip or key".

**Cause.** The check knew only seats that serve or are approved.

**Fix.** It also knows those whose chips are logged. It does not count every seat of the manifest, since one may be added before it is certified, and could then never be.

**Tests.** `provision.TestABackupCertifiesNoSeatAgain`.
