# An upgraded monitor alerts that the log names no chip

**It is open.** It was first listed as a limit, and a model sorted it as a bug.

**How it showed.** A monitor of `68e117b` reads a log that enrols chips, and is then upgraded. It alerts that the log names no chip for those seats, until it gets a new state folder.

**Cause.** That release reports an enrolment as an entry that it cannot read, and goes on. The state has the same version in both, and no monitor reads an entry twice.

**Fix.** None. Three were weighed by reading, and none was built:

- Reading the whole log again loses the times at which the monitor saw each event, and stored data must open whole.
- Reading only the entries that the stored alerts name misses those beyond the last 200 alerts.
- Reading only the enrolments again must judge each by the trust root of its time, or a retired hardware authority's certificates raise another false alert.

**Test.** `monitor.TestKnownIssueAnUpgradedMonitorMissesTheChipsThatItSkipped`. It takes the chips out of a state of this release, and does not run the old program.
