# One dead relay ended calls after 3 s

**Found by** an independent test of the whole system under faults, by a model. Script: `one-dead-relay-ends-calls-in-3s`.

**How it showed.** With one relay of three stopped, a third of the calls with no deadline failed at exactly 3.0 s, if issuers paused or a round trip took 1 s.

**Cause.** A refused connection is a lasting fault, and started the 3 s after which a phone counts as offline. Only a chunk, or a failure of
another kind, stopped that clock.

**Fix.** A good reply, a gateway's refusal or a request that goes silent ends a run of offline faults, and a good view ends a run of bad ones.
The short limit also does not apply while a request is open: a phone with no signal fails at once.

**Tests.** `TestOneDeadRelayDoesNotShortenACall`. `TestAnAnswerArrivesInAnyWeather` plays seeded schedules of stalls, losses, resets, slowness and dead relays.
5,000 pass, and 10 of 1,000 failed before these fixes. Its first version never delivered a connection that was opened while the link lost packets,
which TCP does. Under that harsher rule, and with two relays of three black holes, 11 of 6,000 calls reached their 30 s, since a silent request is
waited for up to 8 s. The first guess, that the offline clock caused those, was wrong.

**Cost.** A network on which connections fail only slowly takes 30 s to be called offline, as a silent one does.
