# A new leader for 10,000 platforms

[Sessions](sessions.md) have since replaced these connections.

## The problem

A platform was connected only to the leader, and to the one replica that its mirror followed. A replica takes 250 handshakes a second, so that Raft is not starved.
A new leader of 10,000 platforms therefore needed 40 s to hear them all. The aims are 5 s, and a quarter of a core for the leader.

| Option | For and against |
|---|---|
| Faster handshakes, by session tickets | Each still needs a key exchange, and replicas would have to share a ticket key. Not built |
| Followers gather heartbeats, and pass them on in batches | It would also take most of the CPU off the leader. But a paused follower then makes its share of the fleet look silent while the rest is heard, which halts rollouts. Not built |
| **Each platform keeps a connection to every replica** | About 60 lines, and no new way to fail. Every replica holds the leader's memory, which it must have anyway |

With no handshake to fear, platforms spread their first retry over a quarter of their interval, in place of all of it.

## What we saw

`go test ./e2e -run AtScale -platforms 10000`, once each, on a machine that other work kept over twice full. Both runs had elections that nobody ordered, so the figures are rough.

| | Before | With standby connections |
|---|---|---|
| A new leader has answered every platform | Not measured. 40 s by the pace of handshakes | 10 s, the election included |
| Cores of the three replicas, steady | 0.40, 0.70, 0.26 | 0.45, 0.34, 0.38 |
| Memory of a replica | 1.0 to 1.2 GB | 1.3 to 1.8 GB |
| The fleet comes up | 100 s | **440 s** |

The last row was a surprise. The machine's load average passed 1,000 meanwhile, so the cause is not certain. We found two ways in which we had added handshakes just when they were scarce, and removed both:

- Platforms opened standby connections while their heartbeats still failed. They now wait for a leader's answer.
- A mirror that three busy replicas had failed went to the [deputies](outliving-the-log.md) at once, with an unpaced handshake and a ping every 1.2 s.
  It now waits 20 s, and issuers pace those handshakes too.

Of the replicas' CPU, the planner's ten steps a second took 9%, handlers 14% and the collector 14%. Most of the rest is HTTP/2 and the kernel, so only fewer requests would reach a quarter of a core.

## A second try, which showed no gain

Four more runs, on eight cores that the simulated platforms shared with the replicas and with other work. That work differed between runs, so they compare poorly. We ended each before its rollout.

| | As it was | With changes 1 and 2 | And 3 | 1 limited, 2, and `-cached` |
|---|---|---|---|---|
| A first leader has heard all | Not timed | 415 s | Not in 580 s | 138 s |
| The fleet is up | 240 s | 617 s | | 149 s |
| Cores of the replicas, steady | 0.30, 0.10, 0.10 | 0.30, 0.23, 0.56, with elections | | 0.56, 0.30, 0.31, with elections |
| A new leader has heard all | 10 s | Ended first | | **187 s** |

1. **Platforms skip one wait.** The election took 0.3 s. A platform that called during it waited again, then called the leader that it had lost, and waited a third time, each wait half as long again. That explains the 10 s.
   It now passes the lost leader without a wait, and in a simulation of the waits alone is heard within 5 s. That makes up to half as many calls again while there is no leader, so we limited it to the first 5 s.
2. **The leader does less.** The planner was a quarter of its profile, and now makes three passes fewer over a fleet at rest. Platforms no longer call the leader to keep a standby connection. We expected 0.25 cores from both.
3. **A starved replica starts fewer handshakes.** It kept its leader for the first minutes, and then had 37 elections. Reverted: `14991205` has the code.

**Neither aim is shown to be met, and we cannot rule out that the first change does harm.** In the last run followers lost a steady leader's heartbeats before any platform had retried, so the replicas were starved. It needs a quiet machine, and until then we have taken that change out: `0dc83438` undoes it.
The runs do show that once a replica is short of CPU, the retries of 10,000 platforms can keep the log without a steady leader for minutes. No well seat was taken out.

Without `-cached`, much of a cold start is the test's own: simulated platforms serve no binaries, so three replicas send 142 GB.
