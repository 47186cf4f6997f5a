# What reaches a model, and how an answer ends

The phone checked only a chat's top-level fields, and the node refused four by name. So a photo's position, a speaker's account name and a part's
`uuid` reached the model, schemas were sorted, one typo in a pattern ended llama.cpp on two nodes, and an answer cut at its limit was sealed as whole.
All figures here are from a 32-core machine that was busy (load 40 to 90), with llama.cpp build 9222 and a tiny random model.

## One allow-list, as types

| Option | Verdict |
|---|---|
| Decode into `any` and prune, as before | Maps lose order, and 30 MB of `{}` took 4.4 GiB |
| Copy tokens through a table of rules | One pass, but the node and the Responses API both need to edit a request |
| **Go types, read with the JSON v2 library, with lists that check each item as it is read** | Chosen. The types are the list, and what they have no place for cannot be encoded. Schemas stay raw, and so in order |

Five chats of 30 MB of `{}` now take the proxy to 308 MiB, and one takes a node to 128 MiB. Five real 30 MB photos at once take a node to 723 MiB and the proxy to 1.1 GiB:
5 and 7.7 times the bytes, garbage included. The node's binary grew from 10.7 to 12.1 MB, with the other work of these days.

It costs time. The old scrubber never looked inside a photo, and the proxy added 0.65 ms to one of 400 KB. It now adds 2.5 ms, spread over scanning the string,
base64 both ways and copies. Reusing the old base64 after the cut would need padding inside each format to keep its alignment, and was not tried.

## Photos

Re-encoding would lose quality, take far longer than the question, and need an HEVC decoder. So each format is rebuilt from the parts that a decoder needs.
HEIF and TIFF hold offsets, so their needed parts are copied into a file of zeros and nothing moves. Colour profiles go from JPEG, PNG and WebP; HEIF keeps its own, which a decoder may insist on.
Bytes in no camera's format pass the phone, since the built-in engine hashes anything, and a model's node rejects them.

Seven small tagged files and a fuzzer passed the first version. A hundred photos from real cameras (ianare/exif-samples) then showed that it damaged 29: `bytes.TrimRight(scan, "\xff")`
reads its cut set as text, and trimmed every high byte. Now all 100 are cleaned, the 87 JPEGs that Go decodes and the 5 HEIFs keep their pixels exactly,
and exiftool finds only structure, orientation and two colour profiles. No real DNG was to hand.

## Questions that end the server

We first checked patterns with Go's parser and refused circular references. Then we sent llama.cpp random schemas, patterns and grammars that had passed the checks.

| Round | Sent | Crashed or hung | What it found |
|---|---|---|---|
| Go's parser alone | 275 | 12, where the run stopped | Two parsers disagree: a lone `]` or `}` loops for ever, and `{,3}` crashes |
| A portable subset of patterns | not counted | 9 or more | A grammar that allows no token aborts: `[z-a]`, `"\x00"` |
| No unwritable character | 5,173 | 4 | A `minimum` of 2^63 − 1 |
| Bounded numbers | not counted | 2 | Empty ranges, such as `minItems` over `maxItems` |
| No empty range | 14,080 | 2 | `"maxLength": true` |
| Counts must be counts | 28,641 | 0 | |

Two more kinds are refused on reasoning alone: unions whose ways to match double at each level of the answer, and grammars that refer to themselves, which can do the same.
A wrong guess: a grammar 8,000 brackets deep did not crash this build.

That history says that the list is not complete, so the node also assigns blame. When its server crashes, questions that had no token yet and were the newest, or had media or a schema,
are `rejected`, and so end no second node. An innocent one among them is lost, which we accept. A server that was killed from outside blames nobody: the platform ends its node at once.
Someone who finds a new crash can still end one node for each token.

## Whose fault is a 500?

llama.cpp says 500 to a photo for a model of text. Parsing its messages would tie us to one server, and counting failures let 82 bad photos halt a rollout.
The node asks a test question instead. If that is answered and the question then fails again, the question is at fault. Only failed tests end a node.
The signal to the controller is the node's exit, which it already understood; a new health flag was agreed and then dropped.

The first release's phones took the new code `rejected` to a second node, as they do any code that they do not know. They now get `malformed`.

## Counts that show no question

The operator knows when each question ran, so a counter that moves at once tells what became of it. Rounding shows the question at each step. A node publishes its counts once for each 16 questions.
