# The drill's light phone crashed when it had to ask a gateway's opinion

**Found by** a model that measured `faults-in-overload.json` on an idle machine. The fault was in the drill, and the real client did not have it.

**How it showed.** In two runs of three, a process of light phones died with a nil pointer, and the run failed. Earlier runs that printed only their rows had failed with every row `ok`, which was put down to a lack of cores.

**Cause.** The state machine had gained a request, for a gateway's word on a doubtful view. The real client's driver learnt it. The light phone's took any request that it did not know for a message, and nothing was sealed yet.
It takes one relay with a stale view, and others that neither answer nor fail for two seconds, which only a deep overload gave.

**Fix.** The light phone sends that request, and judges the reply as the client does.

**Tests.** `light.TestAPhoneThatHasSealedNothingAsksForAGatewaysOpinion`, which meets the same nil pointer without the fix. And the workload itself, with `--probes 0.1`. Before the fix it crashed in one of two runs on a busy machine, and after it in neither of two, which proves little. A short one, with the log paused and two relays dead, did not bring the request about: dead relays fail at once, which settles the view.
