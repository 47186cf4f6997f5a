# One inference for a question

**The problem.** A chat template may leave out a message in silence, so the node tries an outline of each chat. On vLLM it did that with two requests for one token, and compared their counts.
Each waited in the GPU's queue. With steps of 20 ms a first token took 122 ms, where the bare server took 31. On llama.cpp the node had the model read a token before it restored a saved chat.
The targets were no further inference, and a first token within 15 ms of the bare server's, or 25 ms for a later turn of 160 KB.

## vLLM

| Option | Verdict |
|---|---|
| Count by `/tokenize` | It keeps the bisection, the weights for templates that repeat a message, and the demand that tokens be in proportion |
| Ask and check side by side | A template that needs the messages rearranged would cost a second inference |
| Remember users' outlines | The time would tell one phone the shape of another's chat |
| `/v1/chat/completions/render` | It needs an option that opens other routes too |
| **Read the outline's prompt by `/tokenize` and `/detokenize`, as with llama.cpp** | Chosen. It names just the lost messages, and both servers share one reader |

`/tokenize` is another route than a chat's: it gives the template no `tool_choice`, and skips Mistral's preparation. So at its start the node checks, on seven shapes of chat, that each word which is handed out also adds to a real chat's count.
Equal counts would have been too strict, since a template may add a line for `tool_choice`. A server that fails does not serve.

On the real vLLM, on busy cores, an outline took 7 ms for one turn, 10 for 32, 14 for 64 and 22 for 128. So plain chats of up to 32 turns, with tools and without, are tried at the start and cost nothing.
An outline has one small tool in place of the chat's, and one letter for earlier reasoning. `return_token_strs` would save the second request, about 3.5 ms, and is not built.

These are medians of 100 first tokens, in ms over the bare mock's 31 to 35, on three cores of a busy machine, in the order new, old, new:
`python3 experiments/model/bench.py bare-new first-new bare-tools first-tools bare-later first-later`. They include the whole fabric, on loopback.

| Chat | `3c689641` | Now | Target | Further inferences |
|---|---|---|---|---|
| New, with a system message | 91 | 11; 8 | 15 | 2, now 0 |
| New, with 20 strict tools | 96 | **29; 34** | 15 | 2, now 0 |
| A later turn of 160 KB | 87 | 19; 15 | 25 | 2, now 0 |

`make e2e-vllm` counts the real server's prompt tokens beside five shapes of chat, and finds none but the chat's own.

**With 20 tools the target was missed,** and [is now missed narrowly](answers-by-the-tick.md#tools-and-photos). The node takes 18 to 20 ms of CPU there, against 3 without tools. About 12 ms check the schemas and write 54 KB of grammar, which has a rule for each set of optional properties that may have come.
That must be done before the request. A cache across chats would let one phone time another's tools, and a smaller grammar would let a model repeat a property. By proportion, about five such tools fit the target.
The mock compiles no grammar. A real vLLM does, for each turn, and that dwarfs the node's part: xgrammar took 420 ms of CPU for these tools, and 350 for one, with 49,152 tokens.
About 135 ms of that were the 128 places of the indent's `[ \t]{0,128}`, so it is now counted in eights, which allows the same texts. These are ms of CPU for one required call:

| The indent | Compilation | A token's mask, mean |
|---|---|---|
| `[ \t]{0,128}` | 155 | 0.05 to 0.07 |
| `[ \t]*`, in which a model could go on for ever | 14 | 0.04 to 0.05 |
| **Up to 15 rules of eight, and then up to eight** | **20** | 0.06 to 0.07 |
| The same in the other order | 21 | 0.09 to 0.10 |

Those tools now take 290 ms, and one 230. Where a call is optional, about 145 ms go to the rules that tell a call from a mention of its mark. Those are unchanged.

vLLM turns a chat's `reasoning_effort` into the template's `enable_thinking`, so the outline has that switch too, and such a chat waits for its outline. A template that drops a message only under one effort's name would still pass.

A model that reasons, in a release with no `--reasoning-parser`, still has its whole prompt rendered once more, since a word in any message may switch the reasoning off.

## llama.cpp

A restore leaves the last chat's checkpoints in the slot, and only a new prompt drops them. Most models have none, but the node cannot tell, and a wrong guess would [mix two chats](prompt-cache.md).
The platform now reads the architecture from the model's file, gives a known plain one `--ctx-checkpoints 0`, and tells the node. A wrong entry in that list costs only reading, since the server then really has none.
**Models with a sliding window or a recurrent state still read that token,** mostly after the last turn and not before the next.

`BenchmarkLongChats` played ten chats on SmolLM2-135M, four at once, with three threads a server and answers of 8 tokens. These are single runs on a busy machine, stopped early. Times are of later turns' first tokens, in s.

| The servers' slots, for the node's four | Turns a side | Median: proxy, direct | Mean | Slowest tenth | Tokens read |
|---|---|---|---|---|---|
| Four | 60 | 2.9, 4.4 | 4.37, 4.44 | 9.9, 5.5 | 5,355, 5,355 |
| Five | 30 | 3.7, 4.5 | 4.11, 4.95 | 5.9, 10.2 | 2,678, 2,678 |

The mean meets 1.1 times the direct wait. The median is no gain: the direct server reads four prompts in one batch, and ours come one after another. The first turn, with nothing cached, had a ratio of 0.82, which shows the noise.
One direct batch of the second row took 10.2 s for no reason that we found. Without it the means are level.

**The slowest of each four misses it.** With four slots it took 9 to 11 s, about twice the direct wait. We take that for the server's last slot, whose answer the node withholds until another has ended, so that its test can have the slot.
With a fifth slot it took 5.2 to 9.9 s, and 5.8 at the median, against about 4.5 directly. It then mostly misses the first batch, and waits for that and its own.

**Lending that slot sooner failed.** We let an answer that had just begun count as keeping the rate, so that the last of a burst would be read beside the others. A burst of slow questions then had its last one begun, recalled and begun again,
which `TestSlowQuestionsInEverySlotTakeNoSoundSeatOut` and `TestASickServerThatABurstFillsLeavesTheDrawAndBreaksNoAnswer` forbid. The output would still have been withheld.
The platform could add the fifth slot itself, but that takes memory which a running release may not have. So the manual's example and the benchmark now have it, and **the slowest turn still misses 1.1**: the node restores each chat before it asks, so a burst's prompts reach the server one after another.
