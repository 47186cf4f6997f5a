# The node, not llama.cpp, looks for stop strings and reasoning

## The problem

llama.cpp's stream omits text that might have begun a stop string or a mark, if the answer ends there, and the log probabilities of all tokens that it ever held back.

## The options

| Option | Outcome |
|---|---|
| Do not stream when a request has `stop` or `logprobs` | Dropped. A cancel would free no slot, and in a trial the whole answer was wrong too: with a stop, "Eat" had no entry, and a held token's entry had another's text |
| Ask for the raw text beside the parsed one, with `verbose` or `return_tokens` | Tried. The chat endpoint of build 9222 passes over both |
| Use `/completion` with a rendered prompt | Not tried. The node would have to take over photos, the tokens to preserve and the budget for reasoning |
| **Send no `stop`, and `reasoning_format: none`** | Chosen. Each token then comes in an event of its own, with its entry |

At a stop the node hangs up, so the server's count of tokens never comes. `timings_per_token` gives the same count in each event. `n_probs` in place of `logprobs` lets the server stream beside tools.

A wrong guess was that the unparted text would be verbatim. Under a template with reasoning and calls, the server still trims white space from an answer's start, and none of five options stopped that. So `/completion` [was taken after all](bugs/answer-loses-its-first-space.md).

## What it costs

A model that reasons has each prompt rendered once more. The server may write a few tokens after a stop before it notices the hang-up.
Reasoning no longer ends in the line break that the template puts before the closing mark.

## What is left

- Where only the server can read a model's calls, or the marks around its answer, it still holds back what may begin one.
