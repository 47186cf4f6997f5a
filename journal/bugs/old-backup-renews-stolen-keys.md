# A renewal certified keys that no machine used

**Found by** an independent test of the operator's tools, by a model. Script: `old-backup-renews-stolen-keys` and `renewal-reaches-no-machine`.

**How it showed.** With a backup from before `provision machines --renew`, `certificates renew` exited 0. The stolen key fetched a new life, and 15 of 15 real servers got nothing. With folders that had been given new keys and never copied, 12 of 19 got nothing.

**Cause.** Provisioning renewed whatever key the folder held, and never asked a machine.

**Fix.** Every step that keeps a key asks the machine for its certificate. A later key than the folder's means an old backup, and stops every step, since plain provisioning renews too. An earlier one stops a renewal, which names the machines. Those that do not answer are named in a note, since a large fleet always has some. If none answers, the renewal needs `--fleet-down`.

**Test.** `provision.TestOnlyTheKeysThatMachinesUseAreRenewed` and `TestARenewalNamesTheMachinesThatItCouldNotAsk`.

**Cost.** One handshake with each machine at each run, 512 at a time, and 3 s for each batch that has a silent one.

**The fix's first form** compared only the keys that the same job kept. A second independent test, by a model, showed that `provision rotate` checks in an earlier job, and so still renewed the stolen keys (`old-backup-rotation-restores-stolen-keys`). The check now reads the folders itself. That test also showed that the manual's firewall let the relays' and the witnesses' desks reach none of their machines, so its table has a new row.
`deploy.TestGuide` then failed once: it renews just after copying new keys, which a server takes up within 5 s. The command now asks again for 15 s before it refuses.
