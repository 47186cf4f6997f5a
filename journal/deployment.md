# Following the deployment guide for real

`go test ./deploy` follows the guide on loopback, as one user, with no systemd. That leaves out owners and permissions, the unit's
sandbox, and machines that go silent instead of refusing connections. So the guide was followed twice more, from the archive of
`make dist`, with each party provisioning in a folder of its own.

| | First run | Second run |
|---|---|---|
| Hosts | 17 sets of network, mount and process namespaces on one machine | 13 virtual machines of 1 to 4 cores, and one more in place of a destroyed one |
| systemd | 252, as process 1 of each host | The same, in a namespace on each machine, since their own init is another program |
| Versions | 4bae77e, upgraded to 33ff3f2 | 4bae77e, upgraded to 350214f |
| Questions, each answer checked | 21,869; none failed or wrong | 31,669 in 7 min 40 s; none failed or wrong, no redraw, the longest 316 ms |
| Canary, once a second | 304 answered, none not | 453 answered, none not |

Both had 37 servers: 12 platforms of one seat, two shards and seven witnesses. Eight phones asked ten times a second each, and two
of them were new devices every 20 questions. systemd had only journald and empty stock targets beside the shipped unit, so
starting at boot was not tried. Nor were public certificates, port 443, or adding machines.

The second run, in order:

| Step | Seen |
|---|---|
| Renew every certificate | Each server with the metric showed the new expiry within 6 s |
| Upgrade all 37, one at a time | 0 to 3 s each to `ready`, polled once a second. Platforms went a zone at a time, after a 28 s drain |
| Destroy a machine with a replica of each shard; replace it at a new address | Both ready within 9 s of the order; the same count of spends as their peers afterwards |
| Destroy a log replica; replace it at a new address | Ready once both peers had restarted |
| Destroy a witness; replace it under the same name | It cosigned with no restart elsewhere. The first run moved one to a new address |
| Make the moved log replica lead, with no platform told of it; roll out a node release | 12 of 12 seats stayed known, and moved in 94 s |

No unit failed or was restarted by systemd, and every log line of the servers was JSON.

## What tripped

**Renewal did nothing, and said nothing.** The guide said to copy with `rsync`. Run as root, that makes the folder root's. The server
could not read it, kept its old certificate, and would not have started again. The guide now has one command, with `--chown`, for
installing and renewing, and a server warns when it cannot read the file.

**A moved log leader emptied the fleet to its floor.** Only the leader takes heartbeats, and platforms knew the replicas from their
configs. In the first run the replacement won an election before the platforms had restarted. It heard from none, took out 4 of 12
seats, and left no seat to spare for draining a platform. No question failed, but at 2,000 nodes that is 40% of the fleet. The loopback test
never restarted a platform or looked at the live count.

| Option | Why not |
|---|---|
| Restart every caller before the two peers, so that the replacement cannot lead yet | The log has no spare replica for as long as 2,000 drains take |
| Followers forward heartbeats | The leader could no longer tell from the connection which platform speaks |
| A follower names the leader, and the caller goes there | While the peers' configs disagree, one keeps sending it to the dead address |
| **A follower lists the replicas, and the caller adds new addresses to its round** | Chosen. Old callers ignore the header |

**Witnesses had no expiry metric**, as the second run's check of renewal showed. It covered only certificates for mutual TLS, which a witness
lacks, so seven could have run out on one day with no alert. It now gives the earliest of a server's certificates, public ones included.

**Draining a whole zone of 12 seats reaches the floor**, and the monitor alerts. That is right, and the guide now says so.
