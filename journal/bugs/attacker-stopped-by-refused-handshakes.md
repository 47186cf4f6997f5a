# The drill's attacker could not see its targets past a refused handshake

**Found by** a model that ran `faults-in-overload.json` in [the sweep](../sweep-of-the-fixes.md). The fault was in the drill.

**How it showed.** Without `--probes`, every run failed with "the attack found nothing to act on". No promise broke.

**Cause.** The attacker takes half of its targets past an overloaded relay. It knew overload as a reply or [a reset](attacker-stopped-by-resets.md).
Since before `dd575e06` a relay can also refuse the QUIC handshake, which is now its usual way. In a trace, that ended 649 of the targets' 804 requests, and the attacker passed each refusal on.
So a target drew a seat only if it got in by luck, as any phone may.

**Wrong guess.** That a recent fix had changed something. The three earlier passes were played with `--probes 0.1`, and the failures without it.
Each process of real phones has an attacker of its own, and each must meddle. With that option they are few, and one lucky target among several is enough. Without it there are six, and five have one target each.

**Fix.** The attacker goes by the phone's own verdict, `question.Overloaded`, so it keeps no list of its own for a failed connection. No workload, limit or check changed.

**Test.** `hostile.TestHalfOfTheTargetsGetPastAnOverloadedRelay`, which failed with a refused handshake before the fix.

## Every run

All were unchanged, at `small`, one at a time on eight cores of a busy machine. None broke a promise.

| `faults-in-overload.json` on | Result | Requests that the first share's three attacks meddled with |
|---|---|---|
| `f485fd38` | Failed: 12 of 18 attacks found nothing | 0, 1, 30 |
| `f485fd38`, traced | Failed: 14 of 18 | |
| `fb707b28`, which had passed with `--probes 0.1` | Failed: 13 of 18 | 0, 0, 34 |
| `f485fd38`, with `--probes 0.1` | Passed | 8, 6, 102 |
| The fix, traced | Passed | 115, 41, 32 |
| `c697764e`, the fix | Passed three times of three | 127, 45, 147; 127, 48, 61; 118, 8, 154 |
| `e4fa587c`, with later fixes to the phone | Passed, in one run | 103, 51, 75 |

| On `c697764e` | Result | Goodput | p99 refusal, in ms |
|---|---|---|---|
| `overload.json`, which needs 0.8 and 250 | Passed three times | 0.898; 0.907; 0.905 | 88; 91; 90 |
| `busy-devices.json`, which needs 0.7 and 2,000 | **Failed once,** then passed twice | 0.796; 0.762; 0.806 | **4,055**; 7; 8 |
| `busy-nodes.json`, which needs 0.7 | Passed three times | 0.945; 0.940; 0.940 | No such row |

## What is left

**`busy-devices.json` can fail.** It has no attack, so this fix does not touch it. In the failed run nine questions ended with a node's `busy`, and in the other two none did. The row had 879 failures, so nine slow ones set its p99.
That fits the known issue of a question whose node stays full. The run's history was not kept, so we have not shown that those nine were the slow ones.

**The attacker's copy of the log can fall behind a target's.** It then has no view to give, and passes the refusal on. In the trace a target met such refusals for most of `crossed_answers`, which follows a new release.
That is the likely reason why this attack meddles least. If it ever finds nothing, the run fails and says so.
