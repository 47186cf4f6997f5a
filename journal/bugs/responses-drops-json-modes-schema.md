# The Responses API dropped a schema

**Found by** an independent test of the clients, by a model. Script: `responses-drops-json-modes-schema`.

**How it showed.** A schema beside `json_object`, or one level too high in `text`, was dropped. An answer that broke it was `completed`.

**Cause.** Only `json_schema` was translated, and unknown keys were refused only at the top level.

**Fix.** The schema is passed on, and an unknown key of `text` is refused.

**Test.** `openai.TestNoSchemaIsDroppedFromText`.
