# An overloaded relay reset resumes that came over TCP

**Found by** the project's own list of known issues.

**How it showed.** In a lasting overload, an answer broke if its phone could not use UDP and had to resume.

**Cause.** Only a QUIC hello stated a priority. A relay that has no CPU for every handshake took each TCP connection for a new question.

**Fix.** A TLS hello for work that has begun lists the ALPN name `begun`. While it is short of CPU, the relay peeks at the hello's first 1 KiB, and judges such a connection by the same function as a QUIC hello, within its source's share.
The search parses nothing, since anybody may state any priority. No priority goes to an issuer, which would learn that a question is waiting for its tokens.

We did not let every TCP connection in as begun work. In an overload most are the standby connections of new questions, and [their handshakes kept relays behind](../priorities-in-overload.md#why-a-starved-relay-failed).

**Tests.** `admit.TestAFloodKeepsOutNoResumeOverTCP`, and `transport.TestARelayReadsBeforeATCPHandshakeThatWorkHasBegun` on real sockets.

**Cost.** One more system call for each connection that an overloaded relay judges. The network sees this priority over TCP, as it did over QUIC.

**What is left.** Browsers and earlier apps state none: `admit.TestKnownIssueAFloodKeepsOutResumesThatStateNoPriority`. A relay whose QUIC loops lag by over 250 ms accepts only 40 connections a second, of any kind.
