# One dead nameserver kept an issuer from reading the provider's keys

**Found by** an independent test of clocks and cuts, by a model.

**How it showed.** With the first of two nameservers silent, a withdrawn key still got tokens after 90 s, and an issuer with an empty disk stayed unready.

**Cause.** A read had 3 s, and each lookup took 5 s. Other servers' lookups [outlive their dials](../routine-work.md), but this client used the stock dialer.

**Fix.** It uses the servers' dialer. So do witnesses for their peers, and relays for their ticket keys, which had the stock one too.

**Test.** The tests of `server/dial` cover the dialer. Only the finder's script, which needs nameservers of its own, shows that the issuer uses it.
