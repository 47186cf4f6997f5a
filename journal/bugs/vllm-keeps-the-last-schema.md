# vLLM's last compiled schema confirmed a guess

**Found by** [timing xgrammar](../known-model-servers.md), by a model. This entry fixed it for most constraints of an answer. [The node's own grammar](../vllm-gets-the-nodes-grammar.md) has since fixed the rest, and replaced its tests.

**How it showed.** With its cache set to 0, xgrammar still returns at once for the grammar that it compiled last. A schema can hold a user's medicines.

**Cause.** That cache goes by the constraint's text, which vLLM's `cache_salt` does not reach.

**Fix.** The node writes a digest of the chat's salt into the text: as a schema's `$comment`, as a grammar's comment, and as a group that a pattern repeats no times. Choices become the grammar that vLLM would make of them.

We timed xgrammar 0.2.9 alone, on one thread with 100,000 random tokens, for the salts A, A, B, A. Each salted constraint still took a right value and refused a wrong one. No real vLLM has been sent these.

| Constraint | CPU, ms |
|---|---|
| A schema | 11.1, 0.09, 10.6, 13.2 |
| The same inside a structural tag | 14.1, 0.11, 13.5, 12.4 |
| A grammar | 29.2, 0.04, 27.4, 25.6 |
| A pattern | 41.9, 0.04, 45.0, 44.8 |

**Tests.** `model.TestVLLMKnowsAConstraintAgainOnlyInItsOwnChat`. `TestKnownIssueVLLMKnowsAnotherChatsTools` is expected to fail.

**Cost.** An app with one schema used to find it compiled. Now each chat waits for that: tens of milliseconds here, and a second for the earlier entry's grammars. A template that prints the schema shows the model the comment.

**What is left.** vLLM makes the grammar of calls from the same tools that it prints in the prompt. A salt there would change what the model reads, and make that depend on whether a chat kept its cache.
Compiling another grammar before each question would not do, since a victim's can come in between.
