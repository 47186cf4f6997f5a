# Who is live: ask the gateways

## The problem

The first controller listed a seat while its platform sent heartbeats. That measured the wrong thing, and at the wrong place.

| Seen in the first release | Cause |
|---|---|
| A leader that heard no platform evicted 40% of a healthy fleet in 2.3 s | Its own deafness looked like the fleet's death |
| A node with an expired certificate stayed live, and 8 of 150 questions failed | Its platform was well. Only gateways could not reach it |
| One flapping seat made 115,000 manifests a day | It returned after a second, every time |
| 2,000 platforms took 0.9 of the leader's core, and 10,000 never came up | Two heartbeats and a poll a second from each |
| One platform could claim every seat | Whoever spoke first after an election was believed |

## Options

| Option | Result |
|---|---|
| Keep heartbeats, and evict only while most are heard | Cures the deaf leader. A lost zone still takes 2 s, or 21 s at a heartbeat rate that 10,000 platforms allow. Blind to certificates and routes |
| The leader probes every node | The same load the other way round, and still the leader's view, not a phone's |
| Count failed questions | Phones can cause those: 82 photos sent to a text model halted a healthy rollout |
| **Gateways vote on reach, and the platform reports the node's own test question** | Four reports a second from each gateway, at any size |

The first option survives as the fallback when no gateway has reported for 10 s, since gateways of the first release do not.

## What was not obvious

- **"Evict only while most are heard" is not enough.** Platforms time out one by one, so a gap evicts half of them before the rule
  notices. When the gap ends, the half that returns first convicts the other. Silence is therefore measured on a clock that runs
  only while most platforms are heard.
- **Gateways probe idle links only every 10 s,** and faster probing costs gateways times nodes. So the reply to a report names the seats in doubt: those
  that another gateway misses, whose platform is late, or whose zone has just lost two seats. Only those are probed.
- **A report goes to every replica.** Trying them in turn would spend a time-out on the dead leader, just when its zone is what was lost.
- **One slow gateway must not be the whole jury.** A seat is lost only while half of the recently seen gateways report.
- **A start is not an outage.** A fleet that comes up would be evicted to its floor, so nobody is judged while seats keep rising from a fleet that
  was mostly down. At first any rise prolonged that, and one flapping seat could have held off every eviction for a new leader's first minute. Each seat now counts once.
- **The wait to return is time spent well,** not time since the eviction. A node that never lasts 2 s then makes one entry, ever.
  Three minutes of a crash loop make 1, 1, 3, 7, 9 and 4 entries when the node lasts 0.25, 1.25, 3, 9, 20 and 70 s.

## Heartbeats at 10,000 platforms

Heartbeats now carry only news, so the leader holds each reply until the orders change, for a millisecond times the fleet's size. That is a thousand a second
at most. Three hidden costs were each as large as the heartbeats: an HTTP/2 ping every 1.2 s, a poll of the log every second, and every platform
fetching a release from the leader at the order. Platforms now ping after 25 s, poll every 20 s, and fetch when their own drain begins.
A platform that loses its leader waits for a random part of its interval, since a handshake costs the next leader several heartbeats.

Measured with `go test ./e2e -run AtScale -v -timeout 30m -platforms N`: real replicas, and simulated platforms with the real client, all on one machine of 8 cores.

| | 2,000 | 10,000 |
|---|---|---|
| Comes up | 40 s | 3 min 31 s, with two elections |
| The leader's cores, steady | 0.24 | 0.53 |
| In the 30 s after the leader's death | 0.28, and nobody evicted | 1.00, and nobody evicted |
| A rollout, with the leader killed halfway | 4 min 9 s, at 0.27 to 0.34 | 5 min 42 s, at up to 1.00, with one more election |

At 10,000 the simulators saturate the machine, and every binary came from the replicas. Three things failed on the way there:

- **The first try never came up.** Ten thousand handshakes at once starved Raft, timed out after 3 s, and were tried again. A platform now marks its handshake
  as patient, and a replica takes 250 of those a second.
- **A new approval woke every platform in the same instant,** and an election followed. That news now waits for each heartbeat's own reply.
- **Bounding downloads was not enough.** With 2,000 real platforms on twelve hosts, no seat was live after 170 s: 48 GB had to leave three hosts, and a replica's own copy waited
  behind it. Now the leader names a platform that runs the release, and a busy server refuses. A queue had outlasted its callers' deadlines.

## A lost zone, and false evictions

In a drill with 43 nodes and 70 questions a second, a zone was cut off. Its first seats were cosigned out after 0.47 s, and its last after 0.95 s. On a host at six times its cores, that took 0.6 to 0.9 s.
`rollout.json` at `small`, on 8 cores with a load average of 30 to 42, evicted no well seat in 400 s. Nor did `troubled-rollout.json` or `two-rollouts.json`, through all their faults. We have not measured this at 2,000 busy nodes.

## Cost

The controller grew. Without keys and approvals it went from 1,848 to 2,959 lines of code, of which the restore, the held heartbeats and the
spreading of binaries are new functions. The aim was no growth.
