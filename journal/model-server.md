# A real model server

The node had only fronted our own test server. We put llama.cpp's `llama-server` (build 9222, CPU) behind it, with a four-layer model of
random weights (11 MB), and asked through `blindlot proxy`. Its answers are noise, but its sockets, slots, caches and logs are the real ones.

## What held

| Check | Seen |
|---|---|
| Streaming | 400 tokens came as 403 events over 3.0 s, ending in `[DONE]` |
| Cancelling after 2 s, streamed and not | The server used a whole core until then, and none in any half second after |
| A marked question, answered, cancelled and refused | In no file of the cluster, the phone or the server's folder. The server had written 0 bytes to disk, had `/dev/null` for output, and listened on no TCP port |

## What broke

**The prompt cache read out other people's questions.** It is on by default, and each reply says how many tokens were found there. Asked directly,
after "I have HIV and take dolutegravir", the server answered "I have HIV and x" with `cached_tokens: 23`. A phone could extend its guess a token at a time.
The manual had only said to give no argument that shares a cache.

| Option | Why not |
|---|---|
| Tell operators to pass `--no-cache-prompt` | It is a default that a request can override, and a hostile phone does not run our scrubber |
| Remove the count from replies | The time to the first token tells the same |
| **The node turns the cache off in each request, and refuses requests that name those fields** | Chosen. Through a node, such a pair now gives 0. A conversation pays for its whole prompt at every turn |

The field for vLLM, `cache_salt`, has not been run against vLLM.

**Nearly all the code was outside the measurement** unless the operator thought of it. The program is a thin front for 20 libraries beside it,
and a configuration that listed none was accepted. Before each quote, the platform now reads the process's mappings and refuses any
executable file that is not listed. The system's own library folders are exempt: requiring libc would have taken down every fleet that
followed the manual's example, at its next platform upgrade. Confining the server with Landlock would cover scripts and child processes too.
It was not built, since we could not try it on vLLM, which writes caches and opens local ports.

**The installation had no digest**, because it holds links to its own subfolders, as Python environments do. Such a link is now a line of the digest. Other digests are unchanged.

**`up` never became ready.** It gave its trial question 3 s for the whole answer, and this model never stops. It now waits for the first byte.

Left: llama.cpp answers 500 to an image that the model cannot read, which the node cannot tell from a fault. The phone tries a second seat, and reports `unavailable`.
