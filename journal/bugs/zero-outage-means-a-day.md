# An outage limit of zero meant a day

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With `"max_log_outage": "0s"`, questions went on, and the deputy had 86,331 s left.

**Cause.** A zero duration stood for one that was left out.

**Fix.** That key has a type of its own, which reads a written zero as a nanosecond. Issuers of `dd575e06` understand the result.

**Tests.** `log.TestADeputyWhoseLimitIsZeroNeverActs`.
