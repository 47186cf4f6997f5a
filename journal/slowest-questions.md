# Where a phone's slowest questions wait, and what they are told

Figures are from the fleet's simulation, with round trips of 60 ms, unless they say otherwise. Work takes no time there, so they count only round trips and bytes.

## Without UDP

A phone that had not tried UDP gave QUIC 150 ms before it began TLS over TCP, [to spare a lagging relay a second handshake](one-owner-of-repeats.md#early-copies).
But the relay had been given its own cure for that: while its loops lag, it holds each TLS hello until the phone has had time to leave. Only the relay knows its lag, so the phone's guess went.

| Wait, ms | `3c689641` | With the 150 ms | Without | And no wait once UDP has failed |
|---|---|---|---|---|
| A device's very first question | 338 | 604 | 338 | 338 |
| The first on a network | 274 | 394 | 274 | 274 |
| One after its connections have closed | 274 | 274 | 274 | **244** |
| 20 KB, on a kept connection | 212 | 212 | 212 | **182** |
| 20 KB, prepared | Not run | 381 | 381 | **63** |

The last row was a bug that nobody had seen. A body too large for TCP's first window chose QUIC if the phone had a ticket, though UDP had just failed, and then waited 300 ms for it.
The middle column's last three cells are by reasoning, since both changes were measured together.

## Long turns and photos

On the cellular link a later turn had a p99 of 51 ms where 35 was asked, and a warm photo 134 to 141 where 135 was. The drill's slowest later turns, outside a spell of noise, were all in chats of over 35 KB, and had left within 3 ms.
We gave the simulated network a rate, 8 Mbit/s, and logged each datagram. These are prepared questions on a kept connection. A kilobyte takes a millisecond.

| Question | Added wait, ms | Of which the uplink is idle | Bytes beyond the question | Added wait with sooner acknowledgements |
|---|---|---|---|---|
| 500 B | 6.5 | 0 | 3,500 | The same |
| 25 KB | 12 | 0 | 9,600 | The same |
| 33 KB | 35 | 18 | 14,500 | 35 |
| 42 KB | 44 | 27 | 14,000 | **36** |
| 60 KB | 44 | 27 | 12,600 | **35** |
| 280 KB | 65 | 28 | 35,000 | **58** |
| 1.4 MB | 154 | 27 | 124,000 | **148** |

No round trip is wasted, and no history is sent again. The step at 32 KiB is quic-go's first window of 32 packets. It leaves in 42 ms, and the first acknowledgement cannot come before 60.
In `model.json` 1.6% of new messages are over 32 KiB, so they are the p99. The relay's acknowledgements waited for ten packets, which idled the link for 9 ms more. For such a body the first now come after 2, 4 and 8 packets. Other requests cost the relay nothing more.

| What is left | ms | Why it stays |
|---|---|---|
| The rest of the first round trip | 18 | quic-go has no setting for its first window. A second connection would cost the relay a handshake, and cheat the network's congestion control |
| Padding | Up to 25% of a message, and 6.25% of a photo | It hides sizes. Sending 32 to 64 KB as a part would gain about 3 ms, and show sizes four times as finely |
| Headers and tags | 5.7% of the body | Datagrams of 1,452 bytes would save about 0.6%, and do not fit every mobile path |
| The key, the token and the servers | 6 | |

So the floor of a turn of 40 to 60 KB on this link is the target itself, 35 ms, before any CPU. An app that wants less can send the draft ahead with `PrepareDraft`.

On real processes, `model.json` cut to 15 chats a second on the cellular link alone gave later turns a p99 of 45 ms, in one run on four cores whose control had a p99 of 10 ms.

### At 4,000 questions a second

`cuts.py mobile:4000:200:30` ran three times in turn on a quiet guest with 32 cores, before and after the changes above and those under [After a break](#after-a-break).

| | `6149eac7` | `e934afb0` |
|---|---|---|
| Warm p99 on the cellular link, ms, where 150 is asked | 354; 222; 211 | **261; 179; 199** |
| Questions that failed, of 114,742 | 10; 5; 5 | 1; 0; 0 |
| A relay's CPU an answer, µs | 1,763; 1,696; 1,709 | 1,676; 1,636; 1,648 |
| Time stolen, % | 5.7; 2.2; 0.5 | 2.4; 0.8; 1.2 |

So the earlier start of TLS costs a busy relay nothing that we could see. We do not know which change ended the failures, and the gain in the wait is within what stolen time can explain.
The slowest questions came in bunches of one instant, at many seats, and were mostly late before their first envelope. The cores were 80% busy, and some thread waited for one 47% of the time.
We read that as a queue for CPU among phones and servers, and not as round trips, since the same row is 81 ms at `small` on a quiet machine.

## After a break

Soaks had shown answers 14 s after a broken shard's return, where 10 is promised. We had blamed a silent issuer, and 18 stories with one had shown nothing.
This time 100 phones of five kinds asked during an outage of 12 s. Each cell has the longest wait after the shard's return, in seconds.

| Phone | Sound issuers | One paused | One cut off |
|---|---|---|---|
| With a reserve | 3.8 | 3.6 | 3.7 |
| With no reserve; no token; new | 6.1; 5.9; 6.5 | 6.5; 5.2; 7.2 | 6.9; 6.3; 5.5 |
| With no reserve, and refused for overload just before | **13.2** | **11.3** | **12.7** |

The issuer was innocent. For 30 s after a refusal a phone makes its pauses four times as long, up to 12 s, so that questions which gather in an outage do not keep servers overloaded. That fits the soaks' untraced pauses of 5 s.
A question that the ledger or the issuers fail now pauses for 1.5 to 2.5 s at most. The longest of 800 such waits was then 8.2 s.
The cost is that such a phone asks four times as often in a long outage of the ledger, which is as often as any other does. Other failures keep the long pauses.
The same long pauses followed a node's word that it lacks a part. That made `TestUnsteadyRelaysCostOnlyTime` fail 23 runs of 150, and without them it passed 84 of 84.
A shared client with over eight waiting questions still spaces them, so its questions can take longer.

## Errors that need evidence

**`offline`.** A fleet that is too full to refuse drops packets or resets connections, and the phone said "check your internet connection".

| Option | Against it |
|---|---|
| Try an issuer, to see whether the network is up | After each pause of a link, the issuer would see the phone at the instant when a gateway sees its question |
| Say `busy` for any silence | Untrue in a tunnel, and `busy` counts as the servers' word |
| Say `offline` only for "no route" | An app's own transport, Node.js and Windows report that in other words, and would never be offline |
| **Silence, a timeout or a broken connection is `unavailable`** (chosen) | A user with a weak signal is told that the service did not answer, which is true, and not to check the connection |

A browser gives no reason for a failed request, so there `navigator.onLine` decides. Only the code changes: the waits, and what counts toward the steering alarm, are as before.

**`storage-failed`.** A call whose time ran out inside an update blamed the storage if updates had taken half of that time. At a load of 400, or in an app that the system has suspended, they do.
The wait is now counted in ticks of 25 ms that the process received, so a storage is blamed only for time in which the process ran. A test stops its own process for 3 s in the middle of an update.
A hung storage is still `storage-failed`. So is a sound one whose lock another, starved process holds.

## A cancel that broke another request

`world.TestLeavingACallFreesItsNode…` failed about once in 200 runs, and we first suspected the change for networks without UDP. The earlier code failed too. A trace showed a sound request answered with "cut short".
When a relay refuses early data, QUIC numbers its streams afresh, and quic-go still lets an old stream send a reset. The phone withheld that only if the stream's reader had already seen the refusal.
A request that was left at that instant thus reset another, or ended the connection. A reset now waits for the handshake, and is dropped if the data was refused. A first try counted on quic-go to drop it, which it does not for a stream that is written to its end.

## The fault workloads that CI leaves out

Each ran at `small` on four cores of a guest whose load was 45 to 460. `A` is `ac64f9eb`, `B` is `e934afb0` and `C` is `f4dd3cf4`. A share in brackets is `--probes`. No run broke a promise.

| Workload | Runs |
|---|---|
| `three-surges`, `faults-in-overload` (0.1), `void-epoch`, `disk-faults` | Passed on A |
| `overlapping-faults`, `stutter`, `attacks-in-faults`, `real-faults` (0.2) | Passed on B |
| `attacks-in-overload` (0.1), `slow-links`, `troubled-rollout`, `hosts-limping` (0.2), `chats`, `wrong-clocks`, `phones` | Passed on C |
| `busy-nodes`, `limping-gateways`, `wrong-disks`, `silent-machines` | **Failed on A,** where we had played two at once on the four cores, and the generator was 3 to 8 s late. Each then passed alone (0.2), `limping-gateways` on A and the others on B |
| `surge` (0.1), which asks for eight cores | **Failed on A,** since the generator shed 461 questions, though its rows held. Passed on C, at a raised priority |
| `overload` | **Failed twice,** with a goodput of 0.53 on A and 0.745 on B (0.2), where 0.8 is needed. Its nodes need three whole cores, and the control's p99 was 108 and 90 ms |
| `busy-devices` | **Failed on A,** [as it has before](full-nodes-and-late-refusals.md#what-is-left): refusals took 4.1 s at p99. All nine late ones were at one slow node. Ten other questions were answered at their third or fourth try, so the phone must not give up sooner. And 14 that had been refused ran out of time in a queue and said `unavailable`, which is now `busy` |
| `mobile` | **Failed on C,** with 93.4 ms of 90 and 153 of 150, while the control's p99 was 10 ms. A warm photo's was 168. An earlier run was stopped in its first minute |
| `machine-faults`, `relays-in-turn`, `two-rollouts`, `fleet-rollout`, `hosts-stutter`, `hosts-outages`, `pools`, `peak`, `slow-seats`, `long-chats`, `unnamed-chats`, `knee` | Not run |
