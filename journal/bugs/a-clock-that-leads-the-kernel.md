# A clock that leads the kernel's looked like a queue

**Seen.** Two rehearsed incidents put every process's clock forward. After the first jump a sound fleet answered 36 of 1,219 questions, and told the rest `busy`.

**Cause.** A relay timed a datagram's wait from the kernel's stamp to its own reading of the clock. A lead of that clock was added to every wait.
The earlier admission did not show this. [The new one](../one-bucket.md) steers by the mean wait, which never fell however much it refused.

**Fix.** Each batch of datagrams is compared with the kernel's own clock. `TestIncidentTheWholeLogIsDownForSixHours` and `TestIncidentAZoneIsLostForHours` fail without that.
