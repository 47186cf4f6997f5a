# Who repeats a phone's request, and when

## The problem

Past capacity the p99 wait went from 27 ms to seconds, and a nearly full relay lost a fifth of its goodput. Phones did much of that. They copied a silent request after 65 ms on a near link, dialled TCP beside each new QUIC connection, and doubled their waits on top of those that relays named.
Three layers repeated requests, and the question needed flags to recognise the transport's copies.

All figures are from one 32-core guest that other work kept over 100% busy, so most come from simulated clocks.

## A photo's copies

The phone sends the last datagram of a request twice. It took every short datagram for a last one, and quic-go ends each 16 KB piece with one: 26 copies in a photo of 400 KB, and now 1 or 2.

| 411 warm photos on the cellular link, in turn, on three cores | p99 of all, ms | p50 at 300 to 600 KB, connected | The largest, 2.1 MB |
|---|---|---|---|
| `3c689641` | 225, 222 | 85, 88 | 418, 421 |
| No copies in mid-body | **134, 141** | 65, 68 | 286, 288 |

## Early copies

| Option | Result |
|---|---|
| No copy before 300 ms | A review's try. It ends the collapse of a nearly full relay, and raises the cellular p99 beside a frozen relay from 300 to 460 ms |
| **One early copy, marked, only of a request over QUIC that has had no sign** | Chosen. A relay that is busy refuses it first, and the device then sends none for 30 s |
| Also an early copy after a handshake, as before | Dropped. Such a relay is alive, and the copy went over TCP, which costs it most |
| A floor of 300 ms under every doubt | A mistake. It also put off the end of a relay's credit for heartbeats, which each heartbeat then put off again, and two tests hung until their deadlines |

An early copy no longer closes the device's idle connections, of which a proxy has 32. In the fleet's simulation, with round trips of 60 ms, the slowest of 18 phones waited:

| Fault | Before, ms | Now |
|---|---|---|
| None | 124 | 124 |
| A relay is paused, or crashes | 249 | 249 |
| A gateway is paused | 230 | 230 |
| The network begins to drop UDP | 649 | 699 |

The two workloads of `make waits` pass unchanged. Each ran once beside `3c689641`, on eight cores of a quiet guest. The servers differ too, so these are not the phone's alone.

| p99 on the cellular link, ms | Limit | `3c689641` | Now |
|---|---|---|---|
| Warm text; all text | 90; 150 | 82; 144 | 81; 144 |
| Warm photos | 200, as an aim | 265 | 173 |
| Text, in the worst 20 s of crashes and pauses | 800 | 499 | 408 |
| Later turns; the same in faults | 35; 800 | 20; 275 | 19; 365 |

A phone that has not yet tried UDP now gives QUIC 150 ms before it starts TLS over TCP, and not 25. The second handshake had taken 8% of a full relay's CPU.
Where UDP is blocked, that costs the first question after the app starts or the network changes. In the fleet's simulation:

| Wait without UDP, ms | Round trips of 60 ms: before | Now | Of 20 ms: before | Now |
|---|---|---|---|---|
| A device's very first question | 338 | 604 | 208 | 298 |
| The first on a network | 274 | 394 | 109 | 234 |
| Connected; with 20 KB; after three idle minutes | 124; 212; 274 | The same | 44; 87; 109 | The same |

