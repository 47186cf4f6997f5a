# False priorities

## The problem

A relay [believed every priority](priorities-in-overload.md). In a simulation, one host that offered the gateways' whole capacity as `begun` left other phones 6 to 8% of their new questions. We then found that `waiting` was worse, at 2.5%.

## The options

| Option | Verdict |
|---|---|
| A ticket that proves admission | A resume comes through another relay, and a later turn minutes later. A ticket would link those visits, and a hello must be judged unopened. Not built |
| A cap on the share of `begun` | After a relay's loss, resumes rightly are nearly all that passes. Under attack the host would fill the cap. Not built |
| A limit for each address | Thousands of phones share a carrier's address, and all share a balancer's. Not built |
| **A source keeps its priorities while it passes no more often than the others** | An honest crowd has the others' mix, so it passes as often as they do. A lone phone is within chance |

The table has the share of each kind that passed, over 30 s. Loads are multiples of the capacity, and phones add a tenth of theirs in resumes.

| Host; phones | Claim | Fair | Before: host, new, resumes | After |
|---|---|---|---|---|
| 1; 0.5 | `begun` | 0.65 | 0.93, 0.08, 0.92 | 0.66, 0.57, 1.00 |
| 1; 0.5 | `waiting` | 0.65 | 0.94, 0.03, 1.00 | 0.67, 0.57, 1.00 |
| 5; 0.5 | `begun` | 0.18 | 0.19, 0.07, 0.14 | 0.18, 0.09, 1.00 |
| 5; 0.5 | `waiting` | 0.18 | 0.19, 0.02, 0.99 | 0.18, 0.09, 0.99 |
| 2; 0.05 | `begun` | 0.49 | 0.49, 0.61, 0.40 | 0.46, 0.43, 0.86 |
| 2; 0.05 | `waiting` | 0.49 | 0.50, 0.02, 1.00 | 0.49, 0.36, 1.00 |

Phones' resumes come out of their share. So at five times the capacity their new questions get 0.09, against 0.15 beside a host that says `new`.

We also flooded the model of two relays' loops with twice their capacity in hellos. The phones offered 0.5 of the capacity, so 0.2 was their share.

| The host's claim | Phones' goodput, before | After |
|---|---|---|
| `begun` | 0.12 | 0.35 |
| None | 0.25 | 0.36 |
| `waiting` | 0.29 | 0.36 |
| `new` | 0.50 | 0.50 |

All of this is the real gate on a simulated clock. No real relay has been flooded from a second address.

## What failed

- **Whole counts, halved downward.** Lone phones' passes were rounded away, so an honest carrier looked favoured, and only 0.83 of all resumes passed.
- **Counting only what passed.** A host that stayed in the lane for begun work was refused there at the fair rate, and so kept its claim. Honest resumes got 0.44. To be taken as `begun` now counts as a pass.

## What is left

- Requests that ask for no view are not counted, as in `68e117b`. Refusing them would break the rule that a message on an open connection is never refused.
- Each source gets about 4 passes a second beyond its share, so a few hundred addresses win what one did.
- Hellos with a forged address count toward that address, until the relay demands Retry. They can cost it its priorities, and no more.
