# A removed issuer was given the keys that replaced the stolen ones

**Found by** an independent test of the ledger, by a model. Script: `removed-issuer-gets-the-new-keys`.

**How it showed.** The machine was removed, the folders were copied, and `key rotate --stolen token` followed at once. The stolen machine fetched 14 of the 14 new keys.

**Cause.** Servers learn of a removal up to 5 s late, and open connections last 15 s more. The rotation takes about one, and nothing tied it to the removal.

**Fix.** `operator.json` lists the removed gateways and issuers by name and generation, and the order carries them. The leader refuses until its own folder has them.
It sends them with every order to make or store keys, so a machine knows whom to refuse before it has a new key, even with an old folder. Both ends check the certificate at each call.

**Not chosen.** Comparing lists of names. A replaced machine keeps its name, and any replica of the log with an old config teaches the machines its own list each second.

**Test.** `keys.TestARemovedMachineGetsNoKeyThatReplacesAStolenOne`.

**Costs.** The command may wait 5 s. Machines of the last release ignore the list. A machine that has an old folder, and after its start has heard only from replicas with old folders, still admits the thief.
