# A TLS authority was retired before any phone knew its successor

**Found by** an independent test of the operator's tools, by a model. Script: `retired-authority-strands-apps`.

**How it showed.** The relays' party ran `activate` and `retire` though the app team had published no root. Both exited 0, and the installed app could reach no relay again.

**Cause.** Only the log's and the hardware authority's keys were compared with the trust root in force.

**Fix.** Both steps refuse until `tls_roots` in force has the new authority, for any party whose servers phones call.

**Test.** `provision.TestPhonesMustKnowATLSAuthorityBeforeServersUseIt`. `TestABackupFromInsideARotationTrustsNoRetiredAuthority` skipped that publication in its set-up, and now makes it.
