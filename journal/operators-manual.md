# Halving the operators' pages

The 25 pages of `docs/operations` had about 38,000 words. Tasks stood between descriptions of mechanisms, and three tasks were each explained in two or three places:
replacing a replica, adding a ledger shard, and copying a folder. The aim was 21,000 words that a newcomer can act on.

## Where the text went

| Text | Where | Why |
|---|---|---|
| The rules of rollouts, evictions, rests, the node's test, balancing, grammars and the monitor's excuses | The packages' `doc.go` | An operator never acts on them, and whoever changes the code reads them there |
| Runs and their methods, and the fixed bounds of servers' tables | [lost-zone](lost-zone.md#spare-slots), [prompt-cache](prompt-cache.md#twenty-turns-beside-a-bare-server), [filling-the-gpus](filling-the-gpus.md#sizing-a-pool), [full-memories](full-memories.md#the-bounds-of-each-server) | The manual keeps the figure that one sizes by |
| What reaches the model, and schemas | `docs/requests.md` and `docs/schemas.md`, about 3,500 words | They are promises to apps, so they could only move. **That part of the cut is no saving for the manual as a whole** |
| Five small pages | The pages of their subjects | |

The phone's tables stayed in the manual, since a comment would count against the phone's limit of lines.
The runbook shrank least. A test demands a row with a command for each of its alerts, so the rows were grouped and their second halves rewritten as orders.

## What a check against the code found

- The row for `Overloaded` said that servers stop refusing when `blindlot_admission_load` falls under 1. That is false for refusals with `what="question"`.
  Those come from `admit.shortage`, which goes by the share of full nodes or shards and never enters the load.
- It said that `GatewayFailing` tells full nodes from a full ledger. A relay refuses those questions before any gateway counts them, so that alert need not fire. The runbook now starts from `status`.
- It did not say that a relay refuses for a shortage only when *every* pool is short. With one pool short the gateways refuse, and `Overloaded` stays silent.
- The table of connections did not let the operator's desk reach gateways, issuers or relays, which `status` asks.

Each flag in a command of the pages was compared with `blindlot help` by a script, which found none missing.
