# A phone never tried a sound region

**Found by** independent tests, by a model, and then by the [phone's simulation](../phone-simulation.md).

**How it showed.** With one region dead and another well, questions failed: 14 of 18 behind balancers that reset, all of them after an old view had shown the other region closed,
and over half for one model while another model's region refused. A phone with no tokens stayed with silent issuers. Users were told to check their internet.

**Cause.** The rules for giving up were older than regions, and ended a call before it had the four misses that lose one. Regions were probed only if the stored view, of any age, listed an open pool there.
Shared refusals spoke for the whole fleet. A visit to the issuers counted as one miss however long it took, and a good view cleared that.

**Fix.** Whatever makes a call give up, `lookElsewhere` first hears the other regions. Every allowed region is probed, and calls are routed by the newest view that any has shown.
Refusals are shared within a region. A refill passes each of its misses to the questions that wait for it. `offline` becomes `unavailable` once a probe has had a reply.

A probe's view is still not stored. A question could draw from it in its own dead or overloaded region, and would then pay to leave.

The simulation found two more of the kind. A chat with no token waited for its dead region's issuers and never moved. A call that waited for a silent region did not notice that its own was back.

**Cost.** If every region refuses, an app that allows several waits up to 3 s for its `busy`, and sends each two probes a second meanwhile.

**Test.** `simulation.TestNoPhoneIsStrandedWhileASoundSeatCouldAnswer` and `scenario.TestOneRegionsRefusalsFailNoQuestionForAnother`.
