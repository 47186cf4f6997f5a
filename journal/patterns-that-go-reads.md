# Patterns may use what Go reads

**Problem.** One `\p{L}` in a tool that was neither strict nor called failed the whole request. So did `(?i)`, `\b`, named groups and `^a$|^b$`. An independent test, by a model, found that.
The node took only a list of portable constructs, from the time when model servers compiled the patterns. It has since [spelled each one itself](own-grammar.md).

| Option | Outcome |
|---|---|
| Add `\p` to the list | The next construct fails in the same way |
| A backtracking library, for look-around too | A user's pattern could then take exponential time in the node, and no grammar can spell it |
| **Take what Go's parser reads** | Chosen. `[]`, `[^]`, `{,3}`, `\Q` and `\1` stay refused, since languages read them differently |

Only a schema that the node checks needs its patterns. In any other tool, the grammar leaves out a pattern that it cannot spell. zod's `base64` now passes, and its three strings that look ahead do in such tools.

A grammar cannot spell `\b` or an anchor in mid-pattern, so it passes over them, and the check decides. The old way to open a pattern's ends would have been too narrow for those: it forbids `zb` under `(^a)?b`.
A seeded test now compares the grammar with Go's matcher on such patterns.

**New ways to make the node work.** `\pL` is three bytes and over 600 ranges, and under `(?i)` Go's parser walks through every character of a range. So a request may have 256 classes of Unicode, and a range beyond ASCII under `(?i)` counts as three.
At those bounds, the check and the grammar together took 0.2 s and 0.7 s on a busy machine (`BenchmarkCostliestPatterns`).

**Tests.** `schema.TestAPatternMayUseWhatGoReads`, `TestAGrammarAllowsEachMatchOfAPatternWithAssertionsAnywhere` and `TestAToolThatIsNotStrictMayHaveAnyPattern`.
`model.TestLlamaIsLedByAPatternOrElseLeftFree` shows real llama.cpp the patterns on which its own compiler hangs or crashes.
