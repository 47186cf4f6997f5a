# Seeing that nothing was sealed

## The problem

A test of a refusal can pass for the wrong reason. The client may refuse because the forgery was clumsy, or it may seal
first and complain afterwards. Its own counters would show neither.

## What the tests do

`e2e/` runs the built `blindlot ask` against `blindlot up`, through a relay of the test's own that holds the gateways'
key. That relay opens each outer layer, so it counts sealed questions on the wire, and it can replace a view or a bundle.

- Forgeries are made with the cluster's real keys, and each must be refused for its own named reason.
- The same forging code with nothing wrong in it must be answered, and the relay must count that question.
- Changed software is not forged. The real platform code launches it and quotes it, in a fleet of one seat, which the
  controller cannot take out. So only the phone stands in the way.
- The search of a process's memory must first find that process's own address, or it counts as blind.
- A replaced machine is made to carry a quorum, by killing its peers, before it is believed.

Hooks inside the client would have been simpler, but would not have tested the binary that users run.

## Numbers

The suite took 125 to 152 s on a 32-core machine at a load average of 100 to 700.

Its only intermittent failure was its own: Linux shows a killed process as a zombie once its first thread ends, while
others still hold its sockets, so a restart found the port taken.

## Ready too soon

`TestABrokenReleaseHaltsItsRollout` failed once on a loaded machine: its first question was answered, but after two redraws with no attempt, at the log's first live manifest.
A gateway that starts before any seat is live is ready at once, and learns the seats' addresses a moment after the manifest. `up` asked one question, which may retry, and said `ready`.
Reading each gateway's `blindlot_gateway_seats_connected` just after `ready` showed the gap in 1 of 72 starts under contention, so that is the likely cause. `up` now waits for those gauges.
The gateway itself [now waits for such a seat](arrivals.md).
