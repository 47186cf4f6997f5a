# One seat a day for each sender's unnamed chats

**The problem.** A stock SDK names no chat, so the phone guessed an unnamed chat's seat from its words. That took about 1,000 lines, and eleven open bugs came of it.
Servers could steer the guess, and a user who pressed Stop could have a button refused for a day. [No guess can keep every promise](unnamed-chats.md).

## The options

A model of the rules played eight apps against seven conducts of the servers: five chats a day for 180 days, with 3 bad seats of 100. Its users' reactions are assumed, not measured.
Each cell gives the chats that bad seats read, in fair shares, with no attack and under the worst. "By words" was the real package `draw`.

| Rule | Plain | Fixed "Hi" | Sliding window | Notes on the newest question | Agent, 2 hours | Job that retries for 12 hours |
|---|---|---|---|---|---|---|
| By words, as it was | 1.0, 1.7 | 1.0, 3.0 | 1.0, 1.7 | 1.0, 4.6 | 1.0, 1.7 | 1.0, 1.0 |
| **By sender, for a day** | 1.0, 1.1 | 1.1, 1.2 | 1.0, 1.1 | 1.0, 1.2 | 1.1, 1.2 | 1.0, 1.6 |
| By sender, for four hours | 1.0, 1.2 | 1.0, 1.2 | 1.0, 1.2 | 1.0, 1.2 | 1.3, 1.3 | 1.0, 3.8 |
| By sender, for an hour | 1.0, 1.3 | 1.0, 1.3 | 1.0, 1.3 | 1.0, 1.3 | 2.4, 2.5 | 1.0, 11 |
| By the first words, for a day | 1.0, 2.5 | 1.1, 1.2 | 3.0, 6.4 | 1.8, 4.6 | 1.0, 1.7 | 1.0, 1.0 |
| By exact prefix | 1.0, 1.7 | 1.0, 3.5 | 3.0, 3.0 | 4.2, 4.7 | 1.0, 1.7 | 1.0, 1.0 |
| A draw for each request | 4.2, 12 | 4.2, 11 | 4.2, 12 | 4.2, 12 | 26, 33 | 1.0, 31 |
| Names | 1.0, 1.1 | 1.0, 1.1 | 1.0, 1.1 | 1.0, 1.1 | 1.0, 1.1 | 1.0, 1.0 |

Names are fairest, and demanding them would refuse every stock SDK. So that is the option `require_chat_names`, and all other unnamed requests go by sender.
The price is the spread. A day is none or all, and two forced moves give a chosen day 2.9 shares, where a chat's four would give 4.7. In return 37% of devices have anything read in a year, at 3 seats of 2,000, where 94% had.
With the redraws that other calls earn, a sender's share would be 1.6 to 5.2. So senders have a debt of their own, and are kept as one more pool.

## On the real client

`TestAVictimsUnnamedChatsKeepNearTheirShare` plays the same apps and conducts on the public client, over real relays, gateways and nodes on a simulated clock. A day costs 0.1 to 2 s of CPU.
The model needed 150,000 chats a cell for a noise under 0.1, which is out of reach. So the test takes each draw's luck off: the chats that were yet to begin in its day, times how far its outcome was from its odds.
That has a mean of zero for uniform draws, which the test checks apart, and leaves only the noise of what the servers add.

One device of 180 days for each pair, and ten for "Hi", with 3 bad seats of 30. That took an hour of CPU. The model's 3 of 100 would add up to 8% to what lies above 1, and need three times the days.

| App | None | Forced moves | Flaky | Broken openings | Coaxing | Cut answers | Only bad seats answer |
|---|---|---|---|---|---|---|---|
| Plain | 1.00 | 1.04 | 1.00 | 1.00 | 1.01 | 1.03 | 1.17 |
| Fixed "Hi" | 1.00 | 1.04 | 1.01 | 0.69 | 1.01 | 1.06 | 1.18 |
| Button | 1.00 | 1.04 | 1.01 | 1.01 | 1.00 | 1.01 | 1.15 |
| Window | 1.00 | 1.07 | 1.00 | 1.00 | 1.00 | 1.04 | 1.25 |
| Notes | 1.00 | 1.05 | 1.01 | 1.00 | 1.02 | 1.04 | 1.14 |
| Edits | 1.00 | 1.07 | 1.00 | 1.00 | 1.01 | 1.03 | 1.20 |
| Agent | 1.04 | 1.15 | 1.09 | 1.03 | 1.09 | 1.08 | 1.15 |
| Job | 1.00 | 1.04 | 1.00 | 1.00 | 1.00 | **1.70** | **1.79** |

One device is too few where the servers add much. The two in bold failed the limit of 1.7, and had drawn 28 and 23 bad seats where 17 and 19 were due. "Hi" first failed too, with 1.29 on one device and 83 chats that counted.
So the three worst pairs were played once more, with twelve devices each, the same measure and the same limits. The whole table has not been played at that size.

| Pair | Share | Its devices | Chats |
|---|---|---|---|
| Window, only bad seats answer | 1.18 | 1.12 to 1.24 | 10,881 |
| Job, cut answers | 1.44 | 1.21 to 1.57 | 10,797 |
| Job, only bad seats answer | 1.58 | 1.46 to 1.68 | 10,798 |

**The drill** ran `unnamed-chats.json` once at `small`, on four cores that other work kept 99% busy. Of 16,663 questions none failed, and no promise was broken. Both rows of waits failed, with the generator 3 s late, so they have yet to be measured.

## What went wrong, and what was decided on the way

- The first long runs gave 0.56 shares, which passed. The test's approval had expired on day 90, and half of the chats were never sent. The test now renews it, and fails on any refusal.
- A draw for the day takes the prepared one, but a sender that has its seat drops that. Keeping it would tell the servers tomorrow's seat today, and so whether to deny service.
- A shift that changes needs no rule for growing and another for shrinking. The tie draws from the new shift, and takes that seat if its own has left or the drawn one is new. Every seat then has the same chance, also where a shift does both.
- A request that is still in flight when its day ends may not bring its tie back. If it must move, it makes the next day's draw.
- The debt of a pool's other chats was counted only once a second pool was in use. With senders as that pool, it would have given named chats four redraws more. It is now always counted.
- **Left as it is:** all senders of a shared client have one budget. If a seat is lost for good under more than eight of them, the rest wait for their day's end, where a new chat once worked at once.
  A budget for each of the 4,096 slots would end that. But an app that changes its `user` with each chat would then give servers three draws for each of its first 16,000 chats. It was not built.
- The canary's chats had no names, so a day's probes would all have gone to one seat. No test noticed. It now names each.
- The retry of a dropped answer is ended for unnamed chats, and not for `Ask` or embeddings. Keeping an answered question's seat for ten minutes would end it, and would send a batch of equal questions to one seat. It was not built.
- Deleting the matching freed 390 of the phone's lines, and not 1,000. The [shelf](shelf.md), the [queue](senders-queue.md) and the shifts took the rest.
