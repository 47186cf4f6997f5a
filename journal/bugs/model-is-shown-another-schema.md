# Some models were shown another schema than the app wrote

**Found by** an independent test, by a model.

**How it showed.** Llama 3.1 and Mistral read `"required": []` for a tool with two required arguments. Gemma 4 read a property named `$ref`.

**Cause.** The node hides a schema from llama.cpp's own grammar with references. It hid each property, and shortened `required`, for every template, though only those that write each argument by itself need that.

**Fix.** The node learns whether a template writes arguments as one JSON object, and then adds a reference only at the root. A free object is shown with empty `properties`.

**Tests.** `TestATemplateThatWritesJSONShowsAllOfTheAppsSchemaUnchanged`.
