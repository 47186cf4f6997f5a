# The node's own grammar

**Problem.** llama.cpp turns a schema into a grammar that is narrower than the schema. A model that is kept from a valid value writes another, which passes the node's check.
Three rounds had rewritten schemas one keyword at a time. No rewriting reaches the server's rules for numbers, or its order of properties.

**Decision.** The server gets no schema to compile. The node makes GBNF that is no narrower than the schema, with [one exception](#wrong-guesses), and its check decides the rest.

## Answers

- An object is one state machine over all members of a union. A name leads to one state, and so does a tag's value. Optional properties may stand anywhere, so with a rule for each member, a tree's ways would double at each level.
  With one way into each value, the count of a schema's ways, and its refusals, could go.
- Work is bounded for the whole request. Rules are written from the outside in, and those past the bound allow any JSON. The worst of 24 hostile schemas took 0.3 s.
- The marks of reasoning come from the prompt that llama.cpp writes to go on from an answer with reasoning. That gives the server's own idea of them, for gpt-oss and Gemma 4 too.

## Calls

llama.cpp refuses a grammar beside tools that may be called. Build 9222 was tried.

| Way | Result |
|---|---|
| Go on rewriting tools' schemas | Numbers stay cut, and the parser of tags still trims texts. The model reads whatever is rewritten |
| `tool_choice: none`, the node's grammar, and the node parses | The prompt still shows the tools, and calls come as text. **Chosen** wherever the node can learn the template's form and read samples back |
| Hide each schema behind a `$ref` to any value, and fail a number that may be cut | Works with every template, but leads the model to nothing. **Chosen** for the other forms |

About 130 public chat templates were tried on a tiny model. The node learned the form of calls from those of Qwen 2.5 to 3.8, Qwen3-Coder, GLM 4 to 5.2, Nemotron 3, Llama 3.1 and 3.2, and recent Mistrals.
gpt-oss, Gemma 4, LFM2 and Mistral NeMo are left to the server. No trained model that calls tools was to be had.

## Evidence

Real llama.cpp let a model write each of 1,492 valid cases of the JSON Schema Test Suite unchanged: 503 of 2020-12, 209 of its formats, 451 of draft 7 and 329 of draft 4.
Those are the cases that the node's check takes, with up to five properties, which the test offers in every order. It first writes `"additionalProperties": true` where that is implied. `-schema-suite DIR` runs them, and `-schemas N` runs more seeds of the property tests, in `internal/node/model`.

## Wrong guesses

- Free white space. A model that may not write what it prefers writes white space until its limit, so a schema's grammar bounds it.
- Further properties wherever the standard allows them. Under pydantic's default, with no `additionalProperties`, SmolLM2 invented properties up to its limit in 3 of 3 answers, where the last release finished.
  So an object that names properties gets no others unless it asks for them. That is the one place where the grammar forbids a valid value, and `schema.TestKnownIssueAnObjectGetsNoFurtherPropertyUnlessItSaysSo` shows it.
  Where it asks, only four may come before the required ones, since the prompt does not show an answer's schema, and the model would never come to them.
- The rules for any JSON first drew on the same bound of work as the rest, and allowed only `{}` once it was spent. The test of hostile schemas found that.

## Costs

- A schema with no `type` may now get a value of any type. A model that means 2.5 for an integer is `rejected`, where it was made to write 2 or 25.
- With the templates that are left to the server, nothing leads a model to a tool's schema. That server's grammar still forbids `\/`, and its parsers of tags may trim a text.
- Making the grammar of a schema of 1.5 KB takes 3 ms. A constrained request on a template with reasoning takes one more `/apply-template`. A node's start takes a few short answers more.
