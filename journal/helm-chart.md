# The Helm chart

## The problem

An operator on Kubernetes got two images and nothing else. The usual chart, with a replica count for each role, does not fit. Each machine has its own name, certificate, zone and port,
which provisioning derives from the topology, and three parties must not see each other's keys.

## The choices

Only the chosen designs were built. The others were rejected by argument.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the machines are listed | The chart parses the topology file | A command that writes values: one more file to go stale |
| How keys arrive | `kubectl` stores each folder as a Secret, and the chart compares it with the topology | Through values: Helm's history would keep retired keys. One Secret a role: each pod would hold its peers' keys |
| The workload | A StatefulSet for each machine | One for each role: its pods cannot differ in Secret or zone |
| Upgrades | `OnDelete`, and a script that evicts | Rolling updates: with a StatefulSet a machine, all restart at once |
| Budgets | `minAvailable` of all but one | `maxUnavailable: 1`: Kubernetes counts only the StatefulSets whose pods it sees |
| `create` | A hook, in a step in which those servers do not run, so the value cannot be left on | An init container: after a lost disk the replica would vote as if nothing had happened. A plain Job: `helm rollback` would run it again |
| Readiness | It feeds only the budgets | Taking traffic away: the test without `publishNotReadyAddresses` never logs a first release |

A wrong first guess was that `/readyz` suffices between restarts. The script then restarted three gateways in 13 s, and a cloud's balancer can take longer than that to find one moved pod.
So a pod now waits `readyAfterSeconds`, which also paces a node drain. No real balancer has tested the default of 60.

## The test

A real API server, controllers and scheduler run in a network namespace, where every port is free. The test plays the kubelet: it runs each pod's command unchanged under bubblewrap, as user 65532,
with Secrets behind the kubelet's `..data` link. It plays balancers with nftables, from the Services' own ports. It runs the manual's blocks of code. `make helm` takes about 100 s, on about three cores.

Six faults were planted, and the tests caught each: no UDP port on relays, no unready addresses, rolling updates, a budget of two, Secrets unreadable by the group, and a misspelt metric.

One run by hand had 20 phones asking on a busy machine, through an upgrade of the operator's 12 pods, a restart of the relays, a broken image and its rollback, a replaced log replica and a new shard's start.
All 23,461 answers in 96 s were right, and the slowest took 225 ms. The broken image stopped one gateway, and the budget kept the other two.

Debian's Prometheus is built without Kubernetes discovery, so the tests use conda-forge's. Neither registry has Grafana, so no dashboard has been drawn.

## A second reading

Following the page word for word, from the production topology of the page on deploying, showed faults that the test's own set-up had hidden:

- Step 1 read a `draft.json` that no step wrote, and so emptied the reader's `topology.json`.
- The release archive held both scripts without their executable bit.
- The command that lists the operator's targets failed, since no step gave the platforms an `admin_host`. In the test they are on loopback.
- After one Job had failed, deleting only its claim made the next try fail on a Job that had succeeded. Deleting a lost disk's claim before its pod waited for ever.
- Prometheus drops the target of a pod that has no address, so a pod that found no node raised no `ServerDown`. This came from reading, and only the rule that mends it was run.
  A headless Service for each admin port would need no such rule, but we have no cluster DNS to test one with.

We also checked that each dashboard's panels have distinct IDs and do not overlap. Neither Debian 12 nor our copy of conda-forge has Grafana.
