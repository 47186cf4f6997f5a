# A template that wraps its answers took no schema

**Found by** an independent test, by a model.

**How it showed.** With `<response>` around each answer, every question with a schema ended in `model-failed`.

**Cause.** The node's grammar forbade the marks, and llama.cpp's parser demands the first.

**Fix.** None yet. An attempt to learn the marks and put them in the grammar left the script failing. The tiny model of the Go tests fails the test question under such a template.

**Test.** `e2e/known/testdata/wrapped-answer`.
