# Reading the changes that were made for speed and overload

## The problem

After `4bae77e` some 10,000 lines changed in under two hours: refusals and back-off, second deliveries, a new transport in the client,
Ed25519 in lanes, RSA without AVX-512, a cache of request heads, scrubbing in place, and the drill's own checks. Each came with tests
by its author. This review read every change to the product and the drill, without having written any, for wrong answers, lost data
and broken promises. Generated assembly was read through its generators. RFCs were not opened: they were checked from memory.

The guess was that second deliveries or claims of overload would give a server a draw, or let a token serve twice. It was wrong.
The product's faults were small, and the worst fault was in the drill.

## Faults found

All are fixed. Each has a test that failed before its fix.

| Where | Fault | Fix |
|---|---|---|
| Start of every server | The sweep of temporary files removed an operator's own files, such as `.config.tmpl`, anywhere in the data folder | Only names that end in `.tmp` and digits go |
| Client's transport | Bytes after a long response waited unseen inside TLS, and were taken for the next request's response, against RFC 9112. Replies are sealed or verified, so that cost a try and could not change an answer | A connection is kept only if TLS holds nothing more |
| Client's wallet | A gateway that refused *bundles* as `ledger-unavailable` took three tokens a question with no attempt made. The pauses that hide a refill begin only after an attempt | Only a token that was sent is given up |
| Client's first request | A client that had measured no round trip never doubted a silent server, although the manual said so. The hook on the dial was set after the context had copied it | The order is reversed |
| Drill | A run passed although its generator had shed requests. See below | It fails |
| A test of a silent seat | Its mock answered on being cancelled. It failed 18 of 300 runs on `4bae77e` | The mock stays silent: 0 of 300 |

## What held

| Question | How it was checked |
|---|---|
| Can a claim of overload free a draw, or keep a failure from the alarm? | By reading. It is heeded only before the draw. After it, `Retry-After` is ignored and the failure counts |
| Can two deliveries change an answer, share a token between questions, or cost a redraw? | `TestUnsteadyRelaysCostOnlyTime`, with 100 seeds of 120 questions and relays that are late, silent, overloaded or cut. None did. A question that meets *two* silences blames its seat, as before, and so paid in 32 of 80 seeds when that was allowed |
| Do the tables accept just what `crypto/ed25519` does? | Limb bounds, digits and the shared inversion by reading; fuzzing on a processor with IFMA |
| Does the cache of heads hold anything of a sender, or change a parse? | By reading and fuzzing. It holds a view's URL, with a log size and no address |
| Old and new together | `ask` of `4bae77e` against a new fleet, and the reverse, with both programs sharing one device's state: 24 of 24. `release digest` gives the same digests. All 31 servers of a fleet were then replaced one at a time, from old to new and in another fleet from new to old, with both clients asking after each: 248 right answers of 248. There was no other load or fault |

Fuzzing ran on one busy core for each, for 150 or 180 s, and found nothing. The transport had no fuzz test, and now has one.

| Test | Inputs |
|---|---|
| `scrub.FuzzSettingMediaAsideChangesNothing` | 3,125,372 |
| `mont.FuzzExp` | 944,263 |
| `view.FuzzVerify`, `attest.FuzzParseBundle` | 729,125; 665,372 |
| `model.FuzzCheckRequest` | 268,079 |
| `sign.FuzzVerifyKnown` | 237,371 |
| `front.FuzzKnownHeads` | 228,271 |
| `front.FuzzConnection`, `http1.FuzzResponse`, with a TLS handshake for each input | 13,956; 10,800 |

## Changes to checks

| Change | Verdict |
|---|---|
| The generator sheds | **Weaker.** A shed question was an error, but rows leave seconds uncovered and some allow errors. A shed replay was no error, and counted as made. A short attack on a starved machine shed 172 of 842 questions, and its one row held. Now any request shed after warm-up fails the run, and only such a run is lenient about hung questions |
| The generator sheds only when late by a third of the deadline's slack | As strict. Lateness counts as wait, and before there was no shedding at all |
| `evict_after_draw` goes on after a failed order | **Weaker.** It swallowed refusals, and one eviction in the second half was enough. It still goes on, and the old limits hold beside the new one: no refusal, and a round in each 20 s |
| `live_seats`, in the [black box](promise-check.md) | The first judge was wrong, and the second **weaker** than it had to be: any earlier manifest would do. The script is gone. `TestLiveSeatsIsTheCountAtTheLastDraw` is exact. The drill's checker had the same slack, and now holds a draw that was not prepared to a manifest that the device had while the question ran |
| A dead generator's history is salvaged | As strict. The death fails the run, attempts that could not be judged are counted in a trouble, and a failed salvage is a missing part |
| Weighted hosts | As strict. The shares still add up to the workload |
| Near relays | The same checks on an easier run, which is asked for and which the report names. `TestSeveralHosts` now uses this and weights, so equal shares at far relays are played only on one host |
| `fabric_cores` | No check changed. It only takes cores from the servers, and no older workload has it |
| Kept lines grow slowly; warm phones recall a round trip; `Prepare` leads the warm-up | No check changed. A wait for a line counts as wait. The recall flatters an app that has just started, and the manual says so |
| `relay paused` in the client's tests | Stricter: 6 ms, with the old case kept |
| The log's tests count a cut reply as none | As strict. It is what a killed replica gives |
| `up` waits only for an answer's first byte | Right for `up`, but **weaker** for the rig's test of each fault, which used the same call. That reads the whole answer again |
| `Refill` gives way to overload | **Weaker** for the drill, whose calls of `Refill` stand for the refills that phones make by themselves. Those do not give way, so the servers were spared real load. The drill's calls go on again, as on `f4d008a`. No overload run was repeated here |
| A workload of short pauses, in the last check of the promises: four pauses of a whole role collided with others, and were moved | **Weaker** as first moved, since they then overlapped no other fault and no replay covered them. Four now stand in the original stretch as well |
| That check's upgrade script asks with devices before their copies | As strict. A copy that went first spent its original's next token. Each copy still starts with a token that was spent before the upgrade |

## Left

- A refused connection gets a TLS alert from 224 up. Those are unassigned, not private, and travel in the clear, so anyone on the path can
  send a phone away. It could drop the packets as well.
- Sending one sealed request through two relays departs from RFC 9458. The protocol's page says so.
- The platform checks a model server's libraries at every quote. One that loads code late, as a compiler of kernels does, should stop at the
  next change of key. No such server was tried.
