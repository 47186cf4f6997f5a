# A model server's options could name files that were not measured

**Found by** a model, reading the known issues.

**How it showed.** A release with vLLM's `--chat-template /usr/share/a.jinja` passed the check of its options. The platform's own look at the arguments missed folders and relative paths. Neither `approval draft` nor the monitor ran the check.

**Cause.** The sandbox shows the system's files, and the check knew only some of the options that take a path.

**Fix.** We went through every allowed option and variable: llama.cpp's by its help, and vLLM's without running it.

| Server | Can name a file | Now |
|---|---|---|
| llama.cpp | `--model`, `--mmproj`, `--lora`, `--lora-scaled`, `--chat-template-file` | Listed, as before |
| | The other shards of `NAME-00001-of-0000N.gguf` | Each must be listed |
| vLLM | The model, `--tokenizer` | Listed, as before |
| | `--chat-template` | Listed, or text with a `{` that as a path stays in the empty working folder |
| | `--generation-config` | Listed, or `auto` or `vllm` |
| Both | `PATH`, `LD_LIBRARY_PATH`, `CUDA_HOME`, `TZ` | Unchanged. They reach measured files or the system's programs and libraries, which the threat model leaves to the machine's image |

The other values are numbers, keywords, patterns or JSON. A listed path with `..` now covers nothing, since a link before it changes where it leads. `approval draft --add` and the monitor run the check.

**Cost.** Outside a development fleet, `approval draft --add` reads the whole log.

**Test.** `launch.TestARefusalSaysWhatToChange` and `e2e.TestOnlyADevelopmentFleetServesAnUncheckedModelServer`.
