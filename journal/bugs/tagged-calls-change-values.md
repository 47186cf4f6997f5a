# Calls that are written as tags lost null and white space

**Found by** independent tests, by a model.

**How it showed.** With a template in Qwen3-Coder's manner, null for an optional text came as `"null"`, a list beside a text came as a text, and a text lost its first space or line break.

**Cause.** llama.cpp's parser takes any value that may be a text for one, and trims one character after the tag's own line break.

**Fix.** [The node reads such calls itself](../own-grammar.md#calls). It removes only the white space that the template writes, and takes what reads as another value that the schema allows for that value.
Tags cannot tell null from the text `null`, or from `None` if the template spells it so. Null wins, unless an `enum` lists the text.

**Tests.** `model.TestTheNodeReadsCallsInEachTemplatesForm` and `TestAValueBetweenTagsIsWhatTheModelWrote`.
