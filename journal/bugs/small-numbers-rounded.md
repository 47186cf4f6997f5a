# Gemma 4's templates showed small numbers rounded

**Found by** an independent test, by a model.

**How it showed.** `2.5e-7` in an earlier call reached the model as `0.0`. Under that model's first template, so did one in a tool's result.

**Cause.** The node quoted numbers that lose digits in `tojson`, which keeps six. These templates print the value itself, with six decimals. Results were not looked at, though llama.cpp parses them for that template.

**Fix.** A number is quoted if either way would change it. When it starts, the node tries whether the server rounds a result's numbers, and then quotes those too.

**Test.** `schema.TestANumberThatATemplateWouldRoundIsQuoted`. Results were tried only with the real template, which is not in this repository.
