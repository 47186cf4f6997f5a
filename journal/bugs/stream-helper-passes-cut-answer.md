# A busy loop over the SDK's `.stream()` ended quietly on a cut answer

**Found by** an independent test of the clients, by a model. Script: `stream-helper-passes-cut-answer`.

**How it showed.** With OpenAI's SDK 6.49.0, an app looped over `chat.completions.stream()` or `responses.stream()` and awaited something for each word. The node died, or the app's signal aborted.
6 of 6 loops ended with no exception, at 9 to 43 of 200 words, through the npm package and the proxy.

**Cause.** Up to version 7.4.0, a helper's iterator gives an error only to a reader that is waiting at that moment. Our tests' loops never awaited.

**Fix.** The proxy's handler, which the package runs too, knows such a helper by its headers, and sends it no event until the answer is whole. A loop that has had no event is waiting, so it gets the error.
The manual's chat now uses `create({ stream: true })`, which streams and throws in every version. [The options and the cost](../sdks-that-lose-errors.md).

The script's set-up demands that each loop has had some words, which can no longer happen. Its replacement kills the nodes by the clock, and demands an exception from every loop that lacks a word.

**Tests.** `interop.TestNPMUnderNode/cut_answers_with_SDK_6`, and `proxy.TestAHelperThatLosesLateErrorsGetsNoEventOfABrokenAnswer`.
