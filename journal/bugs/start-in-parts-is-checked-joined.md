# A start of the answer in several parts was checked as one text, and shown as several

**Found by** an independent test, by a model.

**How it showed.** The parts `{"mg": 1` and `2` were finished with `250}`.

**Cause.** llama.cpp puts line breaks between a message's parts, and the node joins them with nothing.

**Fix.** The node joins the texts of such a message before the server gets it.

**Test.** `model.TestAStartInSeveralPartsReachesTheModelAsItIsChecked`, on real llama.cpp.
