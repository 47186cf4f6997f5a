# Provisioning from an old backup took away the digest key in use

**Found by** an independent test of [the fixes for digest keys](digest-key-retired-in-use.md), by a model.

**How it showed.** The monthly `provision machines` ran from a backup older than the key's rotation. Once the gateways restarted, 0 of 60 tokens were accepted.

**Cause.** Servers read only the key files that their config lists, though the log names the key and its file was still there.

**Fix.** A server looks beside its listed keys for one that the log binds, and uses it only if the check value agrees. `provision machines` does not ask the fleet: it must work before there is one, and when expired certificates have stopped it.

**What is left.** The command still says nothing of the missing key. A new machine, or one whose folder is copied with deletion, lacks the file and is unready. `docs/operations/trust-root.md` says how the desk gets the key back.

**Tests.** `ledger.TestAKeyInUseIsFoundThoughTheConfigLeavesItOut`.
