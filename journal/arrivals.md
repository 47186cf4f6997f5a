# A seat that has just gone live

## The problem

Planned work must cost no redraws. But a phone can draw a seat as soon as the manifest lists it, and a gateway then answered `seat-unavailable` if:

| The gateway | Because |
|---|---|
| Had no address for the seat, or an old one | It fetched the directory every 1 to 30 s, and refused a request with no address at once |
| Was still connecting | It dials a seat that is out about once a second, and a request waited only 100 ms |
| Had a dial hanging from when the machine was away | That lasts until the next SYN, and requests did not wait for it at all |

[A flaky test](end-to-end-tests.md) showed the first, in 1 of 72 starts. We found the other two by reading. The rollout at full scale had 5,652 such failed attempts in 24 million questions,
but it also restarted 40 nodes without notice, so we cannot say how many were of this kind.

## Options

| Option | Verdict |
|---|---|
| The controller lists a seat only once every gateway has reached it | One dead gateway would hold up the fleet's return, or else the gap is back |
| The phone gets a free redraw for this cause | A hostile gateway would always claim it |
| Every request for an unreachable seat waits longer | A dead node would cost each of its phones that wait |
| **Only requests for a seat that has just gone live wait** | Chosen |

The controller heard from such a node within the last 2 s, so the wait is nearly always rewarded. It lasts up to 2 s, because a starved gateway rests up to a second between fetches of the directory.
A seat is expected for 5 s, and no longer once it has been reached, so a crash just after its return is refused as quickly as any other. Nothing changes on the phone, and no server gains a choice.

## The price

A gateway cannot tell a phone that is ahead of its manifest from one that is behind. So a request for an unreachable seat that is out first makes it ask the log, which it does at most every 50 ms.
That delays the refusal for an evicted seat by up to 50 ms and a round trip, or a second while the log is silent.

Two tests in `internal/hop` bring a seat back at a new address, and with a connection that takes 300 ms. Both got `seat-unavailable` before. The hanging dial has no test.

The first test failed in 4 of 8 starved processes, for two reasons. The gateway gave the log only 300 ms, and now gives it the mirror's whole second.
And the test took three refusals as proof that the gateway knew the seat to be out, though the stopped node caused those too.
It now waits for the gateway's manifest. What it had shown by accident remains: a gateway that misses the whole of a seat's absence does not expect it, and if the node has also moved,
refuses it for up to 3 s. To cover that, every request for a dead node would have to wait for the directory.

The next rollout at full scale had 5,932 such attempts. They seem to be its 40 unannounced restarts: on the 47 hosts that we looked at, 4,777 first attempts failed in those last 40 s, and under 80 in any other minute without a crashed gateway.
