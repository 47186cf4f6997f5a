# `Status`, `Refill` and an early photo used the first pool

**Found by** independent tests, by a model.

**How it showed.** For a model of the second region, `QuestionsLeft` was -1 after 20 answers, and `Refill` bought the first region's tokens. A prepared photo was uploaded twice.

**Cause.** Only chats set the last model, and a restart forgot it. `Refill` ignored `WithModel`. `PrepareAsk` and Kotlin's `prepare` could name no model.

**Fix.** Every request sets the last model. After a restart, `Status` and `Refill` go by the pool that was last drawn for, which the state already held.
`Refill`, the new `PrepareAskContext` and Kotlin's `prepare` take a model. A draft that names none is for the last.

**Test.** `scenario.TestStatusAndRefillGoByTheModelsRegion` and `scenario.TestAnEarlyPhotoGoesToItsModelsPool`.

**A fault of that fix.** `PrepareAskContext` with no model prepared for the last request's, though `Ask` with the same context goes to the first pool. It now goes there too
(`scenario.TestAnEarlyPhotoWhoseContextNamesNoModelGoesWhereItsQuestionWill`). `PrepareAsk` has no context, and can only guess.
