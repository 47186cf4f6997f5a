# A later turn sends only what is new

## The problem

Most real questions are later turns, with 5,700 to 20,700 tokens of history. The phone uploaded all of it again, photos included, and the model read all of it again.
This entry has the chat's secret and the upload. [The model's cache](prompt-cache.md) has the rest.

## Who gets a chat's secret

| Option | Against it |
|---|---|
| One secret for each tie | The draw only guesses which chat a request belongs to, and anyone at a shared proxy can give a chat's name |
| Compare the messages alone | Tools and schemas are in the prompt too, so a stranger who knew the messages could probe them |
| Keep the last body, and compare bytes | The client would hold the words of up to 4,096 chats |
| **Keep the size and SHA-256 of the last prompt** | One more pass over the history: 4.7 ms at 7 MB |

A request becomes its chat's last before it is sent. If that waited for the answer, any number of guesses could branch from one prompt.

Tools are sealed before the messages, so the prompt is one stretch at the start of the body, whatever order the SDK wrote. The first try reordered the fields of `chat.Request`.
That also changed the bytes that model servers get, and four tests said so. Only the phone's encoding has the new order.

**A wrong guess:** that beginning with the last request is proof enough. A common opening is easy to guess, as [a later test showed](bugs/guessed-opening-gets-the-secret.md). [Who gets the secret](who-gets-the-secret.md) has what else it now takes.

## How the history stays at the node

