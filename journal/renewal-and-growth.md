# Renewing certificates with no folder copied

## The problem

A model that played an operator renewed a fleet of 512 platforms. That rewrote 533 folders with new private keys, to be copied out every month. It wrote 500 topology entries with jq, and two installs of llama.cpp by the manual had different digests.

## How a renewal travels

A renewal over the same key is public, so any channel will do. These were compared by reasoning, and only the last was built.

| Option | Against it |
|---|---|
| An online authority, as in ACME | A server that is broken into could mint any role |
| The desk calls each machine | It misses those that are off, and no firewall lets it call relays or gateways |
| In the public log | 20,000 certificates a month for good, which name every machine |
| In the controller's state | 13 MB in each Raft snapshot. A leader of `3c689641` drops what it does not know, and nobody could renew without a quorum |
| Over each mirror's session, by a version that it polls | A machine whose certificate has expired has no session |
| **A set at each log replica, which servers ask under an ALPN name of its own** | A handshake from each server every ten minutes or so: about 20 a second for 10,000 |

The set keeps the latest end for each key, so copies merge in any order, and need no leader. Nobody trusts it, since each server checks the authority's signature and that the names are those that it had.

**The first sketch refused expired callers,** and sent a machine that had been off for two months back to copying its folder. That missed the common case. A server cannot write its folder, so the renewal lies in its data folder.
From the 90th day, every lost disk and every pod with an empty volume would then have come up with an expired certificate. So the replica takes an expired certificate for this one exchange, and still refuses a removed machine.

**An expired server asked the replicas in turn.** With two of three powered off, the fleet's story failed 6 runs of 8, since each silent replica cost 10 s. It now asks them all at once.

**Renewals are kept in memory too.** Reading them from the data folder, as the folder's files are read, would have let a hung data disk stop handshakes, and a full one stop renewal.

**A renewal never makes a key.** With `machines` missing from a backup, the first version made new keys and published certificates that no machine could use. It now refuses, and names the machines.
`provision machines` still makes them, and then only `CertificateExpiring` shows a folder that was not copied.

**The cost.** A key that was copied unnoticed used to die within 90 days, and now lives as long as its machine. `provision machines --renew` is the old way, for whoever prefers it.
Witnesses do not call the log, and each is a party with one machine, so each still copies one file.

## What was seen

A production fleet of 44 real servers and 11 parties ran on two cores, with certificates of four minutes and one issuer of `3c689641`. Six users asked all the while.

| Step | Result |
|---|---|
| A gateway, a log replica and a ledger replica stop, and another gateway leaves the topology. The parties renew | The operator's command took 0.7 s. After 30 s, 39 of 41 servers had renewals: all but the removed gateway and the old issuer, which then got its folder |
| The first certificates expire. The three start, and a relay loses its disk | All 43 had renewals within 30 s. No other folder but the witnesses' had changed |
| `topology add` of 500 hosts, and provisioning | 5 s for the operator. In a second run, beside a log replica, a relay and a platform of `3c689641`, two of the machines were started and approved, and 14 seats were live. The first run had approved them too early, and was refused |
| A renewal of 1,048 certificates | 3.3 s |
| Questions | 3,488 answered, and none failed |

The simulated fleet plays one seed in 20 after the folders' certificates have expired. No renewal has run on 10,000 machines.

## Growth

`topology add` needs a party's folder, though it writes only the topology. The highest seat in the topology is not the highest ever used: a removed platform's seats are retired for good, and only the hardware authority's list remembers them.
It skips hosts that it has, so that a repeat adds nothing. Installing a machine is still the manual's step 3, for the operator's own tools to repeat.

## One digest

The review blamed `conda-meta/history`. With a different package cache, as a second machine has, all 40 files of `conda-meta` differed, and nothing else did. The manual's version pattern would also have drifted with the channel.
So the manual exports a lock file and deletes that folder. Two such installs with different caches then had one digest, and the server ran.
Leaving the folder out of the digest was rejected: it would change the digests of running releases, and leave unmeasured files in the sandbox. vLLM's install was not compared.

## The operator's other bugs

One was fixed: gateways and issuers all turned unready while the log waited for witnesses. A replica already said so in a header, which tells that case from a server that is cut off. [The rest](open-bugs.md) stay, for these reasons. The lines on the page of limits [have their own](open-bugs.md#limits), and were not tried again.

| Bug | Why not |
|---|---|
| One machine's connections | A cap on connections would not bound memory, since each may have 16,384 requests. It needs a budget of bytes for each caller, on the log's busiest path |
| A misjudged slow seat | It needs a real GPU to tell a costly schema from a slow card |
| No rotation with half of the machines down | With fewer holders, the two halves of a partition could each make a key, or one more loss could take the only copies |
| An old folder lacks a zone | Platforms and gateways would have to state their region, which changes their configs and their reports |
| A leap of the witnesses' clocks | A replica that has just started has no clock to compare with |
| The PROXY protocol | If its header made an issuer unready, any stranger could do that. The canary shows the fault |
| Two nodes withhold pongs | They look just like two behind a queue |
| A retired authority evicts a seat | A gateway would have to hold two links to a node. It happens once in an authority's 20 years, and only to a seat that is alone on its machine |
| A seat that is going off shift | It is [the price of planning both shifts](logged-orders.md), and costs the same wait as a rollout at any other hour |
| A short `drain` | It is the operator's explicit choice, and refusing it would stop such a fleet's log at its upgrade |
| A model server outlives its platform | The race is inside bubblewrap. A PID namespace around that would close it, but Ubuntu lets only bubblewrap make the user namespace for one. The systemd unit ends the server |
| A launch ends in mid-load | If the platform ignored the first report after a crash, a launch that hangs would never be ended |
| An upgraded monitor's alert | It is a false alert, once, with a cure of one command. [Three designs](bugs/upgraded-monitor-misses-chips.md) each lose stored times or raise another false alert |
| An idle second pool | It changes the phone's draw, and so its proofs, and released phones would not follow |
