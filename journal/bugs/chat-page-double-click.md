# The chat page cancelled on a double click, and froze on a long question

**Found by** an independent test, by a model, with no script.

**How it showed.** A double click on Send stopped the question. One of 5.4 MB froze the tab for nine minutes. Stop gave a developer's error, each chunk pulled the view down, and spaces alone were sent.

**Cause.** Stop takes Send's place. The page laid out and stored any question before it checked anything.

**Fix.** The buttons pass over a second click. A question of over 200,000 characters gets an error at once and stays in the box. Stop says "Stopped.", and the view follows an answer only from its end.

**Test.** `interop.TestNPMChatPage`.
