# Provisioning from an old backup took away the digest key in use

**Found by** an independent test of [the fixes for digest keys](digest-key-retired-in-use.md), by a model.

**How it showed.** The monthly `provision machines` ran from a backup older than the key's rotation. Once the gateways restarted, 0 of 60 tokens were accepted.

**Cause.** Servers read only the key files that their config lists, though the log names the key and its file was still there.

**Fix.** A server looks beside its listed keys for one that the log binds, and uses it only if the check value agrees. `provision machines` now also asks the fleet, and refuses a folder that lacks the log's newest digest key. It refuses the rest of that kind too: a log key, hardware authority or TLS authority that an earlier trust root named and the one in force does not.
A key that no root has named yet passes, as every rotation needs.

**What is left.** With no relay in reach the command goes on, and says that it has compared nothing. It must work before there is a fleet, and when expired certificates have stopped one, and nothing in a folder shows that it is old.
The log does not name witnesses' TLS authorities, nor the operator's if issuers have public certificates, so those are not compared.

**Tests.** `ledger.TestAKeyInUseIsFoundThoughTheConfigLeavesItOut`, `provision.TestAnOldBackupHandsOutNoRetiredKey`.

**Cost.** Up to 3 s for each run with no fleet in reach.
