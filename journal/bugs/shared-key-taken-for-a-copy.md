# A gateway took different requests for copies of one

**Found by** a timed run of the overload workloads with light phones, by a model. The [fix for a relay's repeats](relay-watches-node-with-copies.md) caused it, and it was never released.

**How it showed.** With `--probes 0.1`, 90% of questions failed at any load, most as `part-missing`. The drills that had checked that fix use only real clients.

**Cause.** The gateway named a request by its encapsulated key alone. Light phones use one key for every request, so after the first stored part the gateway told each that its own was stored.
RFC 9458 forbids that reuse, but the gateway's answer was false.

**Fix.** The name covers the header of the opened content too, which a relay can neither read nor change. Giving light phones fresh keys would have cost the generator an X25519 operation for each request.

**Tests.** `gateway.TestRequestsThatShareAnEncapsulatedKeyAreNotCopies`. `short.json` with `--probes 0.1` answers 6,002 of 6,002.
