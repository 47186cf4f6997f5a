# Replacing a witness still stalled the log, with no restart

**Found by** an independent test of [the fix for restarts](restart-forgets-former-witness.md), by a model. Script: `witness-swap-still-stalls-log`.

**How it showed.** Two witnesses were down when the old one left the folders. The leader refused its certificate, and 6 of 6 phones got `stale-log`.

**Cause.** The file of TLS authorities is read more often than the config. So a replica stopped trusting the old witness first, and then kept that broken client as the former one.

**Fix.** A former witness is called under every authority that it has been called under before. Those in the config still get only the present ones.

**Test.** `log.TestARemovedWitnessKeepsAnAuthorityThatLeftBeforeItDid`.
