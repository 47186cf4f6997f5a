# Greetings and drafts confirmed a guess at another user's words

**Found by** a review of the known issues, by a model.

**How it showed.** At a shared client, one user had a model repeat a guess, and then opened a chat with it as the assistant's words. That chat changed seats only if another user's chat had opened with those words. And `PrepareChat` made no draw if a draft continued another user's chat, which showed in the next question's time.

**Cause.** Two things did not go by the sender. The list of greetings was the device's, and a draft stood for any sender.

**Fix.** Half of a greeting's mark is now its sender's, and each sender keeps 16. The stored format is the same. A draft has the sender that its body gives, as a request with no headers does.

Salting the marks in one list of 16 would not have done: a busy proxy would forget a user's greeting within 16 chats, and a seat that repeated it would attract that user's next ones.

**Cost.** The state of a proxy with many users grows by up to 32 KiB. Each user's greeting is learnt from that user's first chat with it, as on a device of their own. An unnamed chat whose requests carry an API key gains nothing from `PrepareChat` on a later turn.
The 16 greetings that an earlier release stored still count for every sender. Users who count as one sender cannot be kept apart.

**Tests.** `draw.TestNoSendersSeatConfirmsAnothersGreeting`, `TestOtherSendersPushOutNobodysGreeting` and `scenario.TestADraftThatGuessesAnothersChatIsPreparedLikeAnyOther`.
