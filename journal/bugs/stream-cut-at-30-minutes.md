# A stream with no deadline was cut at 30 minutes

**Found by** an independent test of the phone's side, by a model. Script: `stream-cut-at-30-minutes`.

**How it showed.** `interrupted: context deadline exceeded` after 1,800 of 1,830 words.

**Cause.** Every call's context ended 30 minutes after its start, also while the app read an answer that was already whole.

**Fix.** The run ends after 30 minutes with no content. An answer that advances, or waits for its app, has no limit.

**Tests.** `TestAnAnswerThatAdvancesHasNoTimeLimit` and `TestHeartbeatsAloneDoNotKeepACallForEver`.

**Cost.** None.
