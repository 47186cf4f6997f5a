# Behind nginx, one second of resets broke every open answer

**Found by** an independent test, by a model. Script: `nginx-short-cut-breaks-answers`.

**How it showed.** 6 of 6 answers broke, and a new question took 11 s.

**Cause.** nginx bars an upstream server for 10 s after one failure. The phones' own resumes failed once at each gateway, and a node waits only 8 s.

**Fix.** `deploy/nginx-relay.conf` lists each gateway again, as a backup that is never barred. With `max_fails=0` alone, a silent gateway would cost its share of all requests a second for as long as it was away.

**Test.** `interop.TestNginxUsesItsGatewaysAsSoonAsTheyAreBack`.
