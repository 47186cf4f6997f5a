# The ranges of requests

The node passed on values that its servers mishandle, took an event for a token, and let servers do seconds of work before they refused. Independent tests, by models, showed wrong answers and ended nodes on the real llama.cpp 9222 and vLLM 0.36.

## One table of ranges

Package `model/ranges` has each option's range for each server. It began in `wire/chat`, but the phone links that, and has no lines to spare. A test holds the phone's own check to the table. A value with a plain meaning is mapped, and any other is refused by name. To narrow the allow-list itself would have refused, on llama.cpp, biases and temperatures that it serves.
`testkit/oddrequests` reads the same table, so a new option's ends are tried without anybody remembering to. It also makes seeded requests, which `e2e` plays beside a steady chat.

Three minutes on llama.cpp played 2,400 requests, and five on vLLM 200, on a machine that was several times oversubscribed. No server ended. The steady chat waited at most 1.1 s and 14 s.
The first run on vLLM showed that it takes 128 `stop_token_ids`, where the table said 4,096. Two failures on llama.cpp were the test's own: a phone with a deadline of 5 ms gives up just before it, so the test now cancels.

In a longer run on vLLM, the steady chat's eleventh question waited 46 s, while two more vLLMs and a simulation had those cores at a higher priority. That run logged no times of its requests. In its hour vLLM never crashed, and none of the other 3,227 steady questions waited over the limit of 30 s. An hour on llama.cpp passed: 18,726 steady questions waited at most 1.7 s.
A replay that did log them was still at the ranges' ends by then, and that question took 4 s. Through the ends and the first 47 seeds, none of 107 took over 9.6 s. So the stall did not repeat, and its cause is not proved.

## Telling merged tokens apart

| Option | Why not |
|---|---|
| Give vLLM the stops | It searches the reasoning too, and takes only four |
| Tokenize an event's text again | A model need not write the tokenizer's own cut, so the usage would differ |
| `return_token_ids` | The first event repeats the whole prompt, and each split needs calls of `/detokenize` |
| **Log probabilities, whenever there is a stop** | Chosen. An app that asks for them needs the split anyway, so one path serves both |

An entry's token is not always what the text shows: a parser takes out marks, and a character can span tokens. So the split looks for each token within the next 32 bytes, and gives the last one whatever is left. The text is never changed.
Requests with no stop pay nothing. Their merged events still count as one token for the node's padding and its test's rate.

## What a grammar costs vLLM

These are CPU times of xgrammar 0.2.9 on one thread, with 49,152 tokens, on a busy machine. A usual model has three times as many. Runs were stopped at 8 s.

| Constraint | Compilation, ms: before | Now | Slowest mask, ms: before | Now |
|---|---|---|---|---|
| `[a-z ]{1,30}`; `[a-z ]{1,100}`; `.{1,200}` | 242; 856; 2,563 | As before | 4 | 4 |
| `.{1,500}` | 2,244 | 15 | 4 | 0 |
| `[\p{L} ]{1,140}` | Over 8,000 | 35 | | 0 |
| 30 fields of `[\p{L} ]{1,200}` | Over 8,000 | 1,042 | | 0 |
| `(\w+\s?)+` | 6 | 24 | 138 | 4 |
| `(.\|ab){1,200}` | 4 | 15 | 924 | 0 |
| 60,000 `prefixItems` | Over 14,000 | 18 | | 4 |
| 200 open objects of 20 properties | Over 8,000 | 1,769 | | 4 |
| 100 patterns of 50 classes each | Over 8,000 | 1,578 | | 0 |
| An `enum` of 15,000 texts | 5,301 | As before | 4 | 4 |

A place costs 5 to 15 ms if its class has the small letters, and next to nothing for digits. So a grammar has a weight by its classes and rules, and stays exact up to about 2.5 s for a pattern.

- To widen every count, as for texts in JSON, would have turned `[a-z]{1,8}` from a limit into a reason to reject.
- A first weight looked for a class directly under a count. The tree has a row of one there, so nothing was widened.
- A weight by each rule's text missed the names of open objects, and would have counted those of tools, which are cheap. Names now weigh where they are made.

A cancel still stops no compilation, so a user can cost a server some seconds of one core for each token.

## Parsers

Where the node can part reasoning itself, any parser of vLLM's can only do harm. To have the platform leave the option out would have served reasoning as the answer under an older node.
We first refused only a parser that failed a sample, so that releases which follow the last manual would still start. But `qwen3` changes an answer only in a merged event, which no sample shows. So the node refuses them all there, and the upgrade has a step for it.
