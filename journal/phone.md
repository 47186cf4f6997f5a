# What a question costs the phone

## The problem

The targets are one round trip for a prepared question, and under 1 ms of CPU for a warm one. Most questions open a new
connection, and about one in eight finds its tokens expired, so handshakes decide the rest.

## Method

`experiments/phone` runs the real client against `blindlot up` with 16 nodes, over a TUN device that delays packets by
30 ms each way and loses 1% of them, so TCP's own recovery counts. Questions are 3,000 bytes, storage is in memory, and
each row is 300 devices. CPU is the client process's user and system time, on one thread with no link.
The baseline's client and the present one ran alternately, three times each, against the present servers.

The 32-vCPU machine had a load average of 130 to 340 from other work. That inflates the CPU figures by an unknown amount.

## Results

| Device | Round trips | Median wait, ms | p99 wait, ms | Bytes, both ways | CPU, ms |
|---|---|---|---|---|---|
| Prepared | 1 → 1 | 67–68 → 67–68 | 368–409 → 319–412 | 7,100 → 7,000 | 0.59–0.92 → 0.51–0.60 |
| Warm, connected | 3 → 3 | 196–198 → 193–194 | 590–685 → 497–593 | 11,800 → 11,600 | 2.0–2.3 → 1.2–1.4 |
| Warm | 5 → 5 | 319–320 → 319–324 | 704–716 → 706–737 | 16,700 → 13,900 | 2.8–3.0 → 1.6–2.0 |
| Stale | 7 → 5 | 449–454 → 322–326 | 1,447–1,569 → 715–924 | 25,100 → 20,800 | 5.3–6.1 → 3.2–3.7 |
| First contact | 7 → 5 | 448–454 → 322–330 | 978–1,454 → 728–761 | 25,200 → 20,800 | 4.4–5.2 → 3.1–3.7 |

**The CPU target is met for a prepared question, and missed for an unprepared warm one.** Signatures are still the
largest part: 13 Ed25519 checks, about a third of the time. Three key encapsulations and three HTTP exchanges are
most of the rest. These are server cores with AVX-512. No phone was measured.

## What helped

- **Connecting to the issuer while the view is fetched.** Tokens cannot be asked for until the manifest names their
  key, but the handshake can go first. The request then hides behind the bundle's, so a cold device waits no longer
  than a warm one. The first version waited out a lost SYN, and its p99 stayed near 1,300 ms. Now a handshake that
  takes twice as long as the relay's is abandoned.
- **HTTP/1.1 with P-256**, in place of HTTP/2 with a hybrid key exchange: 2.8 KB less for each connection.
- **Faster signature checks and key agreement**, in packages `sign` and `hpke`.

## What was left out

| Idea | Why not |
|---|---|
| Fetch the bundle alongside the view | The servers would see the draw before they fixed the manifest |
| Cache bundles | A node could mark a device with a key of its own |
| TLS resumption, TCP Fast Open | Either lets the relay link visits across networks |
| Encapsulate in `Prepare` | A fraction of a millisecond of a 67 ms wait, on questions that are already the fastest. The seal would no longer be the place where the seat is checked |
| A first batch of 4 tokens | It was the first version. The issuer signs 8 at once for about the price of one |

## A second pass

CPU in ms, `4bae77e` and `ee4a401` in turn, three runs each against the newer servers. The machine was busier than above, and the old code took about 1.4 times as long as it did there.

| Device | With IFMA | Without (`GODEBUG=cpu.avx512ifma=off`) |
|---|---|---|
| Prepared | 0.65–0.80 → 0.63–0.67 | 0.72–0.93 → 0.57–0.69 |
| Warm, connected | 1.49–1.85 → 1.06–1.21 | 1.33–2.30 → 1.29–1.48 |
| Warm | 2.72–2.83 → 1.61–1.91 | 2.58–3.60 → 1.80–2.40 |
| Stale | 4.07–4.66 → 2.85–3.48 | 5.29–7.10 → 4.80–5.28 |
| First contact | 4.44–5.16 → 3.10–3.28 | 5.42–6.54 → 4.88–5.36 |

A second series, with old and new side by side, gave 1.56–1.86 → 0.86–1.24 connected, and 2.34–2.82 → 1.61–1.79 warm.
**So a warm question takes about two thirds of what it did, and 1 ms is still missed.** All devices in this program share one process's signature tables. An app that has just started has none.

