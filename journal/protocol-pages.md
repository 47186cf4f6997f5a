# What the protocol pages keep, and where the rest went

## The problem

`docs/protocol` had 34,000 words in eleven pages, a third of the manual. It mixed four things: what another party must implement, the arguments for safety, how our own servers talk and are tuned, and two tasks for operators.
The aim was 17,000 words, with no fact lost.

## The rule

A statement stays if someone needs it to write another phone, relay, witness or monitor, or to check a promise. What only the operator's own servers say to each other, store or time goes to the comment of the package that does it.

| Page | Words before | After | What left it, and for where |
|---|---|---|---|
| `log.md` | 4,199 | 1,640 | Reclaiming, confirmed checkpoints, replicas' messages and the disk: `operator/log`. The full recovery rule and eras: `log/consensus`. Mirrors and the deputies' steps: `server/mirror`. Sessions and renewals: `server/session` and `server/renewal` |
| `ledger.md` | 3,744 | 2,010 | Messages, joining, the founding timers, machines and life 0's formats: `operator/ledger`. The disk: `ledger/journal`. The assumptions, invariants and proof stay whole |
| `links.md` | 3,259 | 1,830 | Gateway to node, and former nodes: `wire/nodestate`. Timeouts: `server/link`. Uploads' credit: `operator/gateway`. The relay's link stays, since it joins two parties, and so does the time of each write, since privacy rests on it |
| `tokens.md` | 3,465 | 2,180 | Slots, keepers and receipts: `operator/issuer`. The provider's keys: `issuer/account`. JWTs' rules: the new `docs/operations/accounts.md` |
| `relay.md` | 3,431 | 2,230 | Config and metrics: the new `docs/operations/relay.md`. Tickets' keys and bounds on memory: `relay`. The phone's choice of transport: `client-tuning.md`, with its exact padding in [quic](quic.md). A measurement: [cold-start-redraws](cold-start-redraws.md) |
| `datagrams.md` | 1,178 | 0 | `server/datagram`. Its metrics are in the runbook, and what a phone sees of pairs is in `links.md` |
| `quic.md` | 842 | 0 | `relay/quic`. What a client must know is in `relay.md` |
| `trust.md` | 4,072 | 3,640 | Extensions that only the operator reads: `manifest/memo`. Witnesses and tiles: `log.md` |
| `messages.md` | 3,520 | 3,440 | A gateway's bounds on unpaid work: `operator/gateway` |
| `client.md` | 4,840 | 4,960 | Nothing. Rules 37, 42, 56 and 65 became lists, and 56 was written again from `phone/call/turn.go` |
| `client-tuning.md` | 1,433 | 1,640 | The state file's slots, which `phone/device/twin.go` already gives |

## The aim was missed

The pages have about 23,600 words, and 1,300 more went to the operators' pages. `client.md`, `trust.md` and `messages.md` alone have 12,000, nearly all of them formats, checks and numbered rules.
To shorten those we would have had to drop rules or their reasons, and several rules were already too dense to act on. They get shorter only if the phone gets fewer rules.
The phone's tuning could not go to its packages, since comments count toward [its limit of lines](lines-of-the-phone.md), and it stands within two lines of that.

## What the work found

- The pages did not describe the witnesses' deposits, or the JSON form of `GET /latest`, although a witness's safety rests on both. `log.md` now does.
- Nothing was lost in the move, as far as a script can tell. It listed each old sentence of which under 55% of the runs of three words survive anywhere, and a model read that list.
- Most moved text was not checked against the code again.
