# TCP never took over where UDP died after the handshake

**Found by** an independent test of the phone's side, by a model. Script: `udp-blocked-after-handshake`.

**How it showed.** Behind a firewall that passes the first 16 packets of a UDP flow, every question with a photo failed, after 39 s.

**Cause.** TCP stood by only until the QUIC handshake was over, and every hedge was urgent, so each dialled QUIC again. A wait for open requests did not end at the call's 30 s.

**Fix.** Once a request has gone silent after its first sign, the question's later requests are not urgent, and so use TCP. Waits end at the limit.

**Tests.** `question.TestAHedgeIsNotUrgentOnceARequestHasStalledAfterItsHandshake` and `TestACallWithNoDeadlineEndsAfter30Seconds`.

**Cost.** On such a network each question still loses a silence or two, since nothing remembers it between questions. A hedge after a relay's death may take two round trips more.
