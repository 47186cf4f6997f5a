# The last timings, and every target beside its figure

A target is **met** only if every run of its newest series met it. A source of "here" is [a run below](#the-runs). Other sources are earlier commits of this version, and were not repeated. "Old" is `3c689641`, which is v0.6.

## A real model's answer, and the GPUs

| Target | Newest figure | Verdict | Source | What limits it |
|---|---|---|---|---|
| CPU of node, gateway and relay for 800 tokens: 0.3 of old | 0.25. With 20 tools 0.39, and on four busy cores 0.40 | Met on a quiet guest without tools | [answers-by-the-tick](answers-by-the-tick.md), [earlier-figures](earlier-figures.md#a-models-answer) | The tools' grammar |
| The node's alone: 0.2, and then toward 0.06 | 0.14. With tools 0.31, and on four busy cores 0.29 | Likewise. 0.06 missed | The same | It is 1.6 times its floor, half of which is the kernel's handing over of events |
| Bytes a token for words, a call and a long answer: 100, 130 and 100. Then 60 | 91, 94 and 93, the last in one run | Met. 60 missed | The same | The least chunk that hides an app's version makes 71 |
| First token over the bare server's, new chat: 15 ms | 8.8; 7.6; 6.9 | Met | The same | |
| With tools: 15 ms | 18.0; 13.7; 18.1 | Missed in two of three | The same | Schemas are checked and their grammar written before the request |
| A later turn of 160 KB: 25 ms | 14.0; 10.3; 11.3 | Met | The same | |
| No further inference, and a dropped message is still caught | 0 | Met | [one-inference](one-inference.md) | |
| 2,000 streams and a pause of 4 s: none breaks | 0 in three runs. Old: 111; 12; 120 | Met | [earlier-figures](earlier-figures.md#a-models-answer) | |
| The phone's CPU: half | Go 0.83, the proxy 0.62, Python 0.63, npm 0.77 | Missed | The same | Waking at each tick |
| The same figures for llama.cpp at 50 tokens a second | **Not measured** | | [answers-by-the-tick](answers-by-the-tick.md) | The model wrote 5 a second, also on a quiet guest. At that pace nothing is gained |
| llama.cpp's later turns, every slot busy: 1.1 times the bare server's | The mean is level. The slowest of four takes 1.3 times, or 2 with no spare slot. Single runs | Met on average only | [one-inference](one-inference.md#llamacpp) | A burst's prompts reach the server one after another |
| GPUs 80% used at a p99 of 250 ms | 82% at 223 ms. With small steps, 80% at 246 | Met in simulation | [filling-the-gpus](filling-the-gpus.md) | vLLM plans a step ahead |
| 95% at 1 s | 97% at 340 to 430 ms | Met in simulation | The same | |
| The order of reading, on a real vLLM | Ran on vLLM 0.36 on a CPU | Met | The same | |
| The sandbox on a GPU | **Not run** | | [gpu-sandbox](gpu-sandbox.md) | |

## Up to capacity, and beyond

| Target | Newest figure | Verdict | Source | What limits it |
|---|---|---|---|---|
| Goodput at twice the capacity: 0.9 | 0.82; 0.91; 0.89 | Missed in two of three | Here | A short wait leaves cores idle, and refusals cost CPU: [under-the-knee](under-the-knee.md) |
| At three times: 0.8 | 0.81; 0.76; 0.67 | Missed in two of three | Here | The same. The third run lost 4% to its host |
| The most answered must not fall | **Not measured** on that workload, since the old drill cannot give the fabric its own cores. At 5,000 a second both answer nearly all | | Here | |
| p99 of answers there: 150 ms | Twice: 103; 1,407; 834. Three times: 97; 102; 864 | Missed in two of three | Here | Suspected: relays that share cores give up their short aim in turn |
| Of chunks: 100 ms | 203; 319; 295, and 198; 199; 327 | Missed | Here | Pairs delay a chunk by a pace of 150 ms |
| Of refusals: 1 s | 60; 396; 366, and 55; 54; 616 | Met | Here | |
| 20 cores answer 4,000 a second with a p99 under 50 ms | 4,500 a second at 40; 35; 30 ms | Met | Here | No higher rate was played |
| Warm p99 of `peak:5000:200:30`: 1 s, and then 150 ms | 114; 84; 223. Old: 12,800; 7,918; 3,871 | 1 s met. 150 missed in one of three | Here | The machine is full, and that run lost 7% |
| Of `mobile:4000:200:30` | 131; 136; 171. Old: 5,173; 4,272; 2,011 | The same | Here | The machine is full |
| p99 while devices refetch in a rollout, at 3,000 a second: 150 ms | 46; 28; 26. Old: 122; 31; 28 | Met on a cut, as old does | Here | No refetch was refused, so this does not show that they give way first |
| A warm photo: 135 ms | 133; 134; 134. Old: 212; 209; 208 | Met, by 1 ms | Here | The link, and padding: [slowest-questions](slowest-questions.md#long-turns-and-photos) |
| CPU on `peak:2400:80:25`: 0.85 of old | 0.92 and 0.96 of old's two sound runs | Missed | Here | [A flat profile](a-seventh-less-cpu.md#where-it-goes-now) |
| Nine issuers cost what three do | About a tenth more, in one run | Missed | [keepers](keepers.md#what-it-gains) | Mostly each issuer's idle work |
| Answers flow 2 s after a firewall drops all connections | At most 1.65 s in 268 simulated runs | Met | [workloads-again](workloads-again.md) | |
| And no answer breaks in a pause of 6 s | None in three runs of `mobile.json`, whose links pause for 1 to 6 s, and its relays and gateways for 8 to 12 | Met | Here | |
| `make waits` passes three times running | Both workloads passed three of three | Met on a quiet guest | Here | `mobile` failed twice on a busy one |
| So does every workload of overload, surges and lost zones | `knee` and `empty-wallets` fail, and `busy-devices` at times. Most others ran once | Missed | [workloads-again](workloads-again.md) | |

## Scale

| Target | Newest figure | Verdict | Source | What limits it |
|---|---|---|---|---|
| No needless term in 15 minutes and ten changes of leader | No running leader was replaced. One election took two terms | Met in one run | [starved-replicas](starved-replicas.md#the-long-run) | |
| The leader: 0.25 cores and 300 MB | 0.25 (0.20 to 0.31) and 285 MB | At the aim, in one run | The same | The number of messages |
| A new leader knows 99% in 2 s, and no platform reconnects | All, after 0.8 to 1.9 s. 100 to 220 connections, of 10,000, until the next restart | The time met, in one run | The same | |
| A rollout of 10,000 through the leader's death: 300 s | 247 s | Met in one run | [earlier-figures](earlier-figures.md#tokens-ledger-log-and-controller) | |
| A gateway of 10,000 nodes: 0.05 cores idle, 500 µs an answer, 0.2 in a cut | 0.049; 426, 413 and 456; 0.200 | At the aim. Idle and cut are one run | [idle-links](idle-links.md) | Pings, and dials that hang. Our repeat failed |
| With 2% of seats slow: 1.2 times the p99, and no redraw | 0.96 times, and none | Met in one run | [The manual](../docs/performance.md#a-lost-zone-and-slow-seats) | On four busy cores it failed its row before the fault, twice |
| A zone cut on one machine collapses `0ae1132c`, and we pass | That commit answers 3%. We answer 59%, and need 80 | The test exists. Missed | [open-answers-window](open-answers-window.md) | Refusals, resumes and probes use up the spare packets |
| A zone cut at 60,000 a second: 48,000 answered, no live seat evicted, back in 10 s | 43,402; 151 evicted or rested; 25 s | Missed | [sittings-results](sittings-results.md) | The gateways' hosts. The mend has run only at 18,000 |
| 120,000 a second, 650,000 streams, under 1 in 100,000 unanswered | 107,308; 1,274,000; 9.7% | Missed | The same | The hosts' tunnels, and driven phones that keep to one gateway |
| 10,000 real platforms in three regions | Cold start 130 s; rollout 280 s; the fabric failed no question | Ran, but the drill's verdict was a failure | The same | The generator shed 1.2%, and up to 200 seats rested |
| A ledger quorum loses power, and accepted tokens are replayed | None of 260,093 accepted again, in three runs | Met | The same | |

## The runs

Each series had a fresh guest of 32 EPYC cores with nothing else on it, but its host had other tenants. The first guest had no IFMA, and the others' issuers cost the same. Versions took turns, the older first. No run with a history's check broke a promise. Times are in ms.

### Chats through a model, at `d61206fd`

`cut.py bin/blindlot-drill model 8 55 --probes 0.5`, and `--programs` for old. No question failed in a run that reported. "Wait" is the seconds for which the guest's cores waited for the host's.

| Series | Version | Wait | Median | Warm, local | Later turn, cellular | Chunk | Control | CPU |
|---|---|---|---|---|---|---|---|---|
| 1 | Old | 124 | 80 | 1,200 | 1,120 | 508 | 41 | 64.4 |
| 1 | New | 309 | 20 | 66 | 78 | 214 | 21 | 19.1 |
| 1 | Old | 1,369 | 195 | 510 | 555 | 427 | 96 | 71.7 |
| 1 | New | 321 | 18 | 32 | 50 | 200 | 11 | 18.6 |
| 1 | Old | 98 | 79 | 107 | 124 | 181 | 11 | 64.2 |
| 1 | New | 11 | 12 | 19 | 43 | 187 | 5.3 | 15.1 |
| 2 | Old | 8 | 79 | 94 | 122 | 170 | 4.2 | 65.0 |
| 2 | New | 0.6 | 11 | 14 | 42 | 187 | 3.3 | 14.2 |
| 2 | Old | 4 | 79 | 94 | 127 | 170 | 4.0 | 62.5 |
| 2 | New | 0.8 | 12 | 16 | 41 | 186 | 3.6 | 14.9 |

We ran the second series because the first one's host was contended. Its third pair gave no report: both versions passed the 135 s that we allowed a run. The others took 82 to 156 s, and we did not trace that spread.
The medians of all five are 19, 43 and 15.1 for new, and 107, 127 and 64.4 for old. `2f2ba9f0`, which changes what a gateway says after the ledger has lost a key, came later and was not timed.

Before the last fixes, on a quiet host, new had 15, 41 and 14.4 ms of CPU, and old 93, 124 and 65.0.

### Cores of its own, at `42fad32b`

`waits.py own-cores` and `knee`, in turn. They came before `be37b4f4`, `f4df6b21` and `844e62fd`, which change late refusals, pairs after one pause, and the survey of lag. Old was not played.

| 20 cores: warm p99 at | 2,000 | 2,500 | 3,000 | 3,500 | 4,000 | 4,500 | Stolen, % |
|---|---|---|---|---|---|---|---|
| 1 | 17.0 | 16.6 | 19.8 | 22.4 | 25.3 | 39.7 | 0.2 |
| 2 | 15.1 | 15.7 | 20.3 | 23.5 | 25.1 | 35.3 | 0.1 |
| 3 | 14.8 | 16.0 | 18.3 | 22.7 | 24.7 | 30.3 | 0.1 |

Each step lasts 12 s, with no bursts, and a twentieth of the phones are real. No question failed.

| Knee | Answered | `busy` | Broken | Warm p99 of each 10 s, from 60 s | Stolen, % |
|---|---|---|---|---|---|
| 1 | 236,269 | 166,722 | 12 | 8,806; 10,700; 944; 103; 98; 97 | 0.0 |
| 2 | 238,669 | 164,261 | 97, and 2 more met their deadlines unanswered | 10,650; 12,080; 4,981; 1,407; 4,014; 102 | 0.1 |
| 3 | 231,958 | 171,004 | 26 | 8,995; 10,640; 6,869; 834; 727; 864 | 4.2 |

All three fail, and are worse than [the series before](under-the-knee.md#the-result), which broke 9, 4 and 27.
**Why answers break.** A report keeps 12 failures, and in each run those ended alike. We read one of each. It was asked at 65 to 70 s, while relays still booked places, and reached its seat 12.3 to 13.0 s later. The workload's slack is 12 s, so the deadline cut its answer. That confirms the earlier guess.

### One machine, at `6870a36e`

| Cut | Version | µs an answer | Warm p99 | Chunks' p99 | Failed | Stolen, % |
|---|---|---|---|---|---|---|
| `peak:2400:80:25` | New | 3,576; 3,477; 3,691 | 18; 17; 23 | 24; 24; 30 | 0 | 0.4; 0.1; 3.8 |
| | Old | 5,751; 3,866; 3,708 | 5,132; 20; 19 | 405; 24; 24 | 20,353, nearly all shed by the generator; 0; 0 | 52.7; 0.8; 0.2 |
| `peak:5000:200:30` | New | 3,503; 3,459; 3,530 | 114; 84; 223 | 215; 201; 251 | 0 | 1.3; 1.2; 7.2 |
| | Old | 3,616; 3,507; 3,535 | 12,800; 7,918; 3,871 | 316; 221; 173 | 17; 0; 0 | 0.2; 1.0; 0.8 |
| `mobile:4000:200:30` | New | 4,175; 4,150; 4,191 | 131; 136; 171 | 49; 50; 192 | 0 | 0.2; 0.2; 0.5 |
| | Old | 4,251; 4,234; 4,210 | 5,173; 4,272; 2,011 | 218; 151; 142 | 4; 1; 0 | 1.5; 1.1; 0.2 |

On a full machine the CPU is level with old's, and a chunk's median at 5,000 was 177, 37 and 181 ms against 44, 43 and 39. That looks like pairs.

| `waits.py` | New | Old |
|---|---|---|
| `refetches`: p99 of all questions before, and during | 25; 24; 25, and 46; 28; 26 | 29; 27; 25, and 122; 31; 28 |
| Of refetches | 53; 36; 32 | 115; 61; 51, and 47 refused in the first |
| Stolen, % | 6.3; 0.6; 0.2 | 4.0; 0.1; 0.2 |
| `photos`: p99 of the warm ones among 461 | 132.5; 134.1; 134.1 | 211.5; 208.8; 207.7 |

The drill fails all six runs of `refetches`, since the cut ends before the rollout of 200 nodes does. No question failed. Photos were played while it waited for that end.

### `make waits`, at `9e19b4cd`

The two workloads ran side by side on eight cores each. All six runs passed, with no failed question.

| Row | Each run |
|---|---|
| `mobile`: warm; any; a warm photo | 80.3, 80.1, 80.7; 143.1, 142.7, 142.8; 168, 166, 167 |
| Its worst 20 s of faults; its worst minute, whose stretch goal of 200 is missed | 496, 497, 494; 298, 313, 353 |
| `chats`: a later turn; its worst 20 s of faults | 18.7, 18.7, 18.4; 271, 278, 283 |

`experiments/pacing` ran beside them on the other cores. It panicked at its cut all three times, since the guest had no `iptables`, and we kept only the end of its output. So it gave no figure.

### Beside [the baseline](baseline.md), at `9e19b4cd`

20 s of `peak.json` at 500 questions a second on 200 nodes, with no faults and real phones. Each commit ran its own drill, so that entry's caveats hold. No question failed.

| Commit | µs an answer | Warm p99 | Wait for the host, s |
|---|---|---|---|
| `50f4504` | 36,391; 36,119; 37,059 | 70; 26; 66 | 118; 13; 82 |
| New | 6,222; 5,923; 6,261 | 15; 14; 19 | Under 18 |

The medians' ratio is **0.17**.

### Beside [the peers](peers.md), at `2fe9e3d4`

The quiet guest could not have the peers' sources. So these ran on three cores of a guest with a load of 200 to 330, and other tests ran on the same cores.

| System; rate | µs an answer | Answered in 15 s |
|---|---|---|
| Ours; 300 | 1,687; 1,921; 1,670 | 4,396 each |
| OpenPCC; 300 | 3,385; 2,901; 3,719 | 4,957; 3,762; 3,005 |
| Ours; 600 | 2,482; 2,702; 1,268 | **3,296; 3,157;** 9,007 |
| Its relay, gateway and ledger | 1,199; 1,308; 615 | |
| Cloudflare; 600 | 321; 320; 284 | About 9,000 each |
| With TLS | 396; 351; 308 | The same |

We take 0.50 of OpenPCC's CPU, where the aim is a quarter, and it did not keep the rate in two runs. At 600 two of our three runs failed 5,711 and 5,850 questions. In the one whose log we read, the generator had no cores and shed them.
The sound run takes 1.9 times Cloudflare's, but one run does not overturn the 2.6 of [the sitting before](peers.md#with-the-relays-and-the-gateways-loops).
