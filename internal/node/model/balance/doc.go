// Package balance schedules the turns of one seat over its model servers. It chooses each turn's server, decides when a long prompt
// may be read, and says when the seat should turn new chats away. It has no I/O and no clock, so drill/capacity drives it as the node does.
//
// A turn's choice depends on its own chat's record, and on sums over all turns. So it reveals how busy a server is, as any wait does,
// and nothing of what another chat has cached. Every size is an estimate, and a wrong one costs only time.
// journal/filling-the-gpus.md has the figures behind each rule.
//
// # Choosing a server
//
//   - A chat begins, or is no longer cached: the node gives it the server with the least to read and the most room.
//   - A later turn comes: the node sends it to the server that has it cached. It moves if that one has no memory for
//     it, or so much to read that starting again elsewhere is sooner. It also moves to a free slot once one turn waits
//     at home for every 16 slots.
//
// # Short prompts first, and open chats first
//
// These rules hold only with vLLM. None changes a draw.
//
//   - A prompt is long: vLLM reads one chunk of it in each step, and short prompts get the rest of the step.
//   - Several are long: the node sends a server one at a time, the shorter first. It holds none for over 10 s. One with
//     a schema or tools goes at once, since vLLM must first compile its grammar.
//   - Answers fill 85% of the seat's cache: the seat says busy to new chats. A phone that has a redraw to spare moves,
//     and any other asks again and is let in.
//   - They fill 90%: it says busy to every chat that it does not know. A chat whose history was edited, or whose app
//     has restarted, counts as new.
//
// Both refusals follow vLLM's own gauge, and need over a quarter of the slots to be taken, so that a few long chats
// cannot close a seat. The platform sets the chunk, as --long-prefill-token-threshold, unless the release gives that
// option. It is 1,280 tokens, or five eighths of a given --max-num-batched-tokens, up to 1,536. There is none without a
// config.json, or for a model whose photos vLLM must read in one step and may not fit, such as Molmo or PaliGemma. The
// node polls vLLM's /metrics, so the platform drops --disable-log-stats. llama.cpp reads prompts in its own order, and
// a seat of it is busy only when its slots are taken.
package balance
