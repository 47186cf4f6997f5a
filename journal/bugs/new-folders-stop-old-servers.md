# New folders stopped servers that were not yet upgraded

**Found by** an independent test, by a model. Script: `new-folders-stop-old-servers`.

**How it showed.** After a renewal by the next release's tools, 12 of 12 servers of `68e117b` ignored their configs, and a restarted gateway exited. The gateways' new `peers` would have done the same to `dd575e06`. Also, `up` waited for ever on a node of `65151fa`, and never said why.

**Cause.** A server refuses a config with a key that it does not know. Only a gateway's log said that the node was too old.

**Fix.** Keys that are new in a release go in a second file, which the release before it does not read. The page on pools no longer allows a partial upgrade. `up` repeats the gateway's reason.

**Tests.** `e2e.TestTheLastReleasesServersReadNewFolders`, `daemon.TestAFolderAddsKeysToItsConfig`, `e2e.TestServersSayWhichNodesAreTooOld`.

**Costs, and what is left.** Servers of `68e117b`, which is now two releases back, still refuse today's folders, so the script as it stands still fails. Moving `mirror.deputies` to the second file would take the deputies from servers of `dd575e06`.
