# vLLM gets the node's grammar, calls, stops and prefill

**Problem.** The node left schemas, tools, stops and a last message of the assistant's to vLLM, and had never met a real one with them. A model-run comparison with vLLM 0.36 on a CPU found nine faults, all of which the node already prevented on llama.cpp.

| Kind | What `3c689641` gave | Cause in vLLM |
|---|---|---|
| A leak | A right guess at another chat's schema or tools was answered sooner | With `patternProperties` it falls back on Outlines, which caches by a regex that has lost the node's salt. Tools could not be salted at all |
| Changed values | `"P"` for Paris under `^P`. A dose of 0.0000005 became 0.000000 in a strict call, with status 200 | xgrammar's compiler of schemas forbids valid values |
| Lost calls | The second of two required calls. Any call beside a schema | Its grammar has no line break between calls, and none for a call beside a schema |
| A lost start | After `1, 2, 3, 4,` came `1, 2, 3` | It begins a new turn unless it is told not to |
| Refusals | `uniqueItems` and five formats; a stop that the reasoning holds; five stops; an unknown effort | It cannot compile them, searches the reasoning, takes four stops, and has a new form of error |

## Options

| Option | Outcome |
|---|---|
| Mend each fault in the request: rewrite schemas, mark tools | The compiler would still narrow values that nobody has found yet, and tools cannot be salted, since the model reads them |
| The node's grammar for answers, and vLLM's for calls | Prototyped. It left strict tools narrowed and their cache open |
| Render with `/tokenize`, and go on by `/v1/completions`, as the node does on llama.cpp | No parser could interfere, but that route takes no photos, so there would be two paths. Not built |
| Have the platform strip the parsers from vLLM's arguments | A new platform would then break the tools of an old node. And the node knows fewer forms of reasoning than vLLM does |
| **The chat route with `tool_choice` none and the node's grammar. The node reads calls and applies stops, and vLLM's parser parts the reasoning** | Chosen. `noteBinding`, `learnCallForm`, the trials, the readers and the stopper are llama.cpp's, unchanged. `render` has a second way, by `/tokenize` and `/detokenize` |

## What it took

- **Marks that are special tokens.** vLLM compiles a plain grammar against a vocabulary without them, so a model could never begin its call. The same grammar inside a structural tag gets the whole vocabulary. The test's model has such marks.
- **Newer parsers of calls drop a call's text under `tool_choice` none.** We guessed that the trial at the start would see that. On the real server with `qwen3_coder` it passed, and a call after some words was then lost with status 200.
  That parser knows a mark by its token, and a model under a grammar may spell it with others, which is the likely cause. So the node now does not start beside any such parser but `hermes`. To serve with tools refused would have lost them in a rollout with no halt.
- **A start of JSON.** vLLM's grammar sees nothing of the prompt. The tests' GBNF machine moved into the product, runs over the start, and writes its stacks out as a grammar. Leaving the rest to the check alone would have rejected most such answers, since the model never sees the schema.
- **A start of an answer turns reasoning off.** Otherwise the parser waits for a closing mark, and takes the answer for reasoning.
- **`stop: ["\n"]` would still give an empty answer** if the parser's `\n\n` after the reasoning stayed in the text. The node leaves it out, except under a pattern, where the grammar has no room for it and it is the answer's own.
- **White space at the end.** With one call allowed, or after a forced value, the model filled the 130 characters that the grammar left it and met its limit. A grammar now ends with at most two line breaks. With none, a model that meant `5\n` could write `50`.

## A wrong guess: that a grammar which is cheap on llama.cpp is cheap on xgrammar

The first version passed its cases, and would have been ruinous. xgrammar works out in advance which tokens fit within one rule. A token that leaves the rule must be tried at each step, on the thread that all answers wait for.
The node wrote a text as a repeated rule of one character, so nearly every token left it. These are CPU times of xgrammar 0.2.9 on one thread, with 49,152 tokens. A usual model has three times as many.

| Grammar | A token's mask, mean ms: first version | Now | Compilation, ms: now | vLLM's own |
|---|---|---|---|---|
| JSON mode | 23 | 0.11 | 139 | |
| A record with a text | 11 | 0.04 | 99 | 6 |
| `maxLength` 60 | 16 | 0.08 | 124 | 10 |
| `maxLength` 1,000 | 155, and up to 610 | 0.06 | 140 | 9 |
| A pattern with no anchors | 38 | 0.04 | 123 | 1 |
| One tool; 128 tools | 5.7; 6.6 | 0.03; 0.04 | 297; 564 | |
| Seven properties and any others | 27 | 7.6 | 230 | 188 |

