# Which model servers a node serves

**The problem.** A node served any server that spoke OpenAI's API. If it learned nothing of the server, it carried on with no check of the chat template and a guessed list of 29 control tokens.
Two tests that were expected to fail showed the result: a message left out in silence, and a user's `<odd_turn>` read as a control token. The manual's example turned llama.cpp's shared caches off, and no code required that.

## Who decides

Development fleets must keep their stand-ins, so something must say which kind of fleet this is. Only the platform has a trust root, and the operator can edit that file: a quote does not name the root.

| Option | Verdict |
|---|---|
| The platform refuses | An edit of one unmeasured file turns every check off, unseen. And upgrading a platform would stop running releases |
| The platform tells the node, which then relaxes its checks | The same edit, with the same effect |
| A measured key, such as `"unchecked": true` | Sound, but every development configuration would need it, and it says nothing that the arguments do not |
| **The measured arguments alone decide whether the node is strict. The platform's word only lets a configuration that fails start at all** | Chosen. A configuration that passes is held to every check in any fleet. One that fails is in the log for anyone to see, and `release reproduce` fails on it |

So the kind is read from the arguments (`serve` first means vLLM), and the server must then call itself that. The manual's llama.cpp example passes unchanged.
`approval draft` does not run the check, since it reads no release entries. The monitor does not either.

## The lists

A list of forbidden options was not tried: llama.cpp has several hundred, each with a variable in the environment, and it reads `--cache_ram` as `--cache-ram`.

| Left out | Why |
|---|---|
| `--context-shift`, `--keep` | They drop a part of the prompt |
| `--cache-reuse`, `--slot-save-path`, vLLM's `--kv-transfer-config` and offloading | More caches |
| Speculative decoding | llama.cpp has kinds that keep n-grams. We have not read which are shared, so draft models are out too |
| `--kv-unified` | One question can take the others' room. It is llama.cpp's default without `--parallel`, so the platform [then gives it one slot](bugs/shared-context-fails-sound-chats.md) |
| `--config`, `--models-preset`, `LLAMA_ARG_*`, no `--model` | Options from elsewhere |
| `--trust-remote-code`, plugins, `LD_PRELOAD`, `--tokenizer-mode` | Other code, or a tokenizer that is not the one in the files |

vLLM 0.36 names a photo by its hash unless both the prefix cache and the processor's cache are off, so both were required, although the node salts each request. [The node now names each photo itself](prompt-cache.md#vllm).

Its cache of compiled schemas was a surprise. We timed xgrammar 0.2.9 alone, on one thread with 100,000 random tokens, for grammars A, A, B, A:

| Limit of the cache | Milliseconds |
|---|---|
| 512 MiB | 955, 0.05, 4.9, 0.04 |
| 0 | 976, 0.06, 1,056, 919 |

A schema can hold a user's own list of medicines, so we require 0. It costs a compilation for each change of schema, and it still keeps the last one. [A comment in each schema](bugs/vllm-keeps-the-last-schema.md) now closes that, except for tools.
vLLM's other backends for schemas were not looked at. No real vLLM has been started with these lists.

## Control tokens

vLLM's API does not list them. The node reads the tokenizer's files, and so gets the server's read-only view of the measured paths: Hugging Face's cache links each file to another folder.
Only tokens that are marked special count, with the template's marks as before. Some tokenizers add plain HTML tags as tokens, and a user's table should stay as it is.

The guessed list is gone, and so is counting tokens on unknown servers.

## The reason for a refusal

A node's own error went only to the platform's standard error, so `status` said "exit status 1". A node now sends its reason before it exits, and only if it has not yet asked for a quote.
