# An idle HTTP/2 connection held a megabyte

**Found by** an independent test of the public ports under stress, by a model. Script: `idle-http2-holds-a-megabyte`.

**How it showed.** 700 idle HTTP/2 connections held 775 MiB.

**Cause.** Go's HTTP/2 server takes frames of 1 MiB, and keeps its largest buffer.

**Fix.** Public ports take frames of 16 KiB, and 256 KiB unread.

**Test.** `front.TestAnHTTP2ConnectionGetsSmallFramesAndIsSoonPinged`.

**Cost.** An HTTP/2 upload moves 256 KiB in a round trip.
