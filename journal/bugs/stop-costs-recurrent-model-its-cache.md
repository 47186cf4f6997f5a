# A stop string cost a hybrid model its cache

**Found by** an independent test, by a model. The fixes of [hybrid-model-never-starts](hybrid-model-never-starts.md) and [streamed-ending-is-lost](streamed-ending-is-lost.md) together had caused it.

**How it showed.** After an answer that `stop` ended, the next turn reused none of over 600 tokens.

**Cause.** llama.cpp aborts if such a model's slot holds exactly the new prompt. At a stop string the node hangs up, and the server writes on for a while. The node did not know how far, so it ruled out every length up to `max_tokens`.

**Fix.** Before the slot is next used or saved, the node waits until `/slots` shows it idle, and takes the count from there. That covers cancelled answers too. The platform undoes `--no-slots`; only the node can reach the server.
Assuming a few tokens more was not chosen, since a wrong guess aborts the server. A first version forgot chats that are saved as their turn ends, which `TestAChatThatIsSavedAsItsTurnEndsKeepsItsCacheAfterAStop` now covers.

**Cost.** One more request after such an answer.

**Tests.** `model.TestAStopStringCostsARecurrentModelNoCache`. `TestNoRepeatOfAStoppedAnswerEndsALlamaWithARecurrentState` sends back exactly what the slot holds, and crashed the real server when we put the count off by one.
