# The last sweep: workloads, simulations, fuzzing and the scripts of old bugs

**The problem.** CI plays a share of each check, with fixed seeds. After the data path was rebuilt, most of the rest had not run at all. [The check of promises](final-check.md) is separate.

## Workloads

We played 32 workloads at `small` once each, several side by side on four to twelve cores each. All passed, and none broke a promise. CI has nine more.
Eleven ran on `c7a1eeed`, shortly before the last changes to the relay, and 21 on `0f2148a8`, among them every overload. `zone-loss.json` and `hosts-chats.json` have no such scale, and were not run.
`overload.json` had failed twice earlier that day, on shared cores and with [a change to the relay](relay-tail.md) that was taken back. The [incidents](incidents.md) passed again.

## Simulations, with fresh seeds

| Simulation | Schedules | Result |
|---|---|---|
| Ledger | 10,000 of each kind | Passed, and each weakened rule was caught |
| Log | 20,000 | **One fork,** [now fixed](bugs/replica-that-never-joined-reuses-a-term.md). 24,000 with lost disks then passed, that one among them |
| Rollouts | 4,000 | **Two failed.** Neither loses data, and both are known issues with tests. In one, a fleet of six was 78% full, so no seat could drain to catch up. In the other, a sick seat's trial starts again at every step |
| Witnesses | 1,000 | Passed |
| QUIC's properties | 3,000 seeds, where CI has 60 | Passed |

The long runs of the phone's simulations were not played.

## Fuzzing

Each of 113 fuzz tests ran for 30 s on a busy machine, which is shallow. `FuzzSpends` found at once that a list of spends had a second encoding, with the mark of a shard of five. That is now refused.
Three others ended with Go's "context deadline exceeded" just as their time ran out, and saved no input.

## The scripts of old bugs

Of 196 scripts on `2ad021b5`, 173 exited with 0.

| Scripts | Why they did not | Then |
|---|---|---|
| Twelve named `known-…`: D3, D7, D12, J5 and j5 with three replicas, both J9, J25's later release, J26, J36, d2 and j16 | Each shows a limit that was known | They stay |
| `known-J13-twin-witness`, `monitor-drops-ahead-checkpoint` | They call a method that is gone | Pass with the field in its place |
| `replica-off-during-restore-loses-entries`, `reused-host-misroutes-peers` | They expect three log replicas by default | Pass with `--logs 3` |
| `vercel-resends-rejected`, `known-j7-innocent-rejected`, `nullable-range`, `replaced-issuers-strand-phones` | [A right fix stops their set-up](replaced-tests.md) | The first passes with the new code's name |
| `first-approval-passes-keep-floor` | It upgrades from the first release in one step, which servers now refuse | Not adapted |
| `frozen-log-stays-ready` | A server that loses only the log now follows the deputies, so its copy is not frozen | Passes when it loses those too |
| `frozen-log-copy-is-ready` | The same | Cut off from the deputies too, the gateway is unready and takes no token. The issuer still said ready. We think that the script's cut misses its path to the witnesses, and did not confirm it |

## CI

Running the four real-time packages beside the drills took CI from 1,272 s to 1,182. That run failed one test: a new flag had made the stand-in server's usage so long that the platform's shortened report lost the cause.
The stand-in now prints no usage. A platform still keeps only the first 90 and last 200 bytes of what a real server says.

The second run took 1,114 s, and **failed `sick-machines.json`,** which the first had passed on the same product code. Its last rollout never finished. No question failed and no promise broke.
Publishing and approving its release took 6.4 s, and the drill ordered the rollout after 5, which the fleet rightly refused. No row limits that time, and we did not trace why it was long.
The drill now waits for its own approval, where a row times the rollout. Our first fix waited everywhere, which a review found looser. The workload is unchanged.
