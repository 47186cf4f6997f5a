# A monitor that hung kept its verdict green

**Found by** a model's reading of the code.

**Cause.** The verdict aged only when a pass over the relays ended.

**Fix.** It ages when it is read.

**Test.** `monitor.TestAVerdictAgesWhileTheMonitorIsStuck`.
