# A node proves at its start what its release serves

**Problem.** The node guessed two things from failures.

- A server that embedded and failed its first chat was taken for one that only embeds. A broken one so had its chats `rejected`, which blames the user, and kept its seat.
- A server that failed only prompts longer than any it had answered [kept its seat](bugs/long-prompts-keep-seat.md). The node could not tell a sick machine from a release that fails that length everywhere, and in the second case one user could have taken out every seat.

## Chats or embeddings

| Option | Outcome |
|---|---|
| A required list of what a release serves | Every configuration would need a change |
| Take `--embeddings` to mean no chats | A decoder with that option serves both |
| **Chats, unless the release says `only_embeds`, vLLM's options say so, or llama.cpp says that its model is an encoder** | Chosen. None of these is a guess. Only a release whose model fails chats in another way needs the key, and its node says so and does not start |

The test that tried a chat again, to end a node that had guessed wrong, is gone.

## The longest prompt

| Option | Outcome |
|---|---|
| A new key with the longest prompt, above which the node rejects | The node cannot count a prompt's tokens before the server does. A default would either refuse prompts that worked, or leave the fault |
| **The context is that statement.** The server already refuses more, and the node has it read one prompt that fills it | Chosen. The node begins at five bytes a token and takes off a 64th after each refusal, which costs the server no reading |

A release that cannot serve its context now halts its rollout. Any later failure at a length is the seat's own, so the test may have the failed question's length. The record of lengths that users had reached is gone.

**Cost.** We had turned this down for its time: SmolLM2-135M on two busy cores read 4,000 tokens in 26 s and 8,000 in 97 s. That is still the price of each start on a CPU, and a larger model needs a smaller context or a longer `controller.restart`.
At the 25,000 tokens a second that the manual assumes of a GPU, 128,000 take 5 s. We took it because the other choice was a seat that fails users for ever.

**What is left.** The later test has as many bytes as the failed question. A text with more tokens for each byte than the padding, such as a table of digits, can fail where that test passes. It then ends as `model-failed`, and the seat stays until a plainer text fails.
