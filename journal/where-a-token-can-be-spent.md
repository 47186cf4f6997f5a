# When the token key changes, and where it can be spent

**Problem.** Independent tests, by a model, stopped every question in nine ways that had one shape: the key changed to one that some shard could not take, or did not change when it had to, and every server said `ready`.
Four places each had their own idea of whether a region has a ledger. The options below were weighed by reading, unless a figure is given.

## One function

`spendable.In` gives a region's shards that the key in use is mapped to, and those whose life has its epoch. Each caller adds only what it alone knows: which shards it sees vote.
A region that no key is mapped to yet counts any shard, because the steps for adding one wait for its servers to be ready first.

**Cost.** In a region whose shards lack the key in use, tokens of the key before could still be spent. New questions are now turned away there all the same, so that phones move on without paying a redraw.

## Holding a rotation

| Option | Result |
|---|---|
| Give an unheard shard the epoch anyway | A shard that had lost its memory unseen would then need a further key, and a break during the cut could not be told from one before it |
| Hold only for shards that gateways still reach | A cut-off region's gateways are not heard either. And one second's pause in a long cut would let the key go |
| Hold until the shard is heard | One lost region would keep one key for ever, and the ledger grows under it |
| **Hold for a day, and for ever only if no shard could take the key** | Chosen. A shard that already lacks the key in use holds nothing, so a lost region costs one day in all |

A plain `key rotate` waits too, and exits 0 with the reason, since the controller will carry it out. The log must remember which kind of order it was, because a `--stolen` one in a key's first hour is also carried out later, perhaps by another leader.
The old flag keeps its meaning of "do not wait", and extension 52 marks the patient kind, so an order that a leader of v0.7 took is never held.

**Cost.** A token key can be in use for two days while a region is down. An order given in the seconds in which a shard restarts returns before the key has changed.

## Who leads

Gateways stay first. The ledger and the issuers come before platforms, since without them a break stops questions. A peer wins only with no less of every earlier role. A tolerance there would let three replicas take turns.
Issuers count as none, some or most over 10 s, because the log polls them, and a busy issuer misses polls at random. Ledger replicas report twice a second, and are counted exactly.

**Cost.** A handover takes up to about 20 s from the cut. A break in that time waits for it.

## The last key

Phones follow three keys at once. Nobody can know that a crash loop has ended, so some rule must guess.

| Option | Result |
|---|---|
| A fixed wait before the last key | It must be under 10 s to keep the promise for a break, and then any slower loop takes the key |
| Back off from the second key on | Two breaks in a row, which are far commoner than three, would wait too |
| **The last key waits until the shard has stayed up a quarter longer than in any return of the loop** | Chosen. Twelve breaks at 4, 8, 30 and 55 s each left a key for the end |

Where the region can spare the shard, the last key leaves it out at once, and nothing waits.

**Cost.** A break that needs the hour's last key, within a minute of the shard's return from another, is answered after up to 75 s in place of 10. Three breaks 25 s apart cannot be told from a loop: the third waited 31 s.
A loop can still take the last key if one of its returns lasts a quarter longer than all before, or over a minute, or if the log's leader changes within it.

## A key's life

A released phone refuses a new key while its debt D is more than three lifetimes ahead, by the lifetime of its newest root. Take a key that began a minute ago under 1h, and a root with 5m.
D is 59 minutes ahead, so that phone refuses any key for 42 minutes, whatever the controller does. Once the root is logged, a break in that time must either lock it out or go unanswered.

| Option | Result |
|---|---|
| Scale the debt in the phone and the controller | Locks out every released phone |
| Take the root, and let the key wait | One break then stops questions for 44 minutes |
| Store the root, and log it later | Delays whatever else it carries, such as the removal of a stolen key, unseen |
| **Refuse the root until at most one new lifetime is owed** | Chosen. The refusal gives the time |

So a shorter lifetime cannot end the wait after a fourth break. It never could: it lengthened it.

A key that is cosigned over 10 s late gets its lifetime from then, in one more manifest. A new leader cannot tell when the last manifest was cosigned, and counts from its own start, which can lengthen a promise by ten minutes.