A text is now `plain* (escape plain*)*`, for both servers. For counted lengths no exact form was cheap:

| Form | Mask, ms | Compilation, ms |
|---|---|---|
| `(plain \| escape){1,1000}` in place | 160 | 115 |
| `plain{0,1000} (escape plain*)*` | 0.13 | 2,370 |
| vLLM's own, which forbids escapes | 0.02 | 10 |
| That, or any text with an escape | 0.02 | 15, but a model past the limit is pushed to write an escape |
| **No count** | 0.06 | 140 |

So on vLLM a length over four is left to the check. A model that writes too much is rejected, where it used to be cut off in the middle of a word.

## The leak

One chat sent a private word in its schema or tool. Other chats then sent the right word and a wrong one, through the fabric, to the real server. These are ms for two tokens, as the median and range of eight, on an overloaded machine.

| Constraint | `3c689641`: right | Wrong | Now: right | Wrong |
|---|---|---|---|---|
| A schema with `patternProperties` | 431 (303 to 547) | 1,290 (870 to 2,127) | 658 (570 to 803) | 667 (510 to 780) |
| A strict tool | 733 (536 to 992) | 1,023 (637 to 1,400) | 1,214 (897 to 1,378) | 1,170 (752 to 1,499) |

## What an independent test found

A model that wrote none of this tried it afterwards.

| Tried | Outcome |
|---|---|
| 421 of the node's grammars on xgrammar, token by token: zod's and pydantic's schemas, 150 seeded ones, their remainders, text beyond ASCII, and five forms of calls | All compiled, and no valid text was forbidden. |
| The masks of 15 patterns | `^(\S+\s?)+$` took 260 ms of CPU a token, `^(\w+\s?)+$` 167 and `^[A-Za-z]+(\s[A-Za-z]+)*$` 17, where vLLM's own grammar takes 0.02. A pattern that repeats words now keeps only its characters, at about 0.1 ms. The slowest of the rest, `\S`, takes 4 to 7 |
| vLLM's reasoning parsers, fed calls in three forms under `tool_choice` none, with no server | None that passed a spelled-out sample dropped a call that followed the reasoning |
| The same, fed an answer that quotes `<think>x</think>` | Without a parser of calls, those of GLM, DeepSeek V4 and Ling move `x` into the reasoning, and the answer has a hole. The node now rejects reasoning that comes after the answer has begun. A lone `</think>` is dropped with no sign. Others, such as `qwen3`, drop the quoted `</think>` only if one event also holds the real one, so a `stream_interval` makes that likelier |

**Tools beside a schema were tried again, and lost.** Agent frameworks send both, and vLLM serves them if a tool is strict, by a grammar of either calls or JSON. The node got that grammar (`experiments/calls/tools-beside-a-schema.patch`), and scripted models passed.
On the real server, the tuned model had its tool's result and meant to write "There is rain in Oslo". It never sees the schema, so it had to choose between `{` and the call's mark, and **called the tool a second time**, with status 200.
vLLM's own grammar erred the other way, and invented `{"sky": "sun"}` in place of the first call. So the refusal stays. A way out might be two passes: one free to call, and a second under the schema if the first ends in words.

## Costs

- Each chat waits 0.1 to 0.6 s of CPU for its own grammar, and a tool that is not strict now has one too. That runs beside the other answers, and does not hold them up.
- Tools beside a schema are rejected, also strict ones, which vLLM could serve. So are tools of models whose calls the node cannot read, such as gpt-oss and Mistral.
- Where the node parts the reasoning itself, a pattern that begins with a line break can be rejected, since that break is taken for the template's.
- A template that trims its messages drops the white space at the end of a start, as it does when vLLM is asked directly.

## For later work on speed

- The names of an object that allows further properties still cost up to 27 ms a token, for the same reason as above. An app's `.{1,500}` takes 2.5 s to compile.
- The node now has `/tokenize` at hand, which could replace the two probes before each chat: `renderer` already reads prompts as text.
- `continuous_usage_stats` gives a count in each event, which a `stream_interval` would need. The stopper keeps all the log probabilities of the event in which a stop begins, so it would need their offsets.
