# A log replica that is short of CPU

## The problem

[Sessions](sessions.md) held 10,000 platforms, but only on a replica with time to spare. The leader took 0.26 to 0.29 cores and up to 325 MB, against aims of 0.25 and 300.
A restarted replica needed 45 s to hear the fleet, and could be elected meanwhile. Late in a rollout 460 connections a second arrived, and nobody knew whose.

We ran `experiments/storm` with the replicas, the simulators and all other roles on four cores, at one priority, in a guest with 50 to 220 runnable threads. A replica then gets about a third of a core.
That release failed there as it then did on real hosts, where 10,000 real platforms brought 21 terms and no fleet in three minutes.

| On four shared cores, single runs | Before | After |
|---|---|---|
| A cold start | 95 s, 5 terms, 162,000 connections | 60 to 81 s, 1 term, 35,000 to 48,000 |
| The leader is killed at rest | The next acts after 14 s, and 18 terms follow in 35 s | 1.4 to 1.8 s, 1 term |
| A restarted replica has every session | About 40 s, 30,000 connections | Under 20 s, 10,470 |
| A rollout | 4 needless terms in its first half, and 406 MB | None, and 290 MB. 247 s, before the change to the mirrors, and through the leader's death |

## Causes, and what each cure gained

| Cause | Cure | Seen |
|---|---|---|
| Go runs goroutines in order, so each hop of a Raft message waited behind thousands of heartbeats. Ticks did not show it, since a timer's goroutine goes first | A turnstile: 64 messages of each role pass in one round of the scheduler. The listener yields after 32 connections | With the pace of the next row, no election in a starved cold start |
| 250 handshakes a second were too many for a starved replica, and too few for any other | A handshake's keys are timed, and the next waits twice as long | With first call on a core, a cold start takes 36 to 45 s, against 55 |
| Refusing a handshake costs about a third of making one, and 10,000 refused platforms kept the replica busy refusing | They wait in line for up to 30 s. One that waits holds about as much memory as its session will | A restart: from 3,859 platforms in 45 s, with refusals, to all in under 20 s |
| The first downloads waited behind all sessions, and were refused. A free place was announced to every platform that asked | A line of their own, and a place is promised to one | In tests. With `CACHED=false`, one term in 80 s |
| A replica that had just started was elected | Replicas tell each other how many platforms they hear. One that lacks 5% campaigns 0.4 s later, and a leader that stops passes it over | See the long run |
| The leader has the least time for handshakes, so it heard under half as many as a peer, and handed over | It keeps the lead while its own count grows | A starved cold start went from 3 terms to 1 |
| A leader that woke from a pause took unread heartbeats for late | It asks the session whether a message waits, in the kernel or in a goroutine | In a test. The long run does not show a gain |
| A platform asked a deputy 20 s after its last *success*, which is nearly 20 s old at the best of times | The 20 s count from the first failure | Before, the issuers held 7,000 platforms' connections after an election |
| Platforms' mirrors stay with a replica until it fails. So they gather at the oldest, which is the next leader | They leave a replica that says that it leads | Later leaders took 0.27 to 0.29 cores before it, and 0.23 to 0.30 after |
| Memory: whole certificates, and a copy of each heartbeat in every verdict | Links keep only their callers' names. Verdicts point to heartbeats | Live heap from 158 MB to 120 by the first. The second ends 3 MB of garbage a step |
| Memory: 56 MB of garbage | 40 MB, with orders encoded only when they change | 20 MB less |
| Gateways' polls over HTTP/2 | Every mirror follows the log over a session | With the two rows above, 5.0 s of CPU in 20 s against 5.4. That is hardly more than the noise |

**The 460 connections** have two sources, and we saw both. A leader that is 11.5 s behind with its heartbeats loses those sessions, and their handshakes put it further behind. And platforms whose polls failed went to the deputies.
In the rig, all platforms share one address, so the kernel then spent 85% of the simulators' time looking for free ports. The last rollout had 2,300 such connections in 20 s, which we did not trace, and no collapse.

## What failed

