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

Playing only the failures again cannot pass them by itself. So another model fixed sizes and a rule beforehand, and played four pairs once, with `-sender-seed 1`, before the fixes below. A pair passes if its share and twice its standard error are within the limit, and the test now judges so.

| Pair | Devices | Share | Its devices | Limit | Verdict |
|---|---|---|---|---|---|
| Job, only bad seats answer | 12 | 1.56 ± 0.06 | 1.42 to 1.75 | 1.7 | Within |
| Job, cut answers | 8 | 1.56 ± 0.13 | 1.21 to 1.78 | 1.7 | Within, narrowly |
| Window, only bad seats answer | 8 | 1.18 ± 0.02 | 1.15 to 1.22 | 1.25 | Within |
| "Hi", only bad seats answer | 30 | 1.22 ± 0.05 | 1.01 to 1.56 | 1.25 | **Not shown.** That needs about 120 devices, or an hour of CPU |

Four of these 20 devices of the job's are over 1.7 by themselves, so the first failures fit chance. Taking the luck off also hides a draw that is not uniform. Only the count of bad draws shows that, and 1,027 of 10,020 were bad here, where a tenth is due.

**The drill** ran `unnamed-chats.json` once at `small`, on four cores that other work kept 99% busy. Of 16,663 questions none failed, and no promise was broken. Both rows of waits failed, with the generator 3 s late, so they have yet to be measured.

## What went wrong, and what was decided on the way

- The first long runs gave 0.56 shares, which passed. The test's approval had expired on day 90, and half of the chats were never sent. The test now renews it, and fails on any refusal.
- A draw for the day takes the prepared one, but a sender that has its seat drops that. Keeping it would tell the servers tomorrow's seat today, and so whether to deny service.
- A shift that changes needs no rule for growing and another for shrinking. The tie draws from the new shift, and takes that seat if its own has left or the drawn one is new. Every seat then has the same chance, also where a shift does both.
- A request that is still in flight when its day ends may not bring its tie back. If it must move, it makes the next day's draw.
- The debt of a pool's other chats was counted only once a second pool was in use. With senders as that pool, it would have given named chats four redraws more. It is now always counted.
- The canary's chats had no names, so a day's probes would all have gone to one seat. No test noticed. It now names each.
- Deleting the matching freed 390 of the phone's lines, and not 1,000. The [shelf](shelf.md), the [queue](senders-queue.md) and the shifts took the rest.

## What a second reading found

Each has a test that failed first, and all but the last run on the real client.

- **Servers could veto a prepared draw as a tie ended.** Only a view ends a tie. So servers kept an old one, saw the prepared seat, and showed a new view only if they liked it. Otherwise the request counted as a later one, and dropped the draw.
  That gave two chances for a day that began within ten minutes of the last one's end. `3c689641` has the same fault at a named chat's idle hour. The draw is now pinned.
- **A seat of the night was kept all day.** The tie noted the phone's time as that of its shift. If it was drawn from the shift before, under an old view or while the new seats were held out, it never followed: 20 senders of 20 stayed on a fifth of the seats. A draw now carries its own shift's time.
- **A lost zone could take both of a sender's moves.** A question leaves two dead seats in a row, and keeps only the *budget's* last redraw for the manifest that drops them. So up to one in nine of a lost third's senders would end on a dead seat for the day. The tie's last move is now kept too.
- **A stranger's wrong guesses could go uncounted,** by going on from a shorter chat of the stranger's own. One form works in `3c689641`. With 256 prompts for a caller, a stranger could also open that many chats ahead.
  Such a request now counts. The price is that a regenerated turn can miss the cache while the same caller has other unnamed chats with short answers.
- **A failed question of `Ask` lost its retry's seat** if a named chat that had shared its draw was then answered. The test of that had been changed, with the new ties, to fail both.

## A zone is lost under a shared client

240 senders of one client each open a chat, on 12 seats. Then seats are taken out for good, and each opens another, three times. The figures are the requests that failed, in one run of the real client on a simulated clock.

| Lost | `3c689641` | After a minute | After a further 15 | After 6 hours | The next day |
|---|---|---|---|---|---|
| One seat | 0 | 10 | 6 | 6 | 0 |
| A zone of four | 0 | 77 | 73 | 73 | 0 |

Each failure took its whole 30 s and said to ask again in a moment, and 21 said `steering-suspected`. Now a sender that not even an overdraft could move waits 15 s once. After that it is told at once that it may fail for a day, and to name its chats.

No cure keeps the shares. The phone cannot tell 240 users whose zone has died from one user whose app changes its `user` with each chat, and whose seats the operator takes out after seeing them drawn.
A rule that moves the stranded third of those users gives that app a third more draws, each after an honest seat, and that is 1.33 shares before any other attack. These were argued, and none was built:

| Option | Why not |
|---|---|
| A budget for each slot | Three draws for each of that app's first 16,000 chats |
| Take tomorrow's draw early | A lasting sender gains nothing. That app has no tomorrow, and gets two draws for each chat |
| Let the senders' earnings pile up beyond 4 redraws | It keeps the sum's bound, and needs eleven days of savings for a zone. Servers could spend them all on one sender, at three seats a day |

## The retry of a dropped answer

That is ended for unnamed chats, and not for `Ask` or embeddings. If an answered request kept its seat for ten minutes, the proxy's watch for resets could go. It was not built, for two reasons that were argued and not measured.
The state would hold a digest of every *answered* question until the app is next used, so whoever copied it could confirm a guess at the last one. And a sender's embeddings would fill its half of the shelf, and be refused, at about 600 a second.
Keeping those digests in memory alone would avoid both. It needs one more bounded table, and would send a batch of equal questions to one seat.
