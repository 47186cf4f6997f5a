# Two failed workloads, and whether they were wrong

## The problem

Two new workloads failed on `6ee7f24`, at `small` on four cores of a busy machine. Their writer judged both files wrong and replaced them.
A failed fault test may be replaced only if it is wrong, and only by one as strict. So a second reader, also a model, went through the runs' histories.

| Failed | Replacement | Verdict |
|---|---|---|
| `dead-relays.json` | `relays-in-turn.json`: the same faults, 18 s apart | **Rejected.** The original stays, unchanged, as a test that can fail. The new file is an addition |
| `uneven-rollout.json` | `two-rollouts.json`: the second half 44 s later | **Accepted**, with one gap |

## Dead relays

Of 9,102 questions, 11 missed their deadline. The case against the file was that two or three faults hit one long question, and so destroyed more work than its 19 s of slack.
Each was indeed hit two or three times. But most met the last fault only because they had been slow to leave an earlier one.

Relays stopped at 10, 21, 28 and 41 s, and gateways at 47 and 56 s. "Lost" is the time from each fault to the next attempt. All times are in seconds.

| Asked at | Phone, link | Needs | Faults at | Lost | Could it have been answered? |
|---|---|---|---|---|---|
| 0.8 | Warm, wifi | 9.2 | 10, 21 | 2.0, 0.8 | Yes, by leaving the paused relay 0.3 s sooner |
| 1.4 | Warm, poor | 8.4 | 10, 21 | 2.5, 1.2 | Yes, likewise |
| 36.5 | Warm, local | 8.3 | 41, 47, 56 | 0.1, 1.5, 1.5 | Yes, by leaving the paused gateway 0.9 s sooner |
| 38.7 | Warm, cell | 7.1 | 41, 47, 56 | 0.4, 1.7, 1.8 | Yes, by leaving it 0.1 s sooner |
| 23.9 | Stale, poor, photo | Up to 7.9 | 28, 41, 47 | 7.3, 3.3, 2.2 | Yes, at a warm phone's pace |
| 25.1 | Stale, poor | 5.8 | 28, 41, 47 | 7.6, 2.5, 2.9 | Yes, likewise |
| 26.4 | Stale, local | 4.6 | 28, 41, 47 | 11.0, 2.1, 2.2 | Yes, likewise |
| 40.2 | First contact, cell | 6.9 | 41, 47, 56 | 3.4, 3.4, 4.9 | Yes, likewise, with 0.2 s to spare |
| 33.2 | Warm, cell | 8.5 | 41, 47, 56 | 0.4, 1.8, 1.8 | Barely: it had to be sent again within 0.4 s of the pause |
| 33.4 | Warm, poor | 9.0 | 41, 47, 56 | 0.7, 2.2, 2.5 | Not by sending again, however soon |
| 35.3 | Warm, poor, photo | 10.8 to 12.2 | 41, 47, 56 | 0.7, 1.3, 2.1 | Not by sending again, however soon |

**Four were the product's time.** Both limits are deliberate, since a wrong guess costs a token and an inference. That does not make the test wrong.

- A relay cuts a silent gateway's streams after 1.5 s (`Dead` in `internal/relay/gateways.go`). The limit of 300 ms covers only replies that have not begun,
  and a node's padding begins one after a second. So a question that has shown the app nothing waits 1.5 s too.
- In the middle of an answer, a phone gives a silent relay 2 s (`quiet` and `checkWait` in `watchdog.go`), although chunks were coming every 90 ms.

**Four were probably the drill's.** It left a cold phone one token, so each new attempt took two random pauses of up to 4 s on its way to the issuer and back. `16c4674` fixed that.
The history does not record those pauses, and they explain at most 8 s of the gap of 11 s.

**For the last three the writer's case holds, for a client that gives up one attempt before it makes the next.** The paused gateway came back at 52 s, in time for all three.
Nothing in the rules of the draw forbids keeping an attempt open beside a new one to the same seat, until one of them gives the app a byte. That has not been built or tried.
Faster detection alone would make such failures rarer, and would not end them.

**The replacement is not as strict.** With faults 18 s apart hardly any question meets two, so it would pass with detection several seconds slower than today's.
The original does ask more than the target, which speaks of losing one machine in a minute.

### One more run

We ran the original once, on `fe4cb46`, which has the drill's fix, on four shared cores:

```
blindlot-drill run workloads/dead-relays.json --scale small --report dead.json --keep DIR
```

It **passed, with 1 failure in 9,100**, since a row allows one. No promise was broken, and no cold phone failed.
This does not clear the first run. The client's code was the same, faults fell on other relays, and a silent gateway still cost 1.5 s.

The failure is unexplained. A photo on the poor link, whose upload takes about 8 s, was sent again at 22.3 s. By its deadline, 16 s later, no node had opened that attempt and the phone had not given it up.
Its relay may be the one that lost power at 28 s: the history does not say. One suspect is `askAside`, which adds a second for each 32 KiB to its wait, even after pulses have shown the upload's progress.

## Uneven rollout

The file ordered release C at 96 s, when 22 of 29 seats had served B. [A new rollout takes the place of one under way](../docs/operations/releases.md#roll-out), so the rest went straight to C.
The drill went on waiting for 29 seats on B, and reported that the rollout never finished. All 29 reached C, no question of 13,594 failed, and every row held.

The product did as documented, and the file had no row for a rollout's pace. Only 11 seats can drain at once, for 28 s each, so B could not have ended before 86 s, plus restarts.
The replacement keeps every fault, limit and the seed, moves the rows with their events, and scores 44 s more. It passed.

## What is left

- The two limits above, and the unexplained photo. Expect `dead-relays.json` to fail in some runs until they are mended.
- `two-rollouts.json` does not play a takeover, or a revocation while seats are still leaving that release. The original did both. The drill should count a rollout that another replaces as ended, and could then play it.
- Neither rollout file judges pace. In the replacement, rollouts asked to take 62 and 45 s took 113 and 121 s. The second ended 11 s before the drill would have given up on it.
