# Words with a brace failed beside tools, under a template like Llama 3's

**Found by** an independent test, by a model.

**How it showed.** "Use f{a} now." and the answer `{"dose": 5}` ended in `model-failed`. "The sign is {" lost its brace.

**Cause.** Such a template writes a call as bare JSON. The node left those to llama.cpp unless a call was required, and that server takes any brace for the start of one.

**Fix.** The node reads these answers. One that begins with the form of an offered tool's call, up to its arguments, is a call and streams. After words, such text is held, and is a call only if it is whole and ends the answer.
No grammar binds the answer, as none did before. One would [force a mention into a call](mention-becomes-a-call.md).

**Cost.** A call that follows words arrives in one piece, at the end.

**Tests.** `model.TestBareCallsAreToldFromWordsWithBraces` on real llama.cpp, `TestABareCallAfterWordsMustEndTheAnswer` and `FuzzCallReader`.
