# The runbook's incidents, under load

## The problem

Several failures stopped the whole fleet of `68e117b`. Each had been fixed, but most fixes were tested with one phone or none, and few of those tests had been run on `68e117b`.

| Way to play them | Verdict |
|---|---|
| New events in the drill | Not built. Its nodes have no model server, so no test question and no measured file. It also has no identity provider and no calendar |
| Copy the scripts that found the bugs | Not built. Of those that we read, one had any load |
| **A crowd in the end-to-end tests** | Those already had real programs, a stand-in model server and a calendar |

The crowd is 200 real clients, which begin 50 questions a second and check every answer. One question in 25 comes from a new phone. That load catches each seat and server in mid-work. It says nothing of capacity.
Alerts are judged by `promtool`, with the shipped rules and the fleet's real metrics. Each scrape stands for a minute, or for one step of the calendar.

    go test ./e2e -run Incident -incidents -v -timeout 30m

That took seven minutes, four tests at a time, on eight cores that other work shared. So the waits below are rough.

## Results

Every test passes now, and fails on `68e117b`. No answer was wrong in any run of today's code. "Now" is the last run, of all the tests together.

| Incident | `e2e.TestIncident…` | Now | On `68e117b` |
|---|---|---|---|
| A release fails | `ABadRelease…/fails` | Halts on 2 seats of 9. All 963 questions of the rollout are answered | Reaches all 9, and exits 0. 1,097 of 3,083 fail |
| It crawls | `…/crawls` | The same, after two minutes. All 6,337 | Reaches all 9. Answers take 9 s |
| It writes garbage | `…/garbles` | The same. All 1,038 | Reaches all 9. 1,154 of 2,679 answers are garbage |
| A node turns slow | `ASlowNode…` | After a minute, the slowest of 1,000 takes 0.2 s | 9.2 s |
| A ledger replica crashes while another is stopped | `AReplicaOfFive…/ledger` | All 290 are answered, and no spent token pays again | All 341 fail |
| The log's leader does | `…/log` | All 342, and a release is logged | No replica takes the release |
| The whole log is down for six hours, with 36 restarts | `TheWholeLog…` | All 14,720 | `stale-log` at the first half hour |
| Issuers restart while the provider is silent | `IssuersRestart…` | All 814 | After the third, 10 of 273 fail, which is the new phones' share |
| Measured files are linked and touched | `MeasuredFiles…` | No node ends. All 3,503. A write then ends all six nodes | A plain `ln` ends all six. These short questions survive that |
| A zone is lost for hours | `AZoneIsLost…` | The alert fires between 40 and 68 minutes. A busy phone refuses at 172, and is answered under the roster that one command drafts | The same alert and refusal, and no such command |
| One question in 200 fails | `OneQuestionIn…` | `QuestionsFailing` fires, and `status` counts them against the release | No alert tells of it |
| A balancer sends the PROXY protocol | `ABalancer…` | All 518 fail, and `RelayHandshakesFailing` fires | All 483 fail, and no alert tells of it |

The drill plays the others: `wrong-clocks.json`, `void-epoch.json` and [overload](priorities-in-overload.md).

For the last column the tests and the stand-in server were copied into a checkout of `68e117b`, so the phones, servers and alert rules were all that release's. Three things that it lacks were left out:
the release's test questions, the wait for deputies, and the request for five replicas. **So its replicas' rows had three.** A log or a shard of three still stops today.

## What failed on the way

- **A platform that came back during the log's outage kept its seat down for over 20 s.** Phones with no redraw left waited up to 26 s, of their 30. Its stored view was too old to quote, and it asked no deputy until 20 s after its start.
  That wait keeps thousands of platforms off the issuers at each election. One whose view has expired now skips it, and the slowest question in each of two runs took 5 s.
- **The first version of that test jumped an hour at a time, and 16 questions failed with `quote-expired`.** A quote lives an hour, and the calendar does not move timers, so to a platform the jump was an hour's sleep.
  The test now takes twelve half hours, with twice the restarts and over four times the load's length. It still allows no failure. A machine that really sleeps for an hour can show phones an expired quote for up to 20 s.
- **Behind the first mock balancer, a sixth of the phones said `busy` and not `offline`,** on both releases. It closed connections with unread bytes, which resets them, and a reset is how a starved relay refuses a handshake.
  The mock now reads to the end, and the test still demands `offline` of all. A real balancer may reset too, so the runbook names both.
- **The bad releases once halted for the wrong reason,** when the stand-in server did not know `--defect`. The first release now has that flag too.

## Not shown

- The crowd asks between the calendar's jumps, and only once one phone has been answered after each.
- In the lost zone, other alerts fire too, and they differ from run to run: `IssuerFailing`, `LogDown` and `AccountKeysStale` among them. The jumps probably cause those. We did not confirm it.
- The monitor's page, a missing intermediate certificate, and the counts of abandoned and rejected questions are not played under load.
