# Heads of many short fields took a relay to 1.4 GB

**Found by** an independent test of the public ports under stress, by a model. Script: `heads-of-many-fields`.

**How it showed.** 2,000 heads of 5,000 short fields held 1.4 GB.

**Cause.** Heads were bounded in bytes and not in fields.

**Fix.** Lines are counted as a head is read, up to 128 fields.

**Test.** `front.TestRequestsAsTheyComeOverTheWire`.