[The formats' entry](formats-for-growth.md) has the design, and what building it changed. Three more choices:

- **The node says `part-missing` at once, but only once.** Its usual grace of a second would make a miss cost that second. If it went on refusing, the phone's next message, which travels ahead of the upload, would cost another trip.
- **A new key alone does not end a history.** Keys rotate hourly, so with five minutes between turns about 8% of turns would upload everything for nothing. The phone gives the history up when the node has refused its old key, or runs another release.
- **A prompt under 1 KiB is sent again.** That takes 1 ms of a cellular uplink, and a miss takes 80 or more.

### When the upload is refused

A lost history went by the rule for any part: four failures, and the body goes whole under another token. On the test bed that took 640 ms of refusals.

| Option | Verdict |
|---|---|
| Send the whole envelope again under the spent token | The gateway passes an envelope on only if it has just spent the token |
| A message that carries the part behind its resume | A second kind of unpaid upload, which a gateway would shed for the same reasons |
| Never give the upload up | The call then fails. Its token is lost all the same, and the app's retry takes a second one |
| **Try each second, and give up only in the call's last 10 s** | No refusal that the call can outlast costs a token |

At first a refusal of 18 s still cost one, and one of 2 s took 7. The node's `part-missing`, which only said that the phone was pausing, had counted as one more failure.

### On a link

The whole phone on the test bed, with a round trip of 60 ms, a new connection, no limit on bandwidth and an engine that answers at once. CPU takes no time there.

| History | Node keeps none | Hit | Miss |
|---|---|---|---|
| 3 KB | 60 ms, 8.9 KB sent | 60 ms, 5.8 KB | 160 ms, 12.5 KB |
| 80 KB | 139 ms, 90 KB | 60 ms, 5.8 KB | 216 ms, 93 KB |
| 7 MB | 2,109 ms, 7.3 MB | 60 ms, 5.8 KB | 2,155 ms, 7.3 MB |

A miss costs one trip, and up to two of the gateway's holds of 20 ms. So does a new release at the seat: 160 ms at 3 KB.
If the phone's view is under 5 s old, its message asks for none, and a new release then costs two trips: 220 ms. Asking always would add a view to each step of an agent's loop.

### CPU

`BenchmarkLaterTurn` in `phone/scenario`: milliseconds from the app's call to its first message. Each cell has three medians of 15 turns, taken alternately on a machine with a load of 65 or more on 32 cores.

| Build | 3 KB | 80 KB | 7 MB of photos | 7 MB of text |
|---|---|---|---|---|
| The node keeps no history | 0.9, 1.3, 0.9 | 3.5, 2.8, 2.5 | 36, 45, 39 | 56, 51, 55 |
| It does | 1.1, 1.1, 1.2 | 3.1, 2.5, 2.3 | 43, 40, 38 | 58, 50, 63 |
| And the draw hashes long turns less, and searches only their ends | 0.9, 1.2, 1.3 | 2.7, 3.3, 2.8 | 47, 47, 48 | 49, 47, 49 |
| And the encoding runs beside the draw's reading | 1.5, 1.2, 1.0 | 2.7, 3.3, 2.1 | 49, 36, 43 | 45, 37, 44 |

The third build does nothing for photos, so that cell shows the noise. From the first message to the engine, 7 MB took 82 to 95 ms with no history, and 7 to 12 ms with one.

**A wrong guess:** that sealing a history which is seldom sent would be the worst cost. For text it was recognising the chat. For photos a profile gave reading the body 2 ms, parsing 10.5, encoding 9, the draw 3.5, the prompt's hash 4.7 and sealing 7.

The floor is one pass of SHA-256, about 5 ms, so **the phone is eight times over it at 7 MB.** These were considered and not built:

| Option | Would save, by the profile | Against it |
|---|---|---|
| Hash the app's raw bytes, and clean the history only after a miss | About 25 ms | The draw, the numbering of names and calls, and the body itself would all become incremental, in a phone that is near its limit of lines |
| Remember cleaned photos | 13 ms | The client would hold them, and at a shared proxy the time would show that somebody had sent that photo |
| Derive a part's ID from its key | 7 ms | The envelope would no longer be bound to the ciphertext |

## The drill

`long-chats.json` at `small`, one run each, on eight shared cores of a busy machine. **Only the last passed every row.** `one_machine` was not run.

| Run | `turn_first_p99_ms`, at most 35 | Rollout's slices, at most 300 | Later turns' redraws | The generator's lateness, p99 |
|---|---|---|---|---|
| Before rollouts overlapped | 2,083 | Up to 17,596 | 104 | 476 ms |
| With overlap | 252 | 375, 440, 1,712, 274, 141, 3,975 | 0 | 2,781 ms |
| The same with `--probes 0.2`, on a quieter machine | 21 | 103, 128, 176, **497**, 137, 84 | 0 | 1.9 ms |
| Real phones alone, on cores that were mostly free | 22 | Up to 162 | 0 | Not noted |

In the third run's failing slice the control, which has no fabric in it, had a p99 of 442 ms, and the five slowest turns fell within two seconds and met no change of node.
All four runs had a `prefill_ratio` of 1.0, no error, no interrupted answer and no broken promise. With overlap, first turns paid 13, 10 and 15 redraws.

An independent test found that [a guessed opening got the chat's secret](bugs/guessed-opening-gets-the-secret.md).

The workload's gaps are at most a minute. People's median is five, and a turn whose view is over two minutes old takes a trip more unless the app has called `Prepare`.

**At `one_machine`,** with `--probes 0.2`, we played only the first 20 s, with no rollout, on a quiet machine of 32 cores. Our own time limit ended all six runs before their reports, so no row has a verdict, and the load had reached only 1,000 answers a second.
No question had failed. The last progress line's added wait, over all questions and links, had a p99 of 257, 257 and 256 ms, against 258, 257 and 257 on `a1683c86`.

**The whole workload then ran at that scale,** on `2ad021b5`, and failed. Its 700 chats a second become 2,450 answers a second, which kept the 32 cores 62% busy while the host took another 7%.
Later turns had a p99 of 286 ms where 35 is allowed, and the one-trip control alone had 19. The rollout's row passed with 221 ms, and so did `prefill_ratio`, with 1.03.
Nine of 797,590 questions failed and two later turns paid a redraw, which showed [a real fault of handing over](bugs/part-goes-to-the-next-node.md). No promise broke.
