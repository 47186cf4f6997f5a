# A zone cut, and twice the peak: the runs on many hosts

## The questions

These were written down before any machine was borrowed. One machine carries a twelfth of the peak, has no tunnel in front of its sockets, and cannot show a herd across 42 gateways.

1. **With the leader's zone cut off at 60,000 questions a second on 2,000 nodes,** is no live seat evicted, are 48,000 a second answered, and are errors and waits back within 10 s of the cut's end? `zone-fifth` asks it first, with each gateway as loaded.
2. **Do gateways, ledger and 10,000 nodes carry 120,000 questions a second with 650,000 open streams,** for two minutes, with under 1 in 100,000 unanswered? `slack-tenth` asks it first, with each gateway and each process of phones as loaded.
3. **When two of a shard's three replicas lose power under that load, is any token accepted twice?**
4. **Do 10,000 platform processes in three regions** come up from cold, and finish a rollout in 300 s through the leader's death?

[What the runs showed](sittings-results.md) has its own entry.

| Run | Hosts; cores | Real | Driven |
|---|---|---|---|
| `zone-fifth` | 44; 216 | Every role. Nodes are thin | 99% of phones are light |
| `zone-full` | 164; 874: the layout that [collapsed](full-scale.md#the-collapse), with larger issuers | Every role, with a process for each node | The same |
| `slack-tenth` | 43; 202 | Gateways, ledger, issuers, log, witnesses, and thin nodes. Three relays serve real clients and replays | Light phones put their sealed requests on relays' links |
| `slack-full` | 248; 1,558 | The same | The same |
| `platforms-full` | 47; 318 | Every role, with two processes for each seat | 97% of phones are light |

Every answer is checked byte for byte, and every promise by the history. These runs say nothing of relays at 120,000 a second, nor of waits but beside their control.

## The commands

    make build
    scripts/sitting hosts zone-fifth                      # the groups of hosts to start, in this order
    DATA_DIR=... scripts/sitting plan zone-fifth run HOST...  # every host's name, in that order

Copy the checkout, `bin` and `run` to every host. `DATA_DIR` is the folder whose unsynced writes a power cut loses. On all hosts at once, in the background, with `ulimit -n` at its hard limit:

    scripts/sitting play run THIS_HOST out

On the first host, this returns about 70 s before a zone's cut, and 170 s before the power's:

    scripts/sitting when run

It prints the time, the length and the hosts. For `partition`, cut those hosts off from all others then, and heal the cut 40 s later. For `power_loss`, cut their power within a second of that time, and give them the same `play` command 2 s later.
Once `play` has ended on every host, gather the `out` folders:

    scripts/sitting judge run out...

A zone's run takes about five minutes, and the other seven. `RATE` lowers the load, for a limit. To play `0ae1132c`, apply `experiments/pacing/thin-nodes-for-0ae1132c.patch` to it, and name its programs' folder in `BIN`.

For `platforms-full`, put 80 ms between the zones, and give each seat's host 25 GB of disk for the releases.

## Thin nodes, and drivers

A thin node is `node.Run` inside its platform's process, through the hook that the fleet's simulation uses. So it is attested, listed and rolled out as any other. Our first pipe between the two had no room, and 6 of 2,000 waited for each other for ever.

We meant to write a driver of sealed questions. It would have needed its own tokens, moves, resumes and records, and would have proved less. So the light phone got a transport that ends on a relay's link, and kept all else.

`slack-rehearsal`, in 16 network namespaces on four cores, ran once: 300 questions a second on 1,000 nodes, with 1,734 open streams. None of 57,043 questions failed, 375 accepted tokens were replayed, and none was accepted again. Its power cut is a kill, which loses no page cache.

## The zone cut, on one machine

`zone-rehearsal` has 2,000 thin nodes and three gateways in 15 namespaces. From 5 s before the cut, a token bucket with 3 s of queue passes each gateway 125% of the packets that it had. Two gateways can so carry at most 83% of the load.

We wanted 1,430 questions a second at each gateway, and four cores carry 80. **That makes the test harsher than the fleet:** what a gateway spends on its 2,000 links is the same, and its way is an eighteenth as wide.
At 450 a second in all, the cores were full and the generator shed load, so one run of each version showed nothing. In a first one our bucket dropped every packet. `RATE=4290` is the full load, and needs over 24 cores.

| One run each, at 240 a second | Answered in the cut | 30 to 40 s after it |
|---|---|---|
| `0ae1132c` | 3% | **No answers at all** |
| With resting links and bounded dials | 43% | Not seen. 20 s after it, half the load, and waits of 8 s |
| A roll call goes as fast as its pongs return | 67%, but it tipped over before the cut, as soon as the bucket was in place | Not seen. 20 s after it, the generator shed load |
| Links to nodes resend after 200 ms, not 25. From here on, with the new admission | 56% | All the load, with a median wait of 2 s |
| A gateway reports its queue as load | 61% | All the load, with a median of 0.27 s |
| Only silent probes bring a call of every link | 58% | All the load, with a median of 0.1 to 0.6 s |
| `shed-own-queue.patch`: the gateway also refuses questions itself, from a queue of 120 ms | 55% | All the load, with a median of 0.03 to 0.1 s |

We counted the packets that reached a gateway. In the second run two thirds were pongs and bare acknowledgements.

- **A roll call made its own queue.** 2,000 pings at once are 0.6 s of this way. When the queue had drained, the next late probe began another.
- **Quiet links multiplied it.** A link's kernel had last seen a round trip of a millisecond, so it sent each packet again after 25, 50, 100, 200 and 400 ms, from both ends. Any queue of 25 ms so doubled the TCP packets.
  The price of 200 ms is paid when a node's first output is lost. With 5% loss between zones, the p99 of the first word was 0.25 s in one run on 12 nodes, where `3c689641` had had 0.21.
- **Nothing told the relays.** A queue in front of the sockets leaves the processors idle, and a lag may be distance. But distance spares the ledger replica in the gateway's own zone, and a queue does not.
- **Late probes still brought a call of every link each second,** which was 30% of the packets after the cut. Now only silent ones do.

**The test collapses `0ae1132c`, and we do not pass it either.** The fleet no longer collapses: it answers over half of the load, refuses nearly all the rest as `busy`, and recovers by itself.
But 80% are needed. In the last three runs 1, 7 and 2 live seats were taken out, and failures ended 25 s after the cut's end, where 10 are allowed. Only the last run reached its verdict, in which no promise broke.
The others ended in a search for plaintext that went through a process of thin nodes once for each node.

[A second look](open-answers-window.md) traced the queue and the zone's return, and has the present figures. Run `zone-fifth` before `zone-full`.
