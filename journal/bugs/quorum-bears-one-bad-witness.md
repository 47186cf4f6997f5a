# Some trust roots bore only one bad witness

**Found by** a model's comparison of the manual's pages.

**How it showed.** The design bears two bad witnesses. A root of 4 of 6 bore one, and so did swapping a witness in one version, as one page advised.

**Cause.** Provisioning and `draft` asked only what phones ask.

**Fix.** Both now ask for three shared witnesses. Phones ask what they did, since they must follow roots that are already logged.

**Test.** `trustroot.TestUnsafeSuccessorsAreNotDrafted`, and the topology's table of mistakes.

**Cost.** A topology with an even number of witnesses and a lowered `witness_quorum` must raise it.
