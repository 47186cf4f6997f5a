# Ten thousand platforms on one core

## The problem

With 10,000 platforms and one core for each log replica, the log held 15 needless elections in 4.5 minutes. With 200 gateways the leader's core was full.

| What grew with the fleet | How much |
|---|---|
| An HTTP/2 connection and a held request for each platform | 1.3 GB, of which 83 MB were stacks. A collection took 0.6 to 1.5 s, and a follower's lease is 0.6 s |
| An election | Every platform looked for the next leader at once, which began with an empty table. So every gateway fetched the whole directory again and again, and pinged every node four times a second |
| The planner | Ten steps a second, each of over 30 ms with 200 gateways, whether or not anything had changed |
| Raft's entries | The whole state at each change: 140 KB for one eviction, and 349 KB in a rollout |

The aims: no needless term in 15 minutes and ten changes of leader; a leader of 0.25 cores and 300 MB; a new one that knows 99% of the fleet in 2 s,
while no platform reconnects and no gateway doubts a sound seat; and a rollout in 300 s through the leader's death.

## The roofline

If every replica hears every platform, each gets about 2,200 messages a second: 1,000 heartbeats, 800 reports, 200 of the gateways' polls of the log and 170 of the platforms'.
A message costs a wake-up, a read and a write, about 35 µs on this machine's loopback. That is **0.08 cores**.
An idle connection of `crypto/tls` holds 12 KB, of which 4 are the peer's certificate and 3.5 the buffers of its handshake. With the smallest stack that is **140 MB**.

So one core can hold the fleet itself. What cost ten times as much was HTTP/2, the held requests and the planner.

## Options

| Option | Leader's cores with 200 gateways; memory | A new leader | |
|---|---|---|---|
| As it was | 0.85, and a fifth of the reports fail; 1.3 to 1.6 GB | Has heard 99% after 8 s here, and after 14 to 30 s in other runs | Two needless terms followed the dead leader's restart |
| Keep all processors, tally equal reports once, send the directory's changes, bound the doubts | 0.9 to 1.1 of four; 1.3 GB | 10 to 18 s | Taken first. It cannot help a replica of one core |
| Collectors: two more servers in each zone, which hold the heartbeats and pass on batches | 0.31; 300 MB; and 0.14 cores and 260 MB for each of six collectors | 3 s | A collector could forge a heartbeat or an order, and its loss looks like its platforms'. Curing that takes signed heartbeats, signed orders and new rules of evidence. The prototype is `experiments/storm/collectors.patch` |
| Followers pass heartbeats on to the leader | Not built | | The same two faults |
| Take heartbeats as datagrams, with no connection | Not built | | It needs keys, and a defence against replay, of our own. The roofline shows that connections are enough |
| **A light session from each platform and gateway to every replica** | **0.26; 290 MB** | **Knows all when it takes over** | No new role, and nobody stands between a platform and the log |

The last row is from `experiments/storm`, below. The others are from an earlier form of that rig, whose gateways did not follow the log.

## What each change gained

Each row adds to the one above. These are single runs of 10,000 platforms and 200 gateways on a machine that other work kept two to four times full, so differences under 0.05 cores mean little.

| | Leader's cores; MB | A follower's |
|---|---|---|
| As it was | 0.85; 1,270 | 0.19; 950 |
| Sessions, heartbeats to every replica, pushed orders, a step a second at rest, and 48 MB of garbage | 0.41; 356 | 0.30; 330 |
| An idle session waits outside `crypto/tls`, reports are notices and no longer requests, equal reports share one answer, and 64 MB of garbage | 0.34; 312 | 0.22; 272 |
| The rig at a raised priority, which changes nothing in the leader, and 56 MB of garbage | 0.26; 290 | 0.18; 266 |

| By itself | Before | After |
|---|---|---|
| Judging 10,000 seats with 200 gateways, by tallying equal reports | 27 ms | 3.0 ms |
| The planner at rest, at 8 ms a step | 0.08 cores, and 70 MB of garbage a second | 0.008, and 7 |
| Stacks that a collection scans, by waiting outside `crypto/tls` | 22 MB, in 87 MB of stacks | 6 MB |
| The Raft entry of one changed seat | 140,010 bytes | 83. Making the patch takes 0.3 ms |
| Places sent to 200 gateways after a change of leader | 940 MB | None, if the new leader knows the same places |

## What was not obvious

- **A goroutine that has once read through `crypto/tls` keeps a stack of 8 KB,** since the runtime shrinks only a stack that is under a quarter used. So each message hands the wait to a new goroutine, which only peeks at the socket.
- **A new leader must not trust an old heartbeat.** Its replica may have been cut off while the platform's word changed. It takes only those whose successor is not long overdue.
  At first it allowed only the usual half second, and gateways were told to doubt about 14 sound seats, whose heartbeats lay unread while it took over.
- **With three sessions a platform can hear two leaders.** Orders carry a term. It is the log's size and not Raft's term, which can fall when disks are lost. A term binds only while its leader is heard, or one replica's lie would shut out every later leader.
  A test that was run twenty times showed that a leader of `3c689641`, which gives no term, could undo newer orders with a reply that it had held.
- **The first needless term was not Raft's.** While 200 gateways were connecting, a peer that was asked a moment later always heard a few more than the leader, which then resigned. The second was over 202 gateways against 203.
  The leader now compares with the peer's last count too, and allows 5%.
