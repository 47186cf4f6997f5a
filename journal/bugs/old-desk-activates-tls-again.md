# Repeating `activate` on an old desk made servers trust a retired authority

**Found by** an independent test of the operator's tools, by a model. Script: `old-desk-activates-tls-again`.

**How it showed.** A desk was restored from the backup made after step 2 of a TLS rotation that had since ended. `provision machines` refused it, but `provision activate --key tls` rewrote every folder.
The log then took an order from a certificate of the retired authority.

**Cause.** [All three steps](old-desk-rotates-a-key.md) were exempt from the check of the previous authority, though only `retire` removes it.

**Fix.** Only `retire` is exempt. The same model saw in the code that a stale copy of the *other* party's `public` kept its retired authority trusted, since only the issuing one was compared. All are now.

**Test.** `provision.TestABackupFromInsideARotationTrustsNoRetiredAuthority`.
