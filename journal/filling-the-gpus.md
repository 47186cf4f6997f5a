# Filling the GPUs

**The problem.** GPUs cost a thousand times the fabric. A first simulation found that a fleet could use only 28% of them at a p99 wait of 250 ms, or 25% with 2% of its seats slow.
The blind draw was not the cause. Turns waited inside the seat, behind other prompts' reading. The node counted only open answers, and kept a chat on a GPU that had long forgotten it.
The targets were 80% at 250 ms and 95% at 1 s.

**No GPU was run.** Every figure here is simulated, but for the order of reading, which ran on vLLM 0.36 on a CPU.

## What vLLM lets a node see and do

The first simulation read the shortest prompt first, and knew each GPU's cache and backlog exactly. vLLM offers neither, so we read its scheduler and wrote `drill/capacity` from that.

| To learn or do | Option | Verdict |
|---|---|---|
| The backlog | No gauge counts tokens | The node sums the prompts that have had no event. It takes four bytes for a token, and corrects that by the chat's last count |
| Memory in use | Add up the node's own counts | Wrong for sliding windows, recurrent states and photos |
| | **`vllm:kv_cache_usage_perc`** | `/metrics` takes about 10 ms and ignores `name[]`, so the node asks every 2 s, and only a server that has turns |
| Whether a chat is cached | vLLM's KV events | They carry the prompts' tokens and salts |
| | Learn the cache's life from other chats' hits | Any phone could skew it with edited histories, and one chat's route would depend on another's hits |
| | **Count the tokens written since, against the memory that was free** | It uses only sums, and vLLM drops idle chats in that order |
| Short prompts first | `--scheduling-policy priority` | It orders only prompts that have not begun, and preempts long ones first. Alone, it left a short prompt 6.2 s behind three long ones |
| | Send a long prompt in pieces, each for one token | Those are further inferences |
| | **`--long-prefill-token-threshold`, and one long prompt at a time** | A long prompt takes its chunk of each step, and short ones get the rest. vLLM serves begun prompts first, so none starves |

## The simulation

It keeps the first one's engine, lengths and measure of waits: 1.7 million tokens of cache and 256 answers a GPU, and steps of 6 ms, plus 0.016 µs for each token of context and 40 µs for each that is read.
Full use is 4,100 tokens a second. Our best design reached 4,116, and one balancer over 96 GPUs 4,075. These parts are new:

- Each seat runs the node's balancer, whose estimate of a chat's tokens is off by up to 30%. The GPU has a real queue of idle chats, and preempts when it is full.
- People's gaps are played at their full length, with a median of 308 s. The first simulation cut them to 30 s, and aged the cache by a factor that no node could see.
- Each of 1,000 devices pays from its own budget, which only new chats earn. That is a 160th of a move a turn, where the first simulation pooled a 32nd.
- One seat of 50 falls to half its speed at the start, with all its chats. The real planner rests it, and at times calls it back, since it looks sound when it is nearly empty.
- A step may have 8,192 tokens, which is vLLM's default on an H200. The first simulation had 2,048, and those figures are below too.

With the former balancer and no probes it gives 30% at 250 ms, where the first gave 34%. At 1 s it is kinder: 95% against 90%, with all seats sound.

**The next three sections flatter every wait.** Their GPU let a prompt join the very next step. vLLM by default plans each step while the one before runs, so a prompt misses one more.
The simulation now does that too. These are p99 waits in ms on the default fleet, with fresh seeds:

| Design | Seed | At 82% use | At 97% |
|---|---|---|---|
| Joining the next step | 777 | 166 | 271 |
| **Planning a step ahead** | 777 | **223** | **340** |
| | 31337 | 223 | 347 |
| The same with no resting | 777 | 296 | 386 |
| With steps of 2,048 tokens | 777 | 303 | |

