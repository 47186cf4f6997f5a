# Reading the changes to failure detection, admission and the load generator

## The problem

From `ab1a019` to `d411575` some 7,000 lines changed: the relay's pulse, moving off slow gateways, admission, the ledger's ration,
the log's clock, a signature check in lanes, and the load generator. This review read every change to the product, its existing tests
and the drill, without having written any. Generated assembly was read through its generator. The RFCs were checked from memory, and
interim responses against the source of `net/http`.

The guess was that storing a view and a draw in one write, or sending the same bytes after a broken connection, would lose or free a draw.
It was wrong. The draw is adopted only when the view that it rode with is returned, and a copy changes neither seat nor token.

## Faults found

| Where | Fault | Fix |
|---|---|---|
| Client's rotation | Each device kept one of 64 steps round the relays for as long as it ran. A gateway that refuses a question sees which relay brings it next, so the step marked the device. In a test with 11 relays, 30 questions of 30 showed the same one | A new step when the last question in flight ends |
| The same | Steps of about 10,000 could take the position below zero after 100 million failures, which would panic. Found by reading | It starts at 2^62 |
| Relay's tests | With the relay's listener cut off from its crowd, no test of its package failed | A test with few descriptors, which does |
| The pulse | Status 102 means that the whole request has been accepted, and a pulse also comes during an upload | Kept, since only a client that asks gets one. The protocol's page says so |

## What held

| Question | How it was checked |
|---|---|
| Old and new together | All 31 servers of a fleet were replaced one at a time and its nodes rolled out, from `ab1a019` to new and in another fleet from new to old. Both clients asked throughout, sharing each device's state, with questions of 40 bytes to 3.5 MB. Two such pairs of runs gave 7,349 right answers of 7,349, with 2 redraws. Both monitors were clean |
| Do the lanes accept just what `crypto/ed25519` does? | Limb bounds by reading; 294,897 fuzzed inputs on a processor with IFMA |
| Data races | A drill built with the race detector, and so all its servers, played `silent-machines` at 30 questions/s and `hosts-stutter` at 20. It found none, and no violation |
| Without root; macOS and arm64 | The tests of 13 changed packages passed as `nobody`. `make cross` and `go vet` for arm64 passed |

## Changes to checks

No workload changed. The client's tests and mock of `ab1a019` were also run against the new client. Three failed, and they are the first three rows.

| Change | Verdict |
|---|---|
| A killed relay costs one attempt, not two; a paused one 401 ms, not 2,001 | Stricter. The old case is kept, after a receipt |
| `Refill` must give way after 4 s, not 10 | Follows the product, which now asks a relay again after 5 s. A new test holds the client's own refills to 25 s |
| The mock relay sends pulses | Right, but it hides a cost: without pulses a slow first output brings one more view request. Another test pins that, and the manual now says so |
| The longest idle connection is dismissed by hand | **Weaker**, and mended as above |
| The log's tests wait for a slow replica | As strict. Only the test's own client changed, and the old file passes against the new log |
| `FuzzParseTree` allows a zero root | As strict. That case must now equal the one stored hash |
| The governor's table | Follows two deliberate changes of policy. It is no fault test |
| A 32 MiB answer is hashed; the drill's tests and the broken builds run alone | As strict. The drill under test was never built with the race detector |
| `split_log` also offers an unwitnessed sequel | Stricter. The build in which one witness is enough is caught, and the sound one passes |
| Half of the targets are seen past an overloaded relay | Stricter for the attacks, which reach more draws. The other half still meet refusals, and other phones are untouched |
| The drill's refills give way to overload | Less load in an overload, but real phones now do the same for six times as long. `tokens_issued_per_answer` shows any shortfall |
| Fewer processes, more processors when late, rarer collections | No check changed. Load and waits are counted as before, and shedding still fails a run |
| A busy delay line naps for 100 µs | Not kinder here: of 3,000 busy round trips of 1 ms, the least took 1,006 µs and the median 1,376. One packet may be up to 100 µs early, where it was 50 |
| A host's nodes share one binary | Fair, since a real node shares its caches with no other. It lowers the nodes' measured CPU, so figures from before it do not compare. The platform still checks the copy's seals and digest |
| Few spare lines to issuers; a shed refetch fails the run | As strict; stricter |

## Three later commits

Another reader, also a model, checked these on `fe4cb46`.

| Change | Verdict |
|---|---|
| `fe4cb46`: `takeOut` in `internal/hop` waits until the gateway has the manifest that takes the seat out | As strict for what the tests claim. Both passed 10 times of 10. Both failed 10 of 10 when the gateway expected no seat, and also when it only did not ask the log. They still pass without `hasten`, so nothing here tests that. They no longer meet a gateway that missed the whole absence, which [stays unmended](arrivals.md#the-price) |
| The same: the gateway gives the log a second | Sound by reading. Calls share one round, and it ends by itself. No test sets the time |
| `16c4674`: a cold phone borrows once it has bought a batch | Right. It still waits for its own first batch, and one that does not verify is dropped before lending starts. In one run of `relays-in-turn.json` on each side, the p99 added wait at first contact went from 6.8 to 2.5 s, and that of warm phones from 3.7 to 3.3 s. It has no test of its own |
| `4da6a39`: huge pages are asked for in pieces | Right. Every page touched lies inside one piece, and the last 64 MiB at most go without advice. No check changed. Its test passes, and fails on the old code with 960 MB touched |

## Left

- The platform's code for adopting a shared binary is in the product, and only the drill uses it.
- A node's pacer falls back on `time.Sleep` if it can get no timer descriptor. An answer must not stop for that.
- A question that waits for a seat that has just gone live shows the relay, by its delay, that it drew such a seat. A dead seat's delay did so already.