| Tried | What happened |
|---|---|
| A turnstile of one message a round | The planner takes 10 ms in each round, so in a rollout the leader read 100 heartbeats a second, and the fleet collapsed as above. Runs at rest did not show it |
| A short line of handshakes, and platforms that wait 10 s after a refusal | 2,500 to 4,000 connections a second, and a cold start that was not half done after 90 s |
| The same, with waits that double up to 40 s | A cold start of 96 s. A restart was still far slower than with no refusals |
| Yielding the election for 1% of the platforms | Late heartbeats move the count by that much. A replica that knew 774 platforms was elected, probably because both yielded |
| Taking notices in batches of 20 ms, for warm caches (`experiments/storm/batched-notices.patch`) | Switched every 20 s in one run: 0.26 to 0.30 cores with it, and 0.25 without |
| Records of our own in place of `crypto/tls` after the handshake | Not built. It would free 75 MB and perhaps a quarter of the CPU, for a record layer that nobody else has reviewed |

## A cold start of 10,000 nodes on real hosts

It took 138 s, in which the leader evicted thousands of sound seats again and again, mostly one host's at a time. We read the cause from the logs and the code.
Two lost seats made a whole zone suspect, and each of six gateways then probed its 3,333 seats at every report: 80,000 probes a second, on hosts whose network carries 45,000 packets. That lost more seats.
A gateway now repeats at most 1,000 such probes a second, and still makes each first one at once. The controller also doubts only samples of a zone.

## The long run

Fifteen minutes, with six kills, two stops and two pauses of 1.5 s. Each replica had one core, at the usual priority, in a guest that other work kept over full.
The simulators ran on those three cores and a fourth, at nice 10, so they are late whenever a replica is busy. An earlier run was ended after six faults and six elections, for the change to the platforms' mirrors.

| | Aim | Seen |
|---|---|---|
| Needless terms | 0 | No leader that ran was replaced. There were 11 terms for the ten faults, since one election took two |
| The leader at rest | 0.25 cores | **0.25 on average,** and 0.20 to 0.31 in 36 stretches of 10 s. That is at the aim, and not under it. A follower took 0.20 |
| Its memory | 300 MB | 285 at most |
| A new leader | Knows 99% in 2 s | All 10,006 seats, after 0.8 to 1.9 s. Twice the other follower had run for only 5 s, and it led neither time |
| Connections after a change of leader | No platform's | 100 to 220 until the next restart. A restart takes about 10,500 |
| Doubts | 0 | **Missed.** Bursts of 300 and 66 for each gateway in the 90 s after the two pauses, and of 50 to 320 in four of the times after a restart. The earlier run's pause brought none. We think that those simulators were truly late, and have not shown it |

## What a second look found

| Tried | Seen |
|---|---|
| A machine or a zone of a simulated fleet of 24 seats is cut off, now that late seats are spared | Out after 0.9 and 0.6 s under questions. An idle machine takes 1.1 s. A whole machine's first stall of 0.7 s still evicts it |
| A signed trial under a leader of `3c689641` | The approval was logged without it, and the command succeeded. It is now refused |
| A trial through a change of shift, another pool's rollout, and a rollback while its seats sleep | The monitor stayed green. In a shift of three seats the rollback reaches the floor, and it says so |
| Seed 10535, in which a sender stayed stranded | A halted rollout had taken its seat back to the last release, after both of its moves. Following that is a paid move by design, so the error and the simulation now name it. Six of 25 replays met it |
| A leader that forgets the mark of an unheard fleet | Its test passed, since the mark now stays while no gateway reports. The test has a gateway again |

## What is left

- The leader takes three times the roofline of 0.08 cores. The profile is flat and mostly misses of the cache: 19 µs to decode a heartbeat, and 20 for a write. Only fewer messages would change that.
- A rollout still costs it 0.5 cores, since each step walks the fleet. On a third of a core, a tenth of the gateways' reports then get their answer late, and a new leader took 3.5 s.
- A replica that has just started still leads if both followers have, or if its log is the longer.
- Platforms that wait for over 20 s in a starved replica's line still go to the deputies.
- A replica whose machine dies while a handshake waits in its line hears that platform only 35 s after the dial, even if it is back sooner. The platform obeys any other leader meanwhile.
