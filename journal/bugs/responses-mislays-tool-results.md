# The Responses API swapped or emptied tools' results

**Found by** an independent test of the model's answers, by a model. Script: `responses-mislays-tool-results`.

**How it showed.** An app gave two results in a chat's form, out of order, and got status 200. With `"role": "tool"`, a weight of 70 and an age of 40 reached the model swapped. With `content` in place of `output`, both were empty.

**Cause.** The translation read only the fields that each type of item should have, and took a missing one for an empty one. A result with no known ID counts by its place.

**Fix.** A chat's roles and calls are refused, and so is any item that lacks the field for its text: the same mistake emptied a user's message and a call's arguments.
A result is paired by its ID wherever that stands: in `tool_call_id`, in `id`, or as the `id` of the call's item. In a chat, `call_id` counts for `tool_call_id`. Each of those swapped results too.

**Tests.** `openai.TestAnItemWhoseTextWouldBeDroppedIsRefused`, `openai.TestResultsOutOfOrderKeepTheirCalls` and `chat.TestAResultKeepsAnIDInTheResponsesAPIsField`.
