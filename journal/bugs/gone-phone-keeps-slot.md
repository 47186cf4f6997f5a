# A phone that has gone keeps its slot

**Found by** an independent test of the fixes to nodes, by a model.

**How it showed.** With `--embeddings`, after a chat with tools and `logprobs` was abandoned, another waited 28.8 s in place of 0.3.

**Cause.** The cache guard gives a chat up only after its first event, which for such a chat is its last.

**Fix.** When the phone goes, the node closes its connection for writing only. llama.cpp takes that for a hang-up, drops the chat and hangs up in turn, which tells the node that the chat can take no slot any more. The other chat now waits 0.3 s.
Freeing only the node's slot was not chosen: the server's would have stayed at work, and the next chat waited there.

**What is left.** While another answer streams, llama.cpp does not notice any hang-up on one that is not streamed. With two slots a short chat then waited 39 s without `--embeddings`, and 50 s with it. Only a chat with both tools and `logprobs` is not streamed.

**Failed attempt.** llama.cpp does stream such a chat if it is asked for `n_probs` in place of `logprobs`. But 20 of 1,280 tokens then came with no probability, and nothing said so, against none without tools. A wrong answer is worse than the wait, so that was not kept.

**Test.** `model.TestAChatThatIsGivenUpEndsAsSoonAsTheServerLetsItGo`. `model.TestKnownIssueAChatThatIsNotStreamedOutlastsItsPhone` is expected to fail, on a stand-in.
