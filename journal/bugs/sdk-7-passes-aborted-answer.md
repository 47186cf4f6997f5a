# Version 7 of OpenAI's SDK ended an aborted stream quietly

**Found by** an independent test of the clients, by a model. Script: `sdk-7-passes-aborted-answer`.

**How it showed.** Under Node.js 22 or later, the manual's install line gives SDK 7. With the npm package, 2 of 2 plain loops under `AbortSignal.timeout` ended with no exception, at 38 of 200 words.

**Cause.** That version watches its request's signal itself, and stops reading at an abort. It never saw the error that the package put in the body. CI ran only version 6.

**Fix.** `AbortGuard` keeps the abort from the SDK's own signal until the SDK has read the body's error. [Why in that way](../sdks-that-lose-errors.md). CI runs the manual's samples with versions 6 and 7 of OpenAI's and Vercel's SDKs.

**Test.** `interop.TestNPMUnderNode/cut_answers_with_SDK_7`: aborts in the loop's body, by a timer and at each event in turn, with a body that awaits and one that does not.