So 250 ms at 82% needs resting, and with that chunk of 1,536 it needed [larger steps](#small-steps). No wait here has the fabric's own time, or vLLM's for a template, tokens or a grammar, though half of the chats are loops of tools.

## Small steps

A step of 2,048 tokens missed the target by 50 ms. With a chunk of 1,536 and about 60 open answers, 450 tokens were left for all short prompts, so one of 1,400 took four steps of 80 ms.

**A wrong guess:** that the balancer was at fault, since it counts a step and a half for any short prompt behind a long one. On six sound seats at 82%, counting the true number of steps gave 278 ms for 289, and moving cached chats more readily gave 274, with fewer hits and a worse wait at 97%. Neither ships.
The chunk decides it. These are p99 waits in ms on the default fleet, with seed 777:

| Step | Chunk | At 80% use | At 82% | At 97% |
|---|---|---|---|---|
| 2,048 | 1,536, as it was | 296 | 303 | 424 |
| | **1,280** | **246** | 250 | 419 |
| | The same with seed 31337 | 246 | 251 | 429 |
| | 1,216 | 241 | 248 | 445 |
| 4,096 | **1,536** | **220** | 223 | 338 |
| | 1,280 | 223 | 231 | 414 |
| 8,192 | 2,048, as it was for a release that named its step | 264 | 266 | 312 |
| | **1,280**, where the release names none | **222** | 229 | 415 |

So the chunk is now five eighths of a step, and at most 1,536. That largest chunk had missed the target too, unseen. The platform cannot know vLLM's default step, so a large GPU pays 75 ms at 97% unless its release names one.
The margin with small steps is 4 ms, and the cause is vLLM's: a prompt misses the running step and the planned one, and then takes its own.

## What each part gains

These are p99 waits in ms, on six sound seats of eight GPUs, with seed 1.

| Design | At 82% use | At 95% | At 99% |
|---|---|---|---|
| The former balancer, without its probes | 696 | 883 | |
| + a chunk of 1,536 tokens, alone | 487 | 710 | |
| + the new choice of server, alone | 284 | 315 | 335 |
| Both, but with no gauge, so that every chat seems cached | 449 | 665 | 802 |
| Both, with long prompts sent at once | 148 | 197 | 242 |
| **Both, with one long prompt at a time** | **149** | **205** | **267** |
| A chunk of 1,024 | 220 | 358 | 457 |
| A chunk of 2,048 | 176 | 196 | 210 |
| Steps of 2,048 tokens, with a chunk of 1,536 | 232 | 305 | 347 |
| The same, with long prompts sent at once | 245 | 309 | 354 |
| Seats of four GPUs | 166 | 287 | |
| Of two | 296 | 537 | |
| Of one | 641 | | |

- **Knowing that a chat is gone gains most.** Over half of all turns have no cache, and can then go to whichever GPU is not reading. So the platform now undoes `--disable-log-stats`.
- **Holding long prompts gains nothing under random arrivals,** and costs a seat of one GPU a quarter more wait (641 against 512 ms). We kept it for bursts, since five long prompts would fill each step, and two on a small GPU.
- **A smaller chunk is worse,** which we had not expected. Each step also pays for all open answers, so a long prompt crawls.
- Counting a moved chat's reading twice kept 42% of turns cached for 38%, and gave 205 ms for 218.
- The weight of a server's load did not matter between 2,000 and 20,000 tokens. A steep penalty above 90% of memory did nothing, or harm near 100% use, and was dropped.

## With slow seats

One seat of 50 is slow. Use counts its GPUs too. The rules were tuned on seed 1 alone, and mostly on sound seats.

| Design | Seed | Use | p99, ms | Use | p99, ms | Longest wait of a prompt over 20,000 tokens, s |
|---|---|---|---|---|---|---|
| **As built** | 1 | 81.4% | 166 | 96.5% | 270 | 2.1 |
| | 101 | 81.8% | 167 | 96.7% | 277 | 2.5 |
| | 202 | 81.6% | 166 | 96.7% | 274 | 2.6 |
| | 303 | 81.7% | 167 | 96.7% | 274 | 4.4 |
| | 404 | 81.4% | 166 | 96.7% | 275 | 4.4 |
| No early refusals | 1 | 81.4% | 166 | 96.5% | 270 | 2.1 |
| No resting | 1 | 81.4% | 239 | 96.6% | 307 | 3.7 |
| Neither | 1 | 81.4% | 789 | 96.5% | 434 | 73 |
| Steps of 2,048 tokens | 505 | 81.6% | 252 | 96.6% | 361 | 3.5 |
| | 505 | 80.1% | 246 | | | 2.3 |

Either resting or early refusals met both targets there. As built, at most 0.02% of turns move, and no question ends as busy. The last half hour of each run is measured, so the minute before a seat first rests is not.
**High use slows answers:** from 133 tokens a second at 27% to 53 at 82% and 27 at 97%.

## Overload

Memory fills before the slots do, and then every turn waits inside vLLM while the cache is lost. Gateways cannot tell an open chat from a new one that has no redraw left, since both are patient. The node can.

| Offered, of the most that fits | Refusals | Use | Median wait | p99 | Turns that end as busy: new chats | Open chats |
|---|---|---|---|---|---|---|
| About 100% | Only when the slots are full | 100% | 67 ms | 5.9 s | 0 | 0 |
| | **From 85% of memory if the phone can pay, and from 90% in any case** | 100% | 71 ms | 557 ms | 0.36% | 0 |
| 118% | Only when the slots are full | 90% | 34 s | | 2.8% | 5.9% |
| | **As above** | 96% | 108 ms | | 7.0% | 0 |

Limits of 75% and 80% spent phones' budgets at 98% use, and lost questions there, for no shorter wait.
The node knows a chat by its cache's secret, which changes when the history is edited or the app restarts. Such a turn counts as new. We learned that from a test in which an open chat was refused.

The first row's gain holds only just under the limit. At 2.8 turns a second, with seed 777, the p99 is 3.4 s and 0.6% of turns end as busy.

## One user against a seat

Refusals first followed the balancer's estimate of memory, which is the gauge plus every prompt with no answer yet. One user could so close a seat to all new chats, and make their phones pay redraws:

| How | Now |
|---|---|
| Prompts that were only held, or were mostly bytes that the template drops, counted in full. One that was being read counted twice | Only the gauge decides a refusal. In overload 6.1% of turns end as busy, for 6.4%, and still no open chat's |
| A gauge that came just after the last turn had left stayed until a known chat came back, since no idle server is polled | An idle server takes no word |
| One or two long chats fill a small GPU | Over a quarter of the slots must be taken too |
| A long prompt held the others while vLLM compiled its grammar, for up to 10 s | A prompt with a grammar neither waits nor holds |

A user who pays for that many long chats at once still fills a seat, since a node cannot tell them from many users'. A long prompt whose answer has no text still holds the next for 10 s.

## On the real vLLM

With a cache of 1,408 tokens and ten long answers, the node was not crowded at a gauge of 80%, refused new chats and no open one within 2 s of 100%, and took them again a second after the answers were cancelled. That was one run by hand.

`make e2e-vllm` sends three prompts of about 1,000 tokens through the node, and then a short one. Steps have 256 tokens, and the platform's chunk was then 192.
On three busy cores the short one was answered after 2.5 s, and the long ones after 5.4, 9.1 and 13.1 s.
An earlier trial straight to vLLM, with prompts of 2,000 tokens, gave the short one 16.8 s in the order of arrival and 13.0 s with a chunk alone, against 5.7 and 11.4 s for the first long one.

The chunk must break no release. vLLM does not start if it is longer than the context. With some models it must read a photo in one step, and one that is larger than the chunk would wait for ever.
So the platform reads the model's `config.json`, and gives those no chunk. We found both in vLLM's source. A chunk equal to the context ran, and no model with such photos has.

## Sizing a pool

These figures are **simulated**, with the node's real balancer and the controller's real resting, by `go run -C drill ./cmd/blindlot-capacity`. The GPU's speeds are assumptions, for a model of 8 billion weights on an H200.
Four turns in five are later ones, and half of the chats are loops of tools. Answers have 1,570 tokens on average, with their reasoning. The pool has 50 seats of eight GPUs, and one seat runs at half its speed.
A wait is the time to the first token, less 50 µs for each token that the chat's last GPU lacked. *Use* is output, as a share of the most that a GPU can write.

| Questions a second, for each GPU | Use | p99 wait | An answer's tokens a second | Turns that hit the cache | GPUs for 60,000 a second |
|---|---|---|---|---|---|
| 2.15 | 82% | 230 ms | 52 | 47% | 27,900 |
| 2.6 | 97% | 415 ms | 27 | 40% | 23,100 |

Choose the row by the speed that answers need, and add half again to lose one zone of three. No long prompt waited over 3.5 s. The waits leave out the fabric's own time, and vLLM's for a template or grammar.

Smaller seats wait longer. At 82% use, with all seats sound and that larger chunk, the p99 is 220 ms with eight GPUs a seat, 230 with four, 360 with two and 650 with one.
The table has steps of 8,192 tokens. With 2,048, which is vLLM's default on an A100 or a smaller GPU, the waits are 250 and 425 ms. A release that gives `--max-num-batched-tokens` of 4,096 or more gets a larger chunk, and 225 and 340 ms.

**Memory decides how many turns hit the cache.** A busy GPU writes over its free memory within a minute or two, which catches a loop of tools and not a person who answers after five minutes.
Measure `cached_tokens` on your own traffic. A model with a smaller state, or an 8-bit cache, keeps more chats.

Where servers have few slots, as llama.cpp's do, the slots set the limit. This is the highest use of them at which 99% of turns get one within 250 ms, by `go test ./internal/node/model/balance -run '^$' -bench SeatUse -benchtime 1x`.
Answers take 4 s on average there, and a moved chat stops its new server for 240 ms.

| Slots a server | A seat of 1 server | A seat of 8 |
|---|---|---|
| 8 | 39% | 69% |
| 22 | 61% | 76% |
| 64 | 77% | 85% |
