# A batch job at one seat, and its cache

**The problem.** With [one seat for a sender's day](senders-seats.md), a job that sends hundreds of unnamed requests at once would fill that seat. It would close the seat to other users, and spend its own two moves on `busy`.

| Option | Result |
|---|---|
| Refuse what is over a limit | Every batch job that works today would fail |
| Queue after the seat is claimed | Each waiting request costs a write and holds a token, and goes to a seat that may have been left meanwhile |
| **Queue before the request begins, 16 at a time** | A waiting request costs nothing, and has all of its patience afterwards |
| Those 16, fixed | A node of 4 slots refuses some of them, and each refusal costs one of 8 attempts. Argued, not run |
| **Narrow the queue at each `busy`, and widen it by one for every four that end** | A refused request waits for its sender's others, and never pays while one is in flight. Widening for each would have about every request refused once |

The queue is for each sender and model, not for each tie. So two senders that share a slot cannot hold each other up.

## Measured

The real programs, 12 nodes, a stand-in model that takes 2 s, and 64 threads that send through the proxy with no `user`. One run each, on four cores of a very busy machine. Every item was answered.

| Node's slots | Items | `3c689641`, on 12 seats | Now, on 1 seat | Now, with a name for each item |
|---|---|---|---|---|
| 64 | 320 | 11.8 s | 42.5 s, and 304 answers had the advice | 11.5 s |
| 4 | 96 | 10.1 s | 64.2 s, and 89 had it | 10.6 s |

One seat's limits are 40 s and 48 s.

## The cache

The seat no longer says which chat a request continues, so the phone keeps each caller's last prompts, and looks for the longest that a request begins with. It hashes the request once for all of them.
`TestLaterTurnsOfOneSendersChatsHitTheCache` counts the later turns that keep their chat's secret:

| One sender's open chats | `3c689641` | Now |
|---|---|---|
| 1, with or without a fixed opening | 100% | 100% |
| 1, with a fifth of its turns edited | 81.4% | 81.4% |
| 30, with short answers, long ones, or a fixed opening | 100% | 100% |
| 200 | 100% | 100% |
| 600 | 100% | 52.5% |

The first plan was 32 prompts for a caller. It keeps 256, since 16 requests at a time serve about 150 chats whose answers take 5 s and come 45 s apart. A sender with more has to name its chats anyway.
