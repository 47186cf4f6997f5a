# A log that lost only its way to the witnesses stopped every question

**Found by** an independent test, by a model.

**How it showed.** Once the view had expired, 6 of 6 phones failed with `stale-log`. Killing the log cured it.

**Cause.** Deputies acted only for a silent log, and this one went on confirming its old checkpoint.

**Fix.** A mirror counts the log as unheard once its checkpoint has stood for 45 s. Its replies still confirm the view, so servers stay ready for the view's life if the witnesses really are down.
The first fix left out platforms, which follow the log in another way, so that every quote expired after an hour. A second independent test found that.

**Tests.** `TestALogWhoseCheckpointStandsIsSilentAndStillConfirmsTheView` and `TestASparingMirrorAsksADeputyWhileTheLogsCheckpointStands`.