Over the lossy link, at `bc7598c`, three runs on busy cores:

| Device | Round trips | Median wait, ms | p99 wait, ms | Bytes, both ways |
|---|---|---|---|---|
| Prepared | 1 | 72–73 | 178–605 | 7,200 |
| Warm, connected | 3 | 195–196 | 515–601 | 11,600 |
| Warm | 5 | 323–324 | 672–759 | 13,500 |
| Stale | 5 | 328–331 | 837–849 | 20,700 |
| First contact | 5 | 333–335 | 673–835 | 20,600 |

The gains are a [transport](client-transport.md) without goroutines of its own, cheaper [signature checks](verification-cost.md#a-second-pass) and [key agreement](sealing.md#cost),
and fewer copies. What is left is flat. A new connection is the largest part: two ECDSA checks, a key agreement and the kernel's own work.

No round trip could be cut:

| Idea | Why not |
|---|---|
| Draw from the old manifest, and keep the draw if the new one is the same | The servers see the draw, and can then choose between two good manifests |
| The relay sends the view with its half of the handshake | It needs the phone's tree size, which would travel in the clear. `crypto/tls` cannot send that early either |
| QUIC | Not built. It would save one of five on a new connection, for a large dependency on phone and relay |
| Upload the question while the bundle is fetched, and send its key after | It saves a photo's upload time and no round trip. And the seat would be checked after the question had left |

## A third pass

**A warm question on a new connection still misses 1 ms.** `ab1a019` and `73d3354` ran side by side on the same six cores of an overloaded machine, 1,500 devices each, four times.
They took 1,620, 1,717, 1,752 and 1,914 µs against 1,614, 1,649, 1,742 and 1,699: about 4% less. The newer client also asks for the relay's pulse.
In a profile with the kernel, `crypto/tls`'s handshake is 27%, sockets 19%, HPKE 9% and signatures 7%. Nearly half is thus outside our code.

| Idea | Why not |
|---|---|
| Remember that a relay's certificate was verified | It saves about 8%. But a check that is quicker the second time lets a relay recognise a device, as it would for a bundle |
| List the relays' own certificates in the trust root | The same saving, but each renewal would need a new trust root |

**One write, not two.** An unprepared question stored its view, and then its draw, before it could ask for the bundle. The draw now rides in the view's write.
That saves a sync, [0.5 to 0.6 ms](device-storage.md) on a virtual disk. The drill's phones keep their state in memory, so no figure of the drill shows it.

Where such a question's time goes, at 200/s on six cores with no link (465 questions, one run):

| Stage, µs | Median | p90 |
|---|---|---|
| Generator late, and the start of the call | 241 | 590 |
| TCP and TLS | 2,003 | 2,678 |
| The view's round trip | 402 | 793 |
| Verifying it, drawing, and sealing the bundle's request | 367 | 546 |
| The bundle's round trip | 719 | 1,447 |
| Verifying it, and sealing | 534 | 735 |

Little of that can overlap a round trip. The view's request already leaves with the handshake's last flight. Each verification must end before the next thing is sent.
Only the outer layer's key agreements are free to move, and they are about 0.15 ms of a 9 ms wait, so they were left.

**The view could come inside the handshake.** This answers both objections in the table above, and was not built. A relay would add a certificate to its chain, which TLS 1.3 tells clients to put up with,
holding the view and the hashes of the last few dozen entries. A phone that is no further behind makes its own consistency proof, and never tells its tree size. That cuts five round trips to four:
60 ms of 320 on the lossy link, and 0.4 ms in the drill. Against it, a view would be about 1 KB larger, which breaks the 6 KB of a refetch, and would come twice to a phone that is further behind, as in a rollout.
The phone's first measure of its relay's round trip, which the view's request gives now, would need another source.

## Size, and the proxy

A stripped android/arm64 program that uses all of `mobile/` is 7.3 MB, or 2.8 MB compressed. One that makes a single
HTTP request with Go's own library is 6.0 MB and 2.3 MB. That was measured as an executable, since no AAR could be built.

The proxy adds 0.27 ms to a 3 KB chat request (`go test -bench . ./internal/proxy`). A 400 KB photo first took 10.7 ms,
nearly all in decoding and encoding JSON. Setting long runs of base64 aside brought that to 1.8 ms, which is still over
the 1 ms aimed for.
