# A relay reset resumes over TCP, and took every other hello

**Found by** an independent test, by a model.

**How it showed.** With gateways 1.26 s late, 57 of 60 hellos that stated `begun` were reset, and none that stated nothing. In one run of two, 25 of 343 answers broke.

**Cause.** The fix that lets such resumes pass a flood sent each through the valve for begun work, even while a plain hello met no valve.

**Fix.** A relay reads a hello's priority only if it might refuse a plain one.

**Test.** `admit.TestAResumeOverTCPPassesWheneverAPlainHelloWould`.
