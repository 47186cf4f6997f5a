# Strangers grew a relay past its bounds

**Found by** an independent test of the public ports under stress, by a model.

**How it showed.** One connection's TLS key updates took a relay from 35 to 464 MB in 40 s. 700 idle HTTP/2 connections held 775 MiB. 2,000 heads of 5,000 short fields held 1.4 GB. A head over HTTP/2 got 45 s in place of 10, and one with no `Host` was served if its target was a whole URL.

**Cause.** `crypto/tls` writes its reply to a key update from inside `Read`, past every check of the backlog. Go's HTTP/2 server takes frames of 1 MiB, keeps its largest buffer, and has no time-out for a head. Heads were bounded in bytes and not in fields. `http.ReadRequest` fills `Host` from the target.

**Fix.** A relay reads no more of a request while 32 KiB wait for its sender. Public ports take frames of 16 KiB, and 256 KiB unread. Lines are counted as a head is read, up to 128 fields. The `Host` field is looked for in the head's own bytes. A relay pings an HTTP/2 connection after 5 s without a whole frame, and closes it 5 s later, since no reply can come inside a head.

**Test.** `front.TestRequestsAsTheyComeOverTheWire`, `TestAnHTTP2ConnectionGetsSmallFramesAndIsSoonPinged` and `TestARequestIsNotReadWhileItsSenderIsBehind`.

**Costs, and what is left.** A stock client's idle HTTP/2 connection to a relay is pinged every 5 s, and an HTTP/2 upload moves 256 KiB in a round trip. Issuers keep their 45 s for a head over HTTP/2, so that they do not wake phones.
