# Upgrading a production fleet of v0.6 under load

A model that wrote none of the code followed the changelog's steps, and recorded every call. It found one bug, which lost all tokens in a cold upgrade.

## Method

The programs of v0.6 (`3c689641`) made the fleet by that release's deployment guide: a folder for each of eleven parties, offline root keys, an identity provider, three zones in network namespaces,
12 seats on six platforms, two shards and default timers. All of it shared three cores, with its folders in memory. A production fleet serves only llama.cpp or vLLM, so the model was
`internal/testkit/mockvllm`, scripted so that each word is a hash of the whole chat.

The library, the proxy and `ask` of v0.6 sent questions, streams, photos and chats, half of the chats named, and closed some streams early. Midway, a third of that load stopped, and today's programs went on from its state folders.
A bare client bought 2,400 tokens beforehand. It spent them throughout, and sent spent ones again. One monitor stayed on v0.6, and another was upgraded with its state.

Each rolling upgrade had four faults. SIGKILL took the log's leader and a ledger replica together for 12 s: once while the log's versions were mixed, twice while the ledger's were, and once while the gateways' were.
Then came `ledger finish-upgrade`, provisioning, and the new node's approval and rollout.

## Results

| Run | To | Replicas | Calls of old phones | Of new ones | Wrong | Failed | Old tokens accepted | Replays refused as spent |
|---|---|---|---|---|---|---|---|---|
| Rolling | `42fad32b` | 5 | 5,859 | 1,999 | 0 | 0 | 2,373 | 7,500 |
| Rolling, with new phones before any server | `42fad32b` | 3 | 5,392 | 2,822 | 0 | 0 | 2,399 | 7,774 |
| Rolling, at twice the load, with test suites on the same cores | `3ef41426` and the fix below | 5 | 12,947 | 4,004 | 0 | 0 | 2,400 | 8,085 |
| Cold, by SIGTERM | `42fad32b` | 5 | 2,313 | 954 | 0 | 10 | 2,358 | 3,996 |

- No token was accepted twice, and none that had been bought before was refused as spent or expired. The calls include 1,105 more replays from restored phones, all refused.
- The cold run's 10 failures were the proxy's `offline`, while every relay was stopped. The library's calls waited, for up to 20 s.
- The bare client did not retry. It gave up 27 tokens in the first run and 42 in the cold one, at relays that were stopping or had just started. In later runs it avoided such a relay.
- At the upgrade's end, a shard paused for about half a second. That cost the second run one token, and five of the third run's questions one or two each. [Known issues](../docs/known-issues.md) lists this.
- Neither monitor alerted, but for a true `unreachable` in the cold run. New monitors of both versions found each final log clean.
- Today's proxy kept 12 of 12 named chats on the seats that v0.6 had drawn, and `ask` paid with the old wallet. On that state, v0.6 then said `update-app`.
- In the second and third runs, the app team drafted and signed the approval with v0.6, and both parties renewed their certificates afterwards.

[An earlier upgrade](final-check.md#the-upgrade) failed 28 calls on starved cores, and another had late cancels. Neither came back in 33,023 calls with 871 cancels, so those stay untraced.
Here the slowest first word took 1.7 s, of which up to 1.5 s is the model's.

Not played: systemd, real disks, hardware evidence, a real model, the hour after which an upgrade ends by itself, and going back to v0.6.

## The bug: ending an upgrade before the ledger votes

`TestEveryReleasesFoldersOpenWhole` ran at the lowest priority on a full machine, and one shard of the v0.6 fixture came back `broken`. It looked like a test that fails by chance.

Only a voter can seal life 0. Once its end is ordered, a replica that is still starting applies with no seal, and a quorum of such applicants is a break after 2 s.
The controller's own order waited until every replica voted, but `ledger finish-upgrade` and `up` did not. The ledger's simulation excuses a break if the end is ordered among faults, so it never showed this.

| After a cold stop, `finish-upgrade` is given and then the ledger replicas start | Shards | Of 100 unspent tokens |
|---|---|---|
| Five replicas, 0.6 s apart | Sealed | 100 accepted |
| Three, 3 s apart | **Both broken, with sound disks** | **100 `token-expired`** |
| The same, with the fix | Sealed | 100 accepted |
| Five, 3 s apart, after SIGKILL, with the fix | Sealed | 100 accepted |

| Option | Verdict |
|---|---|
| A sound replica never applies while life 0 is ending | No. If a peer has sealed, it can neither join nor apply, and the shard stays stopped |
| Order the end only when every replica votes | No. One dead replica would keep a fleet trusting its disks |
| Order it only while each shard with open epochs has a quorum of voters | Chosen. The refusal is `unavailable`, which the command and `up` already retry. The order after an hour has the same check |

Replicas that crash in the seconds between the order and their seals can still break their shard, as they can in any later life.

## The stored deployments

All five open whole: three runs of three after the fix. For four of them, the test spends 48 unspent tokens and replays 48 spent ones, and checks a used quota, the releases, the last rollout, a receipt and a phone's ties.
The fixture of v0.2 has no such history. Its spends are only counted.

To see the test fail, one fixture lost a shard's disks, one its phone's state, and one got a wrong digest in its monitor's state. Each failed.
The last needed a stricter test: a monitor that finds its state damaged reads the log again, and the test looked only for `fork`. It also never checked that the history held any tokens. Both are mended.

Twice, at the lowest priority and a load average over 400, the test also failed on a relay's `connection reset by peer`. Its client opens a connection for each request and never retries.
A starved relay refuses new connections, which is the likely cause, but no trace showed it.

## The changelog

| Step | What was missing |
|---|---|
| 5 | That platforms are drained first, and what "with the operator's `blindlot`" asks for |
| 7 | When to run `finish-upgrade` |
| 8 | The command. Log replicas read `names.key` only from a copied folder, and only when they start, so the step as written never put it to use |
| 9, 10 | That a witness needs no restart, and where `targets.jq` is described |

It went from 3,270 words to 2,990. The steps and breaks of the five released versions take 1,790 by themselves, so only the list of features could shrink.
