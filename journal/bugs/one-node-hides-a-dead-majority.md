# One node could put off the news that most others had died

**Found by** the project's own list of known issues.

**How it showed.** Eleven of a gateway's twelve nodes died. The last kept talking and withheld its pong, and the gateway gave the dead ones 6 s more.

**Cause.** A node that is heard ahead of its pong is the first sign of the gateway's own queue, and the gateway took any one node's word for as long as the survey lasted.

**Fix.** One node's word holds for a survey's first 0.4 s. After that the gateway goes by the second longest such wait. To ask for two nodes from the start [had been tried](../own-queue.md#measurements), and failed questions at the onset of a real queue.

**Tests.** `link.TestOnePeerCannotPutOffTheNewsOfADeadMajority`, which was an expected failure. `gateway.TestAGatewayBehindALongQueueBlamesNoSeatAndAddsNoPackets` failed no question in 60 runs.

**What is left.** Two nodes that act together can still do it. They look just like two that stand behind a queue.