The phone cannot tell such a network from a relay that lags, so the wait stays. Storing that UDP has failed would spare restarts, and was not built. We have not traced what the very first question loses beyond 120 ms. [That wait was later removed](slowest-questions.md#without-udp).

The simulation does not show the 365 ms of later turns. With 36 phones, and a relay, a gateway or both paused or crashed, the slowest turn of each case took as long as before or less, and at most 283 ms.

## A late copy's priority

The plan was that every copy after 300 ms of silence counts as begun work. We played the real state machine against a model of two relays with the admission of `3c689641`.
Each cell has the goodput as a share of capacity, and the requests for each question.

| A late copy of a question that is not let in | 1.1 times capacity | 3 times | 6 times, after a stall of 2 s |
|---|---|---|---|
| The phone of `3c689641` | 0.97; 2.33 | 0.90; 2.32 | 0.60; 3.39 |
| Says `begun` | 0.98; 2.25 | 0.90; 2.30 | **0.37; 5.17** |
| Says `waiting` | The same | The same | 0.35; 5.25 |
| **Keeps its question's priority** | The same | The same | 0.55; 3.59 |
| That, with early copies unmarked | The same | The same | 0.56; 3.63 |
| That, with a margin of 1 s once an early copy is refused late | The same | The same | 0.55; 3.59 |

At a relay that is 300 ms behind, every request is a late copy, so the word would mean nothing. Only a question that has been let in says `begun`. We did not trace why 0.55 is under 0.60 against those old relays.

## Refusals

A count of refusals, read in six places, became four states: unjudged, refused, turned away and waiting. A named wait is kept as it was named, and the question returns to the relay that booked it.
In the same model the p99 wait of admitted questions fell from 8.9 to 5.4 s at 1.1 times capacity, from 20.6 to 18.7 s at twice, and from 12.8 to 10.1 s after a stall of 3 s. The rest is what those relays book.

- The wait of 1.25 s between the second reset and the third is gone, so three resets end a question as fast as they come.
- After a final refusal, a second relay that is too full to say no used to hold the question until its deadline. It now has 1 s.
- `offline` needs the system's own word if a server has just refused the device. A full fleet that drops every packet, and has refused nothing, still looks like no signal, since the phone sees the same.
- A resume that asked for a view said `spare`, and was refused once. It says `begun`.

## One owner

The transport repeated a request when a kept connection had died, when TCP took over from QUIC, and when an upload crawled. It now fails the request as `Replaced`, and leaves any TCP connection ready.
So each request on the wire has a priority, a new outer layer, and a place in the question's limit of 24 at once. That alone cost about 45 lines more, where we had expected fewer.

Removing the race between TCP and QUIC as well was not built. By calculation, a network without UDP would cost 300 ms and a handshake for each new connection.
A cancel and a region's probe have a second try of their own, since they outlive their call. The drill's light phones still repeat inside their transport.

| Deletion | Lines | Cost |
|---|---|---|
| Bodies of unknown length, which no phone has | 130 | None |
| Our own HTTP over TCP, with pipelining, a corked handshake and three kinds of proxy, for Go 1.26's `http.ClientConn` | 195 | Two goroutines for a TCP connection. Without UDP, an upload beside its bundle needs a connection of its own, which is two round trips. Bytes that follow a response are [logged by net/http](../README.md#known-issues), and raced with the next request until the phone waited for it to read again |
| Code that no phone reaches | 0 | A walk over references found 250 lines, which the drill or the servers use, mostly through private fields |
| Lending the drill whole transports, in place of `Release` and `Adopt` | About 40 | Not built. A phone that has been put away could reset another's |

## A slow seat

At 60,000 questions a second phones paid 12,096 redraws in a minute, for seats that were only starved. Gateways blamed a seat 7,492 times, and a move takes two of those. So at most 3,746 moves were the phone's own judgement, and the manifest ordered the rest.
A phone cannot tell a stall from a death but by waiting.

| Who waits 1 s for a listed seat | Result |
|---|---|
| Nobody | Ten stalls of 0.5 s empty a device's budget, and its later questions then wait longer than the stalls |
| Every question that has had a chunk, or whose device has met overload | Built, and taken back. By calculation it puts 1 to 2% of a lost zone's questions over their limit of 1 s |
| **A device with two redraws or one, and an `Ask` whose node has written part of the answer** | The same ten stalls cost two redraws, and no question takes over 1 s. A device with three or four still moves at once |

## What a second reading tried

`FuzzHostileDoors` lets relays choose among refusals, resets, replaced connections and delays, while gateways call seats dead. In 250 stories of 12 questions, no two calls shared a token and no draw was gained.
In 1,000 stories of `FuzzAnOverloadEndsInBusy`, every question that had been refused once ended in `busy`, and paid no redraw. A proxy over TLS carried a view and an upload, in a trial with its authority among the system's.
Two things had gone with the transport's own code, and are back: the refusal of status 101, and a probe's repeat after a dead connection.

## Known bugs

| Bug | Tried | Result |
|---|---|---|
| Four tokens across two new keys | Keep two tokens for new keys | **Fixed.** 6 of 12 stories failed before, and none of 12 after. Beside one stopped shard of n, 1/n² of the questions now wait for the new key, where 1/n³ did |
| 14 s after a break, beside a silent issuer | Ending the visit at the first `stale-key` | Not built. An issuer that lags the log says the same, and could end every visit |
| | One other issuer gets a brief try | Kept. An issuer that acknowledged a batch of 64 and went silent held the visit for 5.7 s, and now for 0.85. That fits the two untraced pauses of 5 s. But the simulation did not show the bug: 18 stories with a paused issuer all ended within 6.3 s, before this change. [The cause was another](slowest-questions.md#after-a-break) |
| 30 s to give up offline | Every error by which the system says that it cannot send counts, and not only "no route" | Fixed for those. If a new connection is silent or refused, or the app's transport gives no reason, the phone sees just what a paused relay shows, which it must await |
| A slow upload is copied behind a bought relay | The request for the bundle asks for a view, which shows the relay's kind: `experiments/repeats/learn-relay-kind.patch` | A first turn made 1 upload in place of 4. A later turn has no such request, and still made 3. And a known stock relay sent the next turn to an unknown one, where two copies of a message cost 1.3 s more in 3 runs of 5. Not kept |
| A slow downlink fetches twice | A chunk that has come already ends the older copies, and resumes wait for twice the longest gap: `experiments/repeats/one-copy-of-an-answer.patch` | An answer of 704 KB at 64 kbit/s took 695 and 1,376 KB of the link without that, and 695 and 1,039 with it. All four arrived. Two runs show no gain beyond chance, and waste remains, so it was not kept |
| Resumes in an overload | | Over QUIC and TCP the phone says `begun`. A browser cannot choose its hello, so a relay that refuses before the handshake cannot know |
| The last redraw meets a dead seat | | A move must be paid and stored before any server sees its seat, and be uniform among the listed ones. A phone that could look first, or draw again for nothing, would let servers choose by calling honest seats dead. Turning to another region at that point was not tried |
