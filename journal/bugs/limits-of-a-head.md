# Two limits on heads were not kept

**Found by** an independent test of the public ports under stress, by a model. Script: `limits-of-a-head`.

**How it showed.** A head over HTTP/2 got 45 s in place of 10, and one with no `Host` was served if its target was a whole URL.

**Cause.** Go's HTTP/2 server has no time-out for a head. `http.ReadRequest` fills `Host` from the target.

**Fix.** The `Host` field is looked for in the head's own bytes. A relay pings an HTTP/2 connection after 5 s without a whole frame, and closes it 5 s later, since no reply can come inside a head.

**Test.** `front.TestRequestsAsTheyComeOverTheWire` and `TestAnHTTP2ConnectionGetsSmallFramesAndIsSoonPinged`.

**Costs, and what is left.** A stock client's idle HTTP/2 connection to a relay is pinged every 5 s. Issuers keep their 45 s for a head over HTTP/2, so that they do not wake phones.
