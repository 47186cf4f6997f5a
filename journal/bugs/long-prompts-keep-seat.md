# A server that fails only prompts longer than any it has answered keeps its seat

**Found by** a model, reading the known issues. [test-ends-an-answer](test-ends-an-answer.md) fixed the case of a server that once answered such prompts.

**How it shows.** A server says 500 to every prompt over 50,000 bytes. Each such question goes to another seat, for a redraw. No answer is wrong.

**It has since been fixed** by [the second option below](../what-a-release-serves.md).

**Why it was left open.** The node sees the same whether its own machine is sick or every server of its release fails that length, as with a context too large for the memory.

| Option | Outcome |
|---|---|
| Leave the draw when the test fails at a user's length | If the whole release fails there, one user takes out every seat, with one question each. That breaks the promise that questions which fail take no seat out |
| Test the whole context at the start, so that such a release never serves | Measured with SmolLM2-135M on two busy cores: 800 tokens took 4 s, 4,000 took 26 s and 8,000 took 97 s. A start may take 2 minutes. It would also stop releases that serve their users' prompts well |
| Test it later, in the background | On llama.cpp one long prompt stalls all open answers, and every seat of such a release would leave together |

**Test.** `model.TestAServerThatNoLongerReadsLongPromptsIsGivenUpAndDoesNotStart`.
