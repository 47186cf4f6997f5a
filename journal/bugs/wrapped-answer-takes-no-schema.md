# A template that wraps its answers took no schema

**Found by** an independent test, by a model.

**How it showed.** With `<response>` around each answer, every question with a schema ended in `model-failed`. `dd575e06` answered them. With `--reasoning-format none`, schemas worked, but free answers kept the marks.

**Cause.** The node's grammar forbids the marks, as llama.cpp's own does. But the server drops the marks from its parser only for a schema that it compiles itself, and it no longer got one.
With `none` its parser takes a bare answer too, so the node's trial concluded that there were no marks, and bypassed the parser for every answer.

**Fix.** An answer that a grammar spells out needs no parser, so it goes through `/completion` even if free answers cannot. Free answers stay with the server's parser if the template has a mark before an earlier answer that its prompt lacks.
A first attempt learned the marks and put them in the grammar. It left the script failing, and was dropped.

**Test.** `model.TestATemplateThatWrapsItsAnswersTakesASchema`, on real llama.cpp. The finder's script passes. No trained model or vendor's template was tried.
