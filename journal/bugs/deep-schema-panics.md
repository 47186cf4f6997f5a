# A very deep schema panicked the app

**Found by** an independent test of the node and its connectors, by a model. Script: `deep-schema-panics`.

**How it showed.** A tool nested exactly 9,997 deep panicked `RoundTrip`.

**Cause.** The Responses API encoded a schema one level deeper before any check.

**Fix.** A schema's depth is bounded as it is read.

**Test.** `openai.TestNoSchemaIsTooDeepToRefuse`.
