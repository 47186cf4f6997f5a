# The drill's attacker could not see its targets past a reset

**Found by** a model that ran `faults-in-overload.json`. The fault was in the drill.

**How it showed.** Most runs failed with "the attack found nothing to act on". `crossed_answers` met 0 to 4 of about 700 requests.

**Cause.** The attacker takes half of its targets past an overloaded relay, but only after a 503. In a deep overload relays reset, so hardly a target got as far as a message.

**Wrong guesses.** That crossing needs two answers at once: it counts with one. Spoiling the first message always, and not by a coin's toss: there was no first. Heeding resets alone left it at 3 and 0,
since each request that a target gave up closed one of the attacker's HTTP/1.1 connections, and its next was reset too.

**Fix.** A reset counts as a refusal, and the attacker opens an HTTP/2 connection to each relay at the start. In one run its three attacks met 668, 262 and 333 requests, and the workload, which is unchanged, passed.

**Test.** `hostile.TestHalfOfTheTargetsGetPastAnOverloadedRelay`.
