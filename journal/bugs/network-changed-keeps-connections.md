# `NetworkChanged` did nothing for an app's own transport

**Found by** an independent test of the phone's side, by a model. Script: `network-changed-keeps-connections`.

**How it showed.** With `Config.NewTransport`, 2 of 2 idle connections stayed open, and carried the next question.

**Cause.** A given transport was told only if it had all the methods of the default one.

**Fix.** Any other gets `CloseIdleConnections`, if it has that.

**Tests.** `TestNetworkChangedDropsTheIdleConnectionsOfAnAppsTransport`.

**Cost.** None.
