# A sound start of JSON was rejected for its order or spacing

**Found by** an independent test, by a model.

**How it showed.** `{"unit": "mg", "drug": "x", "dose":` got status 400 under a schema that lists `drug` first. So did two spaces after a comma.

**Cause.** llama.cpp runs the app's start through the node's grammar, which fixes the order of required properties and bounds white space.

**Fix.** The grammar is made to fit the start: its names may come early, and its runs of white space are allowed. A first fix put those names first in every object, and an independent test showed that this forced an inner `max` ahead of `min`. A start whose objects have the same names in two different orders is still refused.

**Tests.** `TestAStartThatTheAppWroteIsAdmittedInItsOwnOrderAndSpacing`, `TestAStartTakesNoOrderFromAnotherObject`, and `TestAnAnswerGoesOnFromItsGivenStart` on real llama.cpp.