- **One gateway in 200 failed every report for good.** It had missed one answer, and from then on each report got the answer to the next. The latest report now takes the next answer. Only the rig's count of failures showed it.
- **Pushed orders are a herd of their own.** A revocation would have 10,000 platforms answer in one instant, ahead of Raft's messages. So 200 are told in each step. We reasoned that, and did not measure it.
- **The directory's version is a digest of its content,** and not a counter, so it outlives its leader. A leader that lacks a seat which the last one knew, such as a dead one, still sends every gateway all 552 KB once. It encodes that once.
- **A patch makes a folder unreadable to `3c689641`.** So the leader writes none until the fleet's upgrade has ended, after which that release cannot lead anyway.

## The runs

`experiments/storm/storm.py` runs three real replicas, each on one core, with data folders in memory. The platforms and gateways are simulated with the real clients, on three more cores, over loopback.
The rig ran at a raised priority, since other work shared those cores. Relays' polls of the log are not simulated, and would add about 0.04 cores for each 200.

**Fifteen minutes, and a fault of the leader every 90 s:** six kills, two stops and two pauses of 1.5 s. A replica that had ended was started again after 15 s.

| | Aim | Seen |
|---|---|---|
| Needless terms | 0 | No follower gave up on a leader that ran. There were 11 terms for the ten faults, since one election split its vote |
| The leader at rest | 0.25 cores; 300 MB | 0.27 and 288 MB before the first fault, and 0.26, 0.26 and 0.29 in other runs. 0.27 to 0.29 for later leaders. Up to 325 MB for some seconds after taking over |
| A leader that had been restarted by hand | | 0.34 to 0.41 cores. The rig's supervisor asked it for its metrics without pause, and each gauge walked the fleet, which took 0.1 cores. They now share one walk |
| From the fault until a new leader acts | 2 s | 1.1 to 1.7 s, or 0.5 and 0.8 s after a stop. Each knew all 10,006 seats |
| Connections accepted in the 30 s after a pause | No platform's | 48 and 62, against 30 to 35 in any other 30 s |
| Places fetched | | None |
| Doubts in the 15 s after a kill or a stop | 0 | 0, all eight times |
| Doubts after a pause | 0 | 4 and 12 for each gateway. We think that the paused leader gave them as it woke, with heartbeats unread. We tried holding doubts back for one step after a late one. Of four more pauses, three then brought none, and one 20 for each gateway, so that is not shown to help. It is `experiments/storm/late-doubts.patch` |
| Doubts at other times | | Five bursts, of up to 72 for each gateway. The one that we traced fell within collections of the simulators' own garbage, which take over a second |
| Seats taken out | 0 | 0 |

A cold start took 52 to 56 s, of which 45 are the pace of handshakes. **A rollout took 247 s,** with the leader killed when half of the seats had moved, and with no other term. That was one run, a few small changes before the long one.

Runs that failed:

| Run | What happened | Why |
|---|---|---|
| The first with sessions | Three terms for two faults | The leader resigned while gateways were connecting, as above |
| The first rollout, at the usual priority | Six needless terms in three minutes, and we ended it. Reports failed and sessions were dropped | The machine's load average was 200 to 490, and dozens of other threads were runnable on each replica's core. One term was the resignation over one gateway. 200 real mirrors also took all of the simulators' cores |
| The first long run | Ended after two faults | It showed the unread heartbeats, and the gateway that failed for good |

## What a second reading found

| Tried | Seen |
|---|---|
| One platform gives an address or a zone of 3 MB | The directory grew to 19 MB, which no session carries, so no gateway could have fetched any place. Such a heartbeat is now refused |
| It names one seat a million times | That took seconds of the leader's core, and the list was kept and walked at each change. Seats are now decoded one at a time, and none may stand twice |
| A response that takes longer than the caller's patience to arrive | The session ended, and would have at each try. Bytes that arrive now renew the patience |
| A handler panics | Nothing recovered, as `net/http` does. Now only the session ends |
| The log's tests, with every change of state sent as a patch | They pass, with their restarts, old and empty disks and restores |
| A leader of 10,000 seats that hears 150 more platforms each second | No eviction, and no manifest |
| A revocation in the simulated fleet, while the leader dies, wakes from a pause, has orders under way, or is followed by one that has just started | Each seat ran the next release within 5 s, and none started the revoked one |

## What is left

[A later entry](starved-replicas.md) ends the second item and explains the fourth.

- **One machine may open any number of connections to a replica,** as sessions or over HTTP/2, and each can hold megabytes. A bound on sessions alone would not end that.
- **A replica that has just restarted knows little.** It takes 250 handshakes a second, so 10,000 platforms need 45 s. If it must lead meanwhile, it evicts nobody that gateways reach, and has them doubt 64 seats at a time.
  It starts those handshakes however starved it is, which is the open bug `AStarvedReplicaGoesOnStartingHandshakes`.
- **A rollout costs the leader 0.6 to 0.8 cores.** A step then takes 40 ms, five times a second, and most of that is the budget's passes over all seats. Steps follow what changes, but each step still walks the fleet, and the state is still encoded whole before it is patched.
- **In a rollout the simulators are the limit.** Their mirrors verify 500 manifests a second. They fell seconds behind, gateways were told to doubt the late seats, and towards the end the namespace accepted 460 connections a second. We did not find whose those were. No run at rest showed them.
- **The leader's 0.26 cores** are mostly the kernel (30%), collections (20%), the gateways' polls over HTTP/2 (20%, their share of the kernel included), and JSON. Certificates are 42 MB of its heap, and `crypto/tls` has no way to drop them.
- **No run had real distance, disks or 10,000 processes.** `scripts/sitting` has that run as `platforms-full`.
  Its rehearsal, with 60 seats on 15 network namespaces and no delay, answered 20,770 questions with no error, and the new leader knew all 60.
