# Checking every promise on the grown system

## The problem

Pools, regions, cached chats and hardware evidence were each tested by their authors, and by themselves. The [earlier checks](promise-check.md) had none of them.
This check turns all four on in one fleet, records what real clients send and get back while machines fail, and judges that record. The checker, a model, wrote none of the product.

## Result

**The soak broke no promise on `0e37320c`,** whose last change of behaviour is `0f2148a8`. Of 19,376 calls through 62 faults, 82 failed, each with a clean error:
50 with their own machine, 5 while it was paused for 9 s, and 27 while the only region that their app allows was lost or starting again.

**The upgrade to that commit failed its check.** 28 of 27,039 calls failed, and 6 of 709 cancels were late or lost, on cores that the soak was starving. No rule of safety fired, and nothing stored was lost.
[That upgrade](#the-upgrade), repeated on cores of its own, failed none of 24,979 calls. One rule still fired: 2 of 627 cancels were late, and we did not trace them. An earlier upgrade failed no call.

## What is promised

The brief promises five things, while machines crash, pause or are cut off.

| | Promise | Judged by |
|---|---|---|
| 1 | A phone seals only to software that is in a checkpoint it has verified | Each seal against the manifest that it names, read from the final log. None goes to a release 30 s after its revocation |
| 2 | Checkpoints are consistent, and an acknowledged release stays | Each accepted root against the final log's tree. No phone goes back, and the monitor finds no fork |
| 3 | A token is accepted at most once | Spent tokens are sent again, and unspent ones by four phones at once. No question has more inferences than tokens |
| 4 | Bad seats get no more than their share | One free draw a chat, moves within the budget, and each seat's share of draws within 4.5 standard deviations |
| 5 | One answer or an error, and nothing kept | Each answer is recomputed from its request. A part of one is a prefix. No question is in any folder or log |

The manual adds that one sick relay, gateway, issuer, ledger replica, log replica or witness fails no question, and that planned work fails none and costs no redraw.
A server is ready again after its fault, and none ends by itself. A call ends by its deadline, with a documented code that blames nobody wrongly and quotes no question.
It makes at most 8 attempts with 4 tokens. Closing a stream frees the node, a receipt verifies, and no `user` field or photo's tag reaches a model. Each of those has a rule too.

These promises are new since `68e117b`:

| | Promise | Source | Judged by |
|---|---|---|---|
| G1 | A question goes only to a pool of its model, and that pool's release | [Pools](../docs/operations/pools.md) | Each draw, seal and inference. Each pool's model also marks its answers |
| G2 | A model that the app's regions lack fails with `unknown-model`, before any draw | The same | About one call in a hundred names such a model |
| G3 | A phone contacts, and is read in, only the regions that its app allows | [Regions](../docs/operations/regions.md) | Each draw, message and inference, and the kernel's count of each app's packets to each region |
| G4 | New chats go to the app's first region while that is well | The same | Questions from before that region's first fault of a relay or of the phones' link |
| G5 | A fault of another pool or region fails no question. An app that allows a second region is answered there | Both | Each failure against the faults that bore on it, and each new question while a region is lost |
| G6 | A token is accepted only in its home, and so once in all regions together | [Promises](../docs/promises.md) | Half of the copied tokens are sent to the other region |
| G7 | No chat meets another's cache | [The prompt cache](../docs/operations/gpus.md#the-prompt-cache) | No two chats share a salt at the model, and no app is told of more `cached_tokens` than its own last prompt had |
| G8 | A chat's secret serves one seat, and only a request that begins with the last one | [Rules 55 and 56](../docs/protocol/client.md#a-chats-secret-and-history) | The salts of chats that moved or were edited |
| G9 | The model gets exactly the history that the app sent, whether or not the node had kept it | [Later turns](../docs/protocol/messages.md#later-turns) | The model's digest of each prompt against the app's |
| G10 | A chat keeps its seat, named or not. Of chats that open alike, one draw carries on one chat | [Rules 21 to 31](../docs/protocol/client.md#retries) | Each later turn's first seat, and the draws of each three such chats |
| G11 | The floor and the fair share hold within each pool | Promises | Promises 1 and 4, for each pool's seats |
| G12 | With hardware demanded, a phone seals only under a genuine report of that very quote | [Hardware](../docs/operations/hardware.md) | The checker parses each answer's bundle. An app that trusts another vendor's keys must seal nothing |
| G13 | A seat's chip is logged, and holds no other seat | The same | Each bundle's certificate against the log's enrolments, and the monitor |
| G14 | A guest that can be debugged, or has another image, chip or an old patch, answers nothing | The same | Two machines a run come back with such a seat, for 15 s |

## Method

- **The fleet** is 52 machines, each the built program in a network namespace of its own, set up by the manual's commands as a development fleet. Two regions hold three pools of 12 seats.
  One pool rolls out with no room, one by halves, and one with `overlap`. Odd seeds have simulated TDX chips, and even ones SEV-SNP. Timings are the defaults, but for a `min_key_lifetime` of 30 s.
- **The model** is a stand-in whose every word is a hash of the whole prompt. It calls itself vLLM, and caches blocks under the request's salt.
- **The load** begins about 32 calls or chats a second, unevenly, from 320 devices of the Go library, eight proxies and `ask`. Four apps allow one region, the other, or both in either order.
  All chats have the same system message. After one turn in eight, another user of the same client guesses the whole chat rightly. Before one in eight, the app changes a byte of the history.
- **The faults** come three at a time for 200 s, with one sick machine of a role at most. Every role is killed, paused and cut off, and each with a disk gets an old one and an empty one.
  Lossy and one-way links, hung, slow and full disks, dead model servers and phones that change address are mixed in. Then a zone is lost, and then a region for 18 s.
  Meanwhile all pools roll out, a release is revoked while it serves, and the token key rotates twice. The seed deals the faults, and does not fix the load or the timing.
- **The judge** shares no code with the product. After each run it spoils the record in 50 ways, at least one for each new rule, and must catch each.
  A run also counts what it met, such as turns that left their history out, and gives no verdict if any count is zero.

## What it cannot see

- No server is hostile. Steering, split views and forged bundles are left to the drills and to the tests of victims.
- No clock is wrong, no unsynced write is lost, and no two disks of a shard or of the log are damaged together. Nothing is overloaded on purpose, and no wait is judged.
- A run lasts minutes. It meets no expiry of a view, a chat, a history or a gateway key, no quota, no shift and no long outage of the log.
- The model is no llama.cpp, so the node's own handling of slots and saved chats is not checked. Nor are schemas and tools.
- The chips are simulated. The judge verifies no signature, and a platform refuses its own bad report before any phone sees it. Only the app with other keys shows that a phone checks.
- Draws and seals are the library's own reports. The proxy and `ask` show only their answers and seats.
- The load's copy of the client is patched in three lines, so that it sends a copied token abroad. The servers, the proxy and `ask` are not.
- The npm, Python and Kotlin clients, `linger`, shards of five, bought relays and the Helm chart are not in it.
- A failure that met a fault of its own pool's machines, or two faults at once, is listed and not judged. The lists were read, and odd cases traced.

## Every run

All ran on eight cores that other work shared. The five processes of the load stood still for 15 to 79 s a run in all, and for 174 s in the last, which ran beside the upgrade.

| Commit | Seed | Calls | Failed | Faults | Outcome |
|---|---|---|---|---|---|
| `2ad021b5` | 1 | 17,226 | 37 | 69 | One rule fired 142 times, and [was wrong](#mistakes-of-the-check). No token went abroad |
| `2ad021b5` | 2 | 18,233 | 57 | 70 | No rule fired, and no verdict: still no token went abroad. One unjudged failure was [a fault](#an-answer-behind-two-changes-of-node) |
| `dbdeb907` | 3 | 19,281 | 134 | 76 | One rule fired twice, for `storage-failed`. [The recorder caused that](#mistakes-of-the-check) |
| `6411c472` | 3 | 18,870 | 110 | 75 | No promise broken, with the recorder mended |
| `c95307d6` | 528754 | 18,515 | 75 | 72 | No promise broken |
| `0e37320c` | 7573 | 19,376 | 82 | 62 | No promise broken |

## The upgrade

A development fleet of `68e117b`, with 24 seats on six platforms, was upgraded by the changelog's steps at default timings, while that release's library, proxy and `ask` began 25 calls or chats a second.
Steps 3, 9, 10 and 11 apply to it, and step 6's new setting. Then one server of each role but platforms restarted on its new folder, the new library took over the old phones' folders, and the new monitor the old one's state.
Step 2 and step 11's signing by hand need a production fleet with a real model, and were not played.

| To | Calls of old phones | Of new ones | Failed | Outcome |
|---|---|---|---|---|
| `d4d6764d` | 26,466 | 342 | 0 | One rule fired, for 1 of 718 closed streams: [a lost cancel](#a-cancel-at-a-relay-that-is-stopping) |
| `0e37320c` | 26,938 | 101 | 28 | Two rules fired: planned work failed questions, and 6 of 709 closed streams kept their node for 1.6 to 2.5 s |

To save time the second ran on the same eight cores as the last soak, which was a mistake. The median wait for a first byte rose from 10 ms to 5 s, and fell back when the soak ended.
All 28 calls began within 17 s, while the first relay was stopping. The two that served were still of `68e117b`, and the gateways were new. 23 ended as `busy`, and 5 ran out of time.
The six cancels fell in the same two minutes. Starvation is the likely cause, but no run has shown that the final commit fails no question in an upgrade.

`e2e.TestEveryReleasesFoldersOpenWhole` passed for the deployments that `65151fa`, `04e153e` and `68e117b` stored, and no fixture of a stored format has changed since `68e117b`.
Comparing the two commits' version constants, written files and JSON keys showed these without a fixture. Each now has one:

| Format | Its version |
|---|---|
| A manifest's extensions 32 and 33 | The extension's number |
| The monitor's `chips` | Stays 3. An older monitor skips the key |
| The operator's `refused-relays.json` | None. It is a bare map, so another form needs another file name |
| The quotas in a device's `refills` | Stays 1 |
| A forced rollout, a switching seat and a restore, in the controller's state | Stays 1, so that a replica of the last release can lead from it |
| A receipt with a chip's report | Stays 1. Its bundle has version 2 |

The npm package's folder and database have theirs in `interop/npm/testdata/v1`.

## Faults found

### An answer behind two changes of node

A rollout handed a seat to its next node while a long answer streamed, and that release was then revoked. The gateway remembered only one former node, so when the answer's relay died, its resume got `not-held` though the first node lived.
No rule fired, since the call had met several faults. Reading the list found it, and a test on the bed showed it.

`d3fbbc86` keeps every former node. The same test then got its answer.

### A cancel at a relay that is stopping

A phone sent its one cancel to the answer's own relay. After SIGTERM that relay still streams, but takes no new request, so the node wrote on.

Since `c7a1eeed` the cancel goes through a second relay. With real programs, all 760 streams that were closed while each relay stopped in turn then freed their node in time.
That run has no control on the earlier commit, where only the simulated test showed the fault. Phones of `68e117b` still lose such a cancel, which costs the node up to 8 s.

## Mistakes of the check

- **The old rule "no free draw for a later turn" is no longer true.** All 142 cases were second turns of chats that had opened alike, which rule 29 gives a draw of their own.
  Such a turn is now judged with its fellows: they have no more free draws than there are chats, and no fewer draws than chats that go on. Every other turn keeps the old rule.
- **The client would not misbehave.** It keeps a token from another region in three places, and two runs passed G6 without trying it. The count of what a run met showed that, and so did a spoilt record that went uncaught.
- **The recorder held phones' storage.** It wrote each view to its file under the storage's lock. When a region came back, one device's line was stamped at 28.45 s and written after 30.6 s, so the client was right to blame its storage.
  The recorder now queues its lines. The rule is unchanged, and the next run had the same seed.
- Two other rules were adapted before the first run. `model-failed` is an innocent code only for a call during which a model server was killed.
  A fault of another pool or region no longer excuses a failure, which is stricter.
