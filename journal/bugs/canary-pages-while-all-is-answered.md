# `CanaryUnanswered` fired while every question was answered

**Found by** an independent test, by a model. Script: `canary-pages-while-all-is-answered`.

**How it showed.** With five kinds of request that took 15 s each, none failed and the alert fired.

**Cause.** The canary asked the kinds one after another, so a round took over a minute. Its readiness also went by whichever kind came last.

**Fix.** Each kind has its own timer. The canary is ready only while the last question of every kind was answered.

**Test.** `canary.TestASlowKindOfQuestionDelaysNoOther`.
