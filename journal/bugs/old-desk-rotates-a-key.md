# A rotation from an old backup put retired keys back to use

**Found by** an independent test of the operator's tools, by a model. Scripts: `old-desk-rotates-the-digest-key`, `old-desk-rotates-the-log-key`.

**How it showed.** A desk was restored from a backup older than a finished rotation, and `provision machines` refused it. But `provision rotate --key digest` rewrote every folder under the retired TLS authority, and phones got no tokens.
`provision rotate` published the retired log key as the previous one. Every party's `provision machines` then passed, and three restarted witnesses stopped the log.

**Cause.** [The comparison with the fleet](old-desk-unlists-digest-key.md) was made only by `provision machines`, and looked only at the newest key of each kind.

**Fix.** Each step of each rotation makes it. It counts the previous signing key for as long as the new one is not in force, a previous TLS authority that the trust root has dropped, and the other party's TLS authority.
The steps that mend a folder are exempt from the one part that they mend. `provision machines` also takes `--config`, or its check would end with the first trust root's last relay. A file there that cannot be read is an error.

**What is left.** A backup from between publishing a new log key and retiring the old one looks like a desk that is at that step. `provision retire` mends it.

**Tests.** `provision.TestAnOldBackupHandsOutNoRetiredKey`, `provision.TestABackupFromInsideARotationTrustsNoRetiredAuthority`.

**Cost.** Up to 3 s for each step with no fleet in reach.
