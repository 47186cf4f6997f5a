# A node that woke after an hour showed an expired quote

**Found by** an audit of eased tests, by a model. An incident test had been given shorter jumps to avoid it.

**How it showed.** For up to 20 s after a machine woke, questions to its nodes failed as `untrusted-node`.

**Cause.** A platform renews a quote when its copy of the log has moved on. It looks at the log every 20 s, by a timer that stands still in a suspension.

**Fix.** When the wall clock leaps by ten minutes, the platform looks at once, and goes on for up to 10 s until the checkpoint is recent.

**Tests.** `platform.TestAPlatformLooksAtTheLogAtOnceWhenItsMachineWakes`. `TestIncidentTheWholeLogIsDownForSixHours` jumps by hours again, and had all 7,314 questions between its jumps answered.

**What is left.** The old quote shows until the platform next polls its node. Phones try again for longer than that.
