# Reading calls without guessing

**Problem.** Between tags, a text has no quotes and no escapes. The reader guessed where a text ends and what type it has, and independent tests, by a model, found finished calls that were wrong in five ways.
A text was cut at a quoted `</parameter>`. It swallowed the next argument, or the next call, if its closing tag was missing. `"250.10"` became a number that the schema forbade. A call with no opening mark passed for words.

To count the whole kind, a seeded test writes valid calls in six forms, and then drops or doubles each mark in turn. The app must get the calls that were meant, or an error.

| Form | Slips, of 150 seeds | Wrong or lost calls in `3c689641` | Now | Still read as meant, then and now |
|---|---|---|---|---|
| JSON after a mark | 10,584 | 600 | 0 | 900, 900 |
| Bare JSON | 7,056 | 1,200 | 0 | 900, 900 |
| A name, then JSON | 3,528 | 600 | 0 | 300, 300 |
| Tags, as for Qwen3-Coder | 19,270 | 5,240 | 0 | 894, 1,500 |
| Keys, as for GLM, in each of two layouts | 18,696 | 2,492 | 0 | 298, 292 |

With 3,000 seeds, none of 1,571,785 slips was wrong. That test runs the reader with no grammar, which would prevent many of the slips.

## Where a text ends

| Option | Outcome |
|---|---|
| End it at the template's whole ending, with the line break | Mends the cut text, but not the swallowed ones, and nothing in GLM's form |
| Fail a text with a line that opens another of the tool's arguments | Misses the swallowed call, and a call on one line |
| Fail every text that holds a mark | Safe and short, but XML with a `<function>` element could no longer be an argument |
| **Fail it unless no slip can explain the mark** | Chosen |

A value ends at a closing tag that the next argument's tag, or the call's end, follows. A text may quote a closing mark only in mid-line, under a template that gives each tag its own line. It may never hold an argument's opening tag.
The reader fails the call as soon as it sees such a mark, since the grammar would keep the model in the text until its limit.

The layout must be the template's, or all on one line. `<parameter=a>`, a line break and `x</parameter>` could be a text that ends in that tag and lacks its own. Indented tags and CRLF leave it open which white space is the text's.

The grammar had to change too. It forced a call's end after the first closing tag, and a forced end looks like any other. It now lets the text go on.
**That has a cost.** A model that leaves out a required argument after a text used to be forced to write it. Now it runs on into the text, and the call is `rejected`. One token after the tag, `</function>` and the `</config>` of a text look alike, so no grammar has both.

**Wrong guesses.** The test found two. We took a single line break between the tags for an empty text, but with its `>` dropped, `drug` and the text `xyb>` read as an empty `drugxyb`.
The first fix of that passed 150 seeds, and seed 287 gave a well-formed call with an unknown name. The reader now refuses a name that the grammar would.

## What type a text has

The grammar's members are wider than the schema. That is safe for a grammar, and wrong for a choice.

| Option | Outcome |
|---|---|
| Teach the members `not` | Leaves patterns of names, inner types, ranges, `oneOf` and conditions |
| Validate each value alone | Leaves a union whose tag comes later, and `if` |
| Fail whenever both readings are valid | Fails `null` for every optional text |
| **Validate the whole call under each reading** | Chosen. Members only rule readings out |

From the first unsure value on, a stream gets the arguments at the call's end. The node tries the likelier readings, then all texts with each changed back where that fits, and then every combination of up to 12. One answer's bound on validation holds for the search.

A tool that is not strict had no validator, and may have a careless schema. It is compiled only when a value is unsure. That check passes over `format` and over keywords that cannot decide a type, and takes `STRING` and `str` for `string`.
It gives up at anything else that it cannot read. **So a call of such a tool now fails if it has an unsure value and also breaks its schema**, where it used to reach the app.

**What no reader can tell.** Where the schema allows both readings, `5` is the number. A text that holds the closing tag and then a further argument is a valid call with another meaning.

## A call with no opening mark

Users of Qwen3-Coder report that form in about one call of five, so an error would be a poor answer. Where a tag holds the tool's name, that tag now begins a call too. The grammar does not bind such a call, and a strict tool's check still does.
At first such a call needed no closing mark either, as others do not. An independent test then ended an answer with "If you ask me to, I write:" and an example, and the tool ran. With neither mark, the answer now fails.
If a call is required, the grammar lets the answer end only after one with the mark, so the model would log a dose twice. Then, and in the other forms, the answer is `rejected` if its words hold part of a call.

**Tests.** `model.TestAnAppGetsTheCallsThatWereMeantOrAnError`, the others in its file, and on real llama.cpp `TestLlamasModelMayQuoteAClosingTag` and `TestACallWithoutItsOpeningMarkIsMadeUnlessACallIsRequired`.
All use scripted models. How often a trained model meets these errors has not been measured.
