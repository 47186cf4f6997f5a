// Package model is the engine that fronts a local OpenAI-compatible model
// server, such as vLLM or llama.cpp, which the platform has measured and launched.
//
// Outside a development fleet the server is llama.cpp or vLLM, with options that are known to be safe (see launch.Model.Check).
// It is reached only through a Unix socket, and gets only requests that were rebuilt from package chat's
// allow-list, within the measured limit of tokens. The engine streams from it, and so sees whether an answer
// makes progress and how it ends: one that is cut short or empty ends in a typed error. The server's own words about a failure
// go nowhere, since they may quote a question. Test questions tell a question's fault from the server's.
// A turn may reuse what the server has read of its own chat, and of no other.
//
// # What the server must show
//
// A server lists its model as owned by "llamacpp", with the size of its vocabulary, or by "vllm". Unless vLLM only
// embeds, its /tokenize must show no message that its chats lack. The node reads vLLM's control tokens from
// tokenizer.json, tokenizer_config.json and special_tokens_map.json. It does not start if the server reports cached
// tokens for a test question that allowed none, or if reasoning would reach apps as the answer.
//
// A configuration that passes launch.Model.Check must show all this in any fleet. One that fails it is served only if
// the platform's trust root is marked for development, so an operator who forges that mark still needs a logged release
// that "approval draft" refuses. A server of any other kind gets no check of its chat template, and only spellings like
// <|end|> are kept from becoming control tokens.
//
// # Keeping chats apart
//
// With llama.cpp the node chooses each request's slot, and allows reuse only in the chat's own. When a slot is needed,
// the server saves its chat to a folder in memory, from which the least recent go first. The platform adds
// --slot-save-path and undoes --no-slots for that. A text to embed goes to any slot, so a server with --embeddings has
// no cache.
//
// With vLLM each chat has its own cache_salt, and its own name for each photo and recording. vLLM keeps the last
// grammar that it compiled, so the node salts each grammar too. Each turn then waits for its own compilation, about 0.3
// s of CPU for 20 strict tools. A transcription takes no salt.
//
// # Working around the servers
//
// Many of vLLM's parsers for calls drop a call's text, so the node starts beside none but "hermes". Without a
// --reasoning-parser, vLLM must tokenize each prompt of a model that reasons twice. For llama.cpp:
//
//   - A model that reasons between two marks, such as <think> and </think>: the node has the server render the chat and
//     go on from that prompt, and parts the reasoning from the answer itself. llama.cpp's chat endpoint would trim an
//     answer's start, and drop an answer such as <. Only the white space that the template writes after a mark is left
//     out.
//   - A schema, pattern, grammar or tools, in a release with --reasoning-budget: the node leaves the budget out
//     wherever it gives the server a grammar, since llama.cpp can abort on the two together.
//   - Embeddings, from a decoder in several slots of llama.cpp that was not started with --pooling last: the node sends
//     the server one text at a time, since it pools only the end of a text that it reads beside a shorter one. The
//     server embeds only between chats, so under steady chats each text may wait for one to end, with no bound on the
//     whole wait. Give embeddings a pool that gets no chats. If the model's file names pooling by the last token, give
//     that option too, and a request's texts run side by side.
//   - Embeddings, from a decoder that was not started with --pooling mean or cls: the node runs them while nothing else
//     does, after overwriting each of the server's slots. Chats come first, so embeddings take none of the node's
//     slots, and are busy if no gap comes within stall, or beyond as many requests as slots and queue together.
//     llama.cpp would otherwise go on from another question's prompt. If such a model has a recurrent state the node
//     does not start, since llama.cpp aborts on a repeated text.
//
// # Whose fault a failure is
//
// After a plain failure the phone tries another seat. After model-failed it does not, since the question might end the
// next node too.
//
//   - The server refuses the question with a status such as 400 or for a cause that the node knows, and then answers
//     the test: rejected, unless a test has failed in the last minute.
//   - The server fails it twice before its first token. It answers the test in between, and afterwards answers it with
//     as much text and as high a limit of tokens as the question had: model-failed, unless a test has failed in the
//     last minute.
//   - The server refuses that second test: model-failed.
//   - The server stalls on a schema or tools; or reports an error in such an answer, or that it cannot parse what its
//     model wrote, and then answers the test: model-failed.
//   - The server crashes while it holds the question, before or after its first token: model-failed. So it is if
//     vLLM reports an error, and then that its engine is dead.
//   - The server is killed: a failure, but model-failed before the first token with over 32 megapixels. Failing that,
//     it is model-failed for each such question with a photo or recording if the kernel's count shows a kill for lack
//     of memory. 30 s of sound count as about one megapixel.
//   - The server fails in any other way, breaks off, gives no finish reason, or makes no progress for stall: a failure.
//
// # The test
//
// The test's answer has up to 48 tokens. After a failed question with a photo it has a photo too, and after failed
// embeddings it is a text to embed, if the model served that when the node started. A model that only embeds gets a
// text to embed, and one that only transcribes gets a second of faint noise. A node starts only once its server has
// passed the test, a prompt that fills its context to within a 64th, and each of the release's questions. It repeats
// the test after each failed question, and when no answer has kept the rate for 10 to 30 s.
//
// If the server has no slot to spare, its last one is only lent to a question. That answer reaches the phone once it is
// whole or another has ended, and begins again if a test needs the slot.
//
//   - A test fails, or has waited first_token: the node turns new questions away as failures, lets the open answers go
//     on, and repeats the test every second until it passes.
//   - Questions have been turned away for 10 s, and for first_token no test has passed, no answer has kept the rate and
//     no prompt has been read. Or answers to questions have been wrong for 10 s: the node says that it is not ready, so
//     its seat leaves the draw until a test passes. Open answers go on. This alone does not count against a release.
//   - Three failures in a row with no answer open, or a test stalls while no answer makes progress. An answer that has
//     stood still for stall does not count as open: the node ends. The platform starts the node and its server again.
//
// # Several servers
//
//   - A server crashes, or fails the node's test: the node takes out that server's slots, and has the platform launch
//     it again. Its chats move, and are read again.
//   - A server fails a question before any output: the node tries one other server, which costs the phone no redraw. A
//     question that has stalled, or may have crashed a server, goes to no other, and a kill counts as a crash.
//   - Some servers are not ready a minute after the first: the node starts without them, and adds each when it is.
//   - No server is left that takes questions or has one open: the node ends.
package model
