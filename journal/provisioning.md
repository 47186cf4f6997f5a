# Provisioning, and running a cluster on one host

## Parties

The promises assume that the app team, the hardware authority, the relay's operator and each witness do not share secrets
with the operator. One command that made every key would void that on the first day, so provisioning is two steps that
each party runs alone, with only public files passing between them. `up` and the drill run the same steps for all parties
in one folder, so every test exercises the production path.

| Decision | Why |
|---|---|
| A step writes nothing until it has worked everything out | A missing public file must not leave half a machine's folder |
| A missing secret is an error once the party has published | Making a new gateway seed or log key in silence would split the cluster |
| A seat's number is certified once, and the list is public | A second key for one seat is the duplicate-identity attack. The authority can delete root keys once they are delivered |
| The first trust root is never rewritten | Installed apps would never learn of the change. The app team gets a proposal for a successor |
| A certificate and its key share a file | One rename renews both, so no server ever reads a mismatched pair |
| Admin ports bind loopback by default | They serve profiles without authentication, and relays and witnesses are on public hosts |

A wrong guess, caught by following the guide in a test: that a replacement ledger replica at a new address could not vote
until both peers had been told of it. It calls them, so it is ready first, and the peers restart one at a time.

## No process left behind

| Option | Fails when |
|---|---|
| Parent-death signal | On macOS; and it does not reach the nodes, which are grandchildren |
| Each server watches a pipe | The server is paused. It is also a hook in every role |
| **One process group, led by a shell that waits on a pipe and then kills the group** | Chosen. One line of shell |

## Ports

Ports from the kernel's ephemeral range can be taken by any outgoing connection while a server restarts. So a cluster takes
blocks of 128 from 10,240 up, outside the range that the kernel names, and claims each with a UDP socket on its first port. That needs no shared file and
ends with the process. If another cluster holds a stopped one's blocks, it moves and says so. A lock on each data folder
makes sure that a move never starts a second server on a disk that is in use.

The first version took 10,240 to 32,000, which is below the default range. Guests whose range began at 16,384 then lost a port in three runs.
A host that gives every port to outgoing connections has no safe block, and gets a risky one. Holding each port with a bound socket that
does not listen would cover that too, but only for TCP and only on Linux, so it was not built.

## Figures

On a 32-core guest that was also building and testing, one run each:

| `up` | Ready | Threads | Memory |
|---|---|---|---|
| 16 nodes, new | 2.1 s | | |
| 16 nodes, resumed | 0.9 s | | |
| 200 nodes | 2.4 s | 2,900 | 1.1 GB private |
| 2,000 nodes | 6.9 s | 15,600 | 17.8 GB resident, counting the shared binary once for each process |

"Ready" means that a real client's question was answered. With one platform for each seat, 2,000 seats would double the
processes, so there are at most 30: losing one costs a thirtieth of the fleet.
