# Fewer wake-ups at the relay, and a quicker no

## The problem

With QUIC the relay took [1.75 times the release's CPU](relay-cpu.md), and `surge.json` failed. That work measured over loopback, where a request arrives in one burst, and found a flat profile.
Under the drill's links it is not flat: a request arrives a packet at a time, about a millisecond apart, and everything is paid for each packet.

## Method

`perf` with the kernel, on five vCPUs of a shared AMD EPYC (Zen 5) guest, under 16 s cuts of `mobile.json` with one zone. Samples were grouped by the goroutine that they fell in.
The host's speed moved by a factor of two within minutes, and sampling itself adds about a quarter. So variants ran as different relays of **one** drill, which phones draw evenly, and only such pairs are compared.

| µs an answer, sampled | `25954dc`, 100/s a relay | Now, 500/s | Floor |
|---|---|---|---|
| Go's scheduler, with sleeping and waking | 1,258 | 1,072 | 0 when the relay is full |
| The runtime's monitor thread | 1,138 | 21 | 0 |
| quic-go's connections and handshakes | 1,357 | 1,243 | 15 for key exchanges, and about 20 for records |
| Reading and sending UDP | 1,121 | 587 | 150: about 28 datagrams at 5.5 |
| Reading requests over QUIC, and forwarding them | 884 | 354 | 10 |
| TCP: accepting, handshakes and requests | 795 | 976 | 110: 0.7 handshakes at 94, and their packets |
| Links, and writing chunks | 776 | 832 | 140: 25 sends at 5.5 |
| Collector, stacks and the rest | 294 | 456 | 0 |
| All | 7,623 | 5,542 | About 450 |

The two columns are of different loads and minutes, so they show where the time is, and not the gain. The floor is computed from warm microbenchmarks. It is twice the 220 µs of the protocol without QUIC,
because an answer of this mix now has 0.45 QUIC connections as well as 0.7 of TCP. **Photos are 4% of questions, and 58% of the datagrams that a relay reads.**

The rest of the distance is not in any one function. A guest's core that has slept finds its caches and its TLB cold, and a relay's work comes in pieces of some microseconds.
The same binary took 2,600 µs an answer while its cores were full and work came in batches, and 5,300 minutes later when they were not.

## What ships

| Change | By itself |
|---|---|
| Accepting and UDP by raw system calls, and closing in batches. The monitor thread wakes for any ordinary call, so all three had to go before it slept | Its 1,138 µs became 84 to 110, at 150 to 240/s |
| A request goes to the gateway in pieces of 17 KiB, since nothing shorter can be opened | Reading and forwarding over QUIC fell from 884 to 402 and 619 |
| Trains: a phone's full datagrams reach quic-go ten at a time, or with the short one that ends them | 3,602 → 3,292 in one drill with full cores. In other runs, UDP sends for an answer fell from 13 to 8 |
| The phone asks for the handover after 30 ms, not 100 | Not timed. At a pace of 150 ms it saves half a chunk over QUIC, at both ends |

| Old and new relays in one drill | `25954dc` | New | Ratio | Wake-ups an answer |
|---|---|---|---|---|
| 80/s each, real phones, idle cores to spare | 10,896 | 5,104 | 0.47 | 102 → 22 |
| 120/s each, real phones, full cores | 3,414 | 2,677 | 0.78 | 19 → 8 |
| 350/s each, light phones | 5,518 | 4,306 | 0.78 | 42 → 22 |
| `firsthop` over loopback, 500/s, without trains | 2,980 | 2,756 | 0.92 | 17 → 10 |

**The aim of 0.8 of the release is missed.** Over loopback the release took 1,640 µs beside 2,781, before trains.

## What was not kept

| Idea | Why not |
|---|---|
| Reading UDP every 0.5 or 1 ms, from a private epoll descriptor, as a network card moderates interrupts | 2,552 against 2,485 and 2,434 against 2,395 over loopback; 5,705 against 5,274 and 4,889 against 5,263 in the drill. That is noise, for up to a millisecond of every trip. Simulated phones send in bursts, so real ones might gain more |
| TCP where the measured round trip is under 2 ms | It would take QUIC out of `peak.json` and `surge.json`, and out of no phone's life. Those figures would stop showing what a relay costs |
| Resuming TLS for the handover | By the profile, signing is a fifth of a handshake, and opening a ticket takes some of that back: about 1% of the relay. A failed handover would also cost the phone its ticket |
| `TryWriteAll` for a request's last piece, so that the stream's end shares its datagram | On starved cores a 38 KB question then missed its first flight 6 times in 32, against 0 in 190. We did not find why |
| Connections without goroutines | At most the collector's and the stacks' 6%, for a poller of our own |

What is left is quic-go's five goroutines for a connection, each of which wakes a thread once the relay has more than one processor. Removing that means a QUIC of our own.

## False strain

A relay refused QUIC for 10 s once its work had waited 50 ms for 0.2 s. One burst on a machine that was 78% busy did that, and the p99 of `mobile.json` went from about 105 ms to 280.
The delay must now outweigh the calm by a second, or come while the relay is refusing work anyway. Each such tick buys half a second of strain, up to 10 s.

## Past saturation

In `surge.json` we expected the dearer answer to be the whole cause. It was the smaller part. A reset carries no wait, so a question tried seven times in 20 s, where the release's alert had ended it at once.
One relay reset 46,000 connections and refused 98,000 datagrams, for a third of 38,000 questions. That took up to two fifths of its CPU, and 12,900 questions were open, against the release's 9,100.
They were still coming back 25 s after the surge.

So a reset now means something. A relay resets only while it is short of CPU *and* refuses over two of three arrivals. Below that, a handshake and a 503 with the true wait are affordable.
The client gives up at its third reset, within about 2 s. A swamped relay also closes before the runtime has seen the socket, and drops new QUIC datagrams unopened.

| One run each, three drills at a time on 32 vCPUs | Cores | Verdict |
|---|---|---|
| `surge.json`, before | 5 | **Failed**: 4.8% and 5.8% of errors from 45 s. The release passed on those cores |
| `surge.json` | 12 | Passed, with no error from 45 s, and at most 5,700 questions open |
| `three-surges.json` | 8 | Passed |
| `attacks-in-overload.json` | 12 | **Failed**: 0.2% of errors from 92 s, in one stall, where 0.1% may |
| `faults-in-overload.json` | 12; 14 | **Failed** both. Its base load nearly fills the core, and the phones shed load. Only 2 to 90 answers a second passed in the surge |
| `overload.json` | 6 | **Failed**: 79.3% of capacity, and refusals at 333 ms where 250 may. The generator was 32 ms late |

After those runs we made resets wait until the heavy refusing has lasted 2 to 4 s, since one short stall could otherwise end questions. Only `surge.json` was played again, and it was cut off before its verdict. Its backlog had gone by 45 s, as in the run that passed.

In `faults-in-overload.json` the relays took about 27% of the core's time, and the issuers and the ledger 33 to 39%, with 7 to 12 tokens issued for an answer. We think that background refills no longer give way:
each issuer always admits 30 batches a second, which suits a relay's questions and is too many for one starved core. That is not mended.

## One relay's limit

`mobile.json`'s mix in steps of 12 s, with light phones, one relay pinned to its cores, and the three drills side by side on one guest. One run each.

| Cores | Questions a second: p99 of warm cellular text, ms | No question failed up to |
|---|---|---|
| 1 | 200: 109; 300: 152; 400: 317; 500: 3,932 | 700, the last step |
| 2 | 360: 105; 540: 201; 720: 246; 900: 539 | 900. One failed at 1,080, and none at 1,260 |
| 4 | 600: 377; 900: 152; 1,200: 273; 1,500: 489 | 2,100 offered, though the phones were seconds late and about 1,600 were answered |

**No step met the 90 ms.** The machine was crowded, and the probes were 13 to 124 ms late, so these are lower bounds: about 200 a second for each core within 110 ms, and 600 at saturation.
