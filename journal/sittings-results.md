# What the runs on many hosts showed

[The questions and the commands](sittings.md) were written first. **Every figure is from one run, and every run is here.**

The hosts were virtual machines, 2 to 3 ms apart, whose packets pass through a tunnel with one thread. Under load they lost up to 58% of their time to neighbours. Unlike [the last time](full-scale.md), we started no spare hosts from which to pick the sound ones, and that was a mistake.
So waits say little. The control crosses a cut zone, and then has no p99.

## A zone cut off for 40 s

| Run | Code | Answered in the cut | Failed | Live seats taken out | Back within 10 s |
|---|---|---|---|---|---|
| `zone-fifth`, 12,900 a second | `ac64f9eb` | 97% | 14 of 1,447,089 | **17** | Yes |
| The same, on issuers with no IFMA | `cc8f144d` | **1%** | 1,294,104 | 0 | **Never** |
| `zone-full`, 60,000 a second | `f1a80924` | 43,402 a second, **72%** | 307,236 of 6,723,755, of which the generator shed 257,826 | **151**, many of which only rested as slow | **No: after 25 s** |
| `zone-fifth` | `eefabcce` | 98% | 2 of 1,447,089 | 0 | Errors, yes. **Waits, no:** a p99 of 901 ms, from 240 before the cut |
| The same hosts, at 18,000 a second | `eefabcce` | 96% | 291 of 2,018,797 | **108** | **No:** 33 failed later, and the p99 was 3.4 s, from 0.6 |

No promise broke in any of them, though in the second some phones never finished their records.

- **The 17 seats were on hosts that stood still for 0.5 to 1 s.** A machine's late seats now get 2 s.
- **The second run collapsed before its cut, at the issuers.** Without IFMA they took twice the CPU, and were about a tenth short. Phones with no token then dialled them until their hosts did nothing but pass 170,000 packets a second.
  No run on one machine had ever starved the issuers. [Full issuers](full-issuers.md) has the cure. Later runs gave issuers twice the cores, so they do not test it.
- **At 60,000 the fleet no longer collapses, and it still fails.** It was short before the cut: the p99 was 1.4 s, and 0.4% of questions failed. In the cut, open streams went from 165,000 to 500,000 and the p99 to 25 s, while only 16,000 questions ended as `busy`.
  The gateways' hosts were full, but took 8,000 datagrams a second where they had taken up to 29,000. So chunks had fallen back to the links, and no gateway had limited its relays. `5e2534fc` mends the three causes that we inferred. The run kept no metrics of the gateways, and it has not been repeated at this load.
- **With that mend, a gateway answered 2,890 questions a second in the cut,** where those of `zone-full` managed 1,550, and open streams grew by at most 60%. But these hosts lost at most 24% of their time, so the two runs are not alike.
  Pairs halve the datagrams, and delay an answer's middle: the chunks' p99 went from 85 ms in the first run to 214.

## Twice the peak

| Run | Code | Gateways | Answers a second | Open streams | Failed in the first two minutes | p99, ms |
|---|---|---|---|---|---|---|
| `slack-tenth`, 17,000 a second | `ac64f9eb` | 6 | **9,741** | 205,000 | **43%** | Over 9,000 |
| The same | `e934afb0` | 12 | 16,999 | 101,000 | **0** of 2 million, and 0 after the power cut | 1,000 to 1,700 |
| `slack-full`, 120,000 a second | `caefd552` | 90 | Did not start, twice | | | |
| The same | `caefd552` | 87 | **107,308** | 1,274,000 | **9.7%** | 1,200 to 2,700. The median was 79, and the control's 109 |

**No token was accepted twice.** In each run that started, two of a shard's three replicas lost power under load, with their unsynced writes. Then 26,566, 14,301 and 219,226 accepted tokens were replayed. No other promise broke.

- **We had sized hosts by their cores, and the tunnel was the limit.** It passes about 45,000 datagrams a second, and 650,000 streams send 4.3 million. So the layout went from 42 gateways to 87. Above 256 hosts this network delays first packets, which ruled out more.
- **The first run also found two faults of ours.** A cold start with no load took 138 s, since two lost pings had every gateway doubt a whole zone, which lost more. And a third of the sound seats stayed evicted while their hosts' tunnels queued. The next cold starts took 23 and 24 s.
- **The first false start was the rig's.** 123 thin nodes with two sockets for each of 90 gateways passed a process's limit of 20,000 files. Each host now has three such processes.
- **In the second, three slow hosts of 81 never became reachable.** They were busy for 100 s with no load, and had 3,248 of the 11,000 links that they needed. We gave back those three and two slow gateways, and planned the run again without them. For that run we also let the drill begin after 45 s whatever was live, which proved needless. [Slow hosts](slow-hosts.md) has a cure, which no real host has run.
- **At 120,000 a second many gateways' hosts were full.** Those that had fallen back to links took 13,000 to 18,000 datagrams a second, and had almost no idle time. One to three hosts of nodes were out of reach at any time.
  **The failures were nearly all the driven phones'.** Each process of those keeps to its own gateway while that calls itself fit, and obeys no credit. The real clients went through relays, which choose among all gateways, and none of their 12,000 questions failed in those two minutes. In the next 70 s, with the power cut, 17 of 7,000 did.
  That does not show that real relays would have carried the load. It shows that this driver cannot judge a fleet with uneven hosts, and should spread its load as a relay does.

| µs an answer | Node | Gateway | Issuer | Ledger | Log | A light phone |
|---|---|---|---|---|---|---|
| `slack-tenth` on 12 gateways | 1,325 | 732 | 182 | 22 | 29 | 1,024 |
| `slack-full` | 1,369 | 938 | 204 | 47 | 11 | 1,739 |

## 10,000 platforms in three regions

Each seat has a platform's process and a node's, 333 seats to a host, with 80 ms between the regions. Every platform downloads both releases, of 32 MB. To fit a host's disk, a script then replaced each finished copy with a link.

| Code | Cold start | Rollout through the leader's death | Failed |
|---|---|---|---|
| `ac64f9eb`, with 2 cores for a replica and its tunnel | **Not up in 3 minutes.** 21 terms, and downloads' handshakes were refused among the sessions' | | |
| `cc8f144d`, with 4 | One term, and the release was on the two hosts that we looked at within 100 s. But 1,083 nodes could not listen: the drill had numbered ports across all hosts, into the range that they dial from | | |
| `57173fb4` | 135 s | Every seat was live again 272 s after the order | 0 of about 1,005,000, by the progress lines. **We gave the hosts back before the drill had judged the promises** |
| `16aae3b5` | 130 s, with two terms | The controller moved all 10,000 in 280 s, and the new leader knew them all. **The drill's row failed,** since it waits for all to be live at once, and up to 200 rested as slow | The fabric failed none of 1,032,379, and no promise broke. **One process of phones shed 12,793,** which fails the run |

In the last run one host lost 56% of its time, and had 156 of those resting seats. The warm p99 was 859 ms, beside the control's 868. The leader took 0.85 cores in the rollout, on a host that lost a quarter of its time.
The third run's hosts seemed to hang at their end. The drill's control had been greeting each host once for every platform, which took nine minutes.

[Starved replicas](starved-replicas.md) has the cure for the first. The replicas' cores doubled with it, so these runs do not show what it gains by itself.

## What we would do next

1. Start a tenth more hosts than a run needs, load them briefly, and give back the slowest. Starting 254 hosts cost 90 core-hours, and the two false starts 250 more.
2. Have the driven phones obey a gateway's credit and choose between two gateways, as a relay does.
3. Keep each gateway's open requests, credit, lag and resends in the run's record.
