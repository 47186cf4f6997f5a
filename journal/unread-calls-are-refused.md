# Tools whose calls the node cannot read are refused

**Problem.** The node [binds and reads calls itself](own-grammar.md) where it can learn the chat template's form. It left other forms to llama.cpp: those of gpt-oss, Gemma 4, LFM2 and Mistral NeMo.
Four open bugs lay on that path, and nowhere else.

| Bug | What had been tried |
|---|---|
| [Answers and texts lost white space and last tokens](bugs/server-read-calls-alter-answers.md), with status 200 | A watch on each token's name, which saw only tokens that were lost in part. Five other attempts failed |
| The model could not write `\/` in some places | A pattern in the schema that hid the tool's own, for 310 characters of prompt a tool |
| [A token past a call's mark aborted the server](bugs/token-past-trigger-crashes-server.md) | Refusing `logit_bias`. The model's own tokens still did it |
| [A chat with `logprobs` kept its slot](bugs/unstreamed-chat-keeps-slot.md) after its phone had gone | Three attempts |

Numbers such as `5e-05` already failed the call there, and nothing led the model to a tool's schema.

| Option | Outcome |
|---|---|
| Go on mending | The node never sees what the model wrote, so it can neither mend nor notice the rest |
| Keep the path behind an option | The wrong answers and the crash stay for whoever sets it, and the crash ends other users' answers |
| Teach the node each form | Right in the long run. IDs are a small step, but channels and Gemma's syntax each need a reader and a grammar. Not built |
| **Refuse a request whose tools may be called** | Chosen. About 230 lines went, and the node now always streams from its server |

**Cost.** Those models have no tools. They still chat, take schemas, and see tools and earlier calls under `tool_choice: none`.
A template whose call begins with the tool's bare name, with no mark, takes tools only if a call is required.

**Tests.** `model.TestToolsWhoseCallsTheNodeCannotReadAreRefused` has real llama.cpp's model write the three texts that crashed the server or were altered.

## Reasoning that is left in the text

With `--reasoning-format none`, a schema [kept a model from reasoning](bugs/schema-stops-unparted-reasoning.md) if several marks ended that reasoning, and a stop string would end it.
No client of ours wants reasoning in an answer's text, so a release may no longer have that value, nor `deepseek-legacy`.
Where one mark ends the reasoning, the node now parts it even if the server would not. Like any unlisted option, the two values still pass in a development fleet.

## Objects that do not mention further properties

The grammar [closes them](bugs/open-object-never-ends.md), since a small model that may add properties never stops. Opening them again failed 3 of 3 answers then, and was not tried anew.
The answer always fits its schema. What was wrong is that the model read an open schema and wrote under a closed one, so a tool's schema is now shown with `"additionalProperties": false` wherever the grammar means that.
That costs 29 characters of prompt for each such object. An answer's schema is never shown, so there it stays a limit. No trained model that calls tools was at hand to show a difference.
