# An app on each client, from the manual alone

A model that wrote none of the clients or their pages built an app on each, outside the checkout, at `42fad32b`. It opened the source only to fix what it had found, and to assemble a Robolectric build, for which the manual gave no steps.

The fleet came from `blindlot up`, with three pools. The built-in engine answers at once, so it can show no stream or cancel. Two pools therefore ran a mock model server, which wrote a word each 100 ms after a random ID, counted its open and cut answers, and described each file that it was sent.

## What was built

| Client | Installed from | Killed in mid-answer | Own storage | Files |
|---|---|---|---|---|
| Go | A clone | `SIGKILL` | AES-GCM over `DirStorage` | Sends photos, refuses the rest |
| The proxy, with OpenAI's SDK for Node.js | `make build` | `SIGKILL` of the proxy | | Refuses PDF and M4A |
| Python | The wheel, and a git URL | `SIGKILL` | | Converts |
| Node.js | The tarball, and a git URL | `SIGKILL` | | Converts, but for recordings |
| Chromium, bundled by Vite | The git URL | The browser was closed | | Converts |
| Kotlin on a JVM | `kotlin/jvm/build.sh` | `Runtime.halt` | A map, through the binding | Sends photos, refuses PDF |
| Kotlin under Robolectric | `kotlin/aar.sh linux` | Only the flow was cancelled | | Not tried |
| Swift on Linux | `make c-library` | `SIGKILL` | A dictionary, and then a full one | Sends photos, refuses PDF |

Each named a chat, streamed, cancelled, and met typed errors. After each cancel the mock had no open answer, and after each kill the next process read the same random ID. All but the Robolectric app read a call's stage times.

The three converting clients got 26 files: PDFs that were sound, locked, cut, empty, of 64 and 65 pages and of 40 MB; HEICs that were sideways, cut and of 67 megapixels; and recordings in four formats, cut, and of 11:55 and 13 minutes.
The author's name reached the model in none. The slowest refusal took 3.1 s, for 13 minutes of sound in Chromium. 64 pages took 2 s in Python, 8 s in Chromium and 20 s under Node.js.

Of 39 variants of `device.json`, the command and the npm package each read 15 and refused 24, with the key or the syntax error named.

## Start and first answer

Each is a new device, with its first tokens, in ms. Three cores ran the fleet and the app, on a machine with a load average of 240 to 660 and a disk whose syncs took up to 350 ms. So these show only the order.

| Client | Runs | Start | First answer |
|---|---|---|---|
| Go | 6 | 1 to 11, and once 205 | 61 to 197, and once 1,266 |
| The proxy | 6 | 12 to 33 | 50 to 121 |
| Python | 6 | 7 to 15, after 590 to 730 to import it and the SDK | 52 to 114 |
| Swift | 6 | 4 to 12 | 101 to 196 |
| Kotlin on a JVM | 6 | 40 to 52 | 177 to 310 |
| Kotlin under Robolectric | 3 | 172 to 182 | 175 to 231 |
| Node.js | 6 | 368 to 906 | 432 to 935 |
| Chromium | 3 | 1,039 to 1,460 | 374, 491 and 4,762 |

Chromium's slowest was not traced. In a slow Go call of the same minutes, the stage times gave 1.7 s to the device.

**The WebAssembly's start has no cheap gain.** The file is 17.9 MB. Under Node.js, validating it took 46 to 109 ms, and Go's initialisation 87 to 255. With every function compiled beforehand the initialisation took 45 ms, and the compiling 302 to 536.
So most of the start is the engine's compiling at each first call, as [was found before](webassembly.md). No Go function had over 15 ms of the profile.

## Faults

| Found | Cause | Now |
|---|---|---|
| `chatHeaders(7)` gave no name. Any number lost its first and last digit, so the chats 121 and 222 would share a node. The manual suggests a database's ID | The function cut the quotes off `JSON.stringify(name)` | A `TypeError`. Python, whose error spoke of bytes, has the same words |
| Of two calls under one answer's name, the first failed after 60 s, and blamed the gateway | It could not believe `replayed`, which a gateway may say as it likes | At that refusal it reads the storage, where a later call has raised the counter. It failed after 167 to 251 ms in three runs |
| An empty file, or a sign-in page saved as a PDF, was told that no part may be a file | The converters passed it on to the Go client | They say that it is no PDF or HEIC |
| `rejected: rejected: this model makes no transcriptions` | The node wrapped a refusal twice | Once |

We first compared the stored counter with that of the refused message. That is wrong for a call that seals twice: its own second record outranks its first messages. The call now compares with the record that it last wrote or took up, secret included.
An SDK retries `interrupted`, so two of its calls take the answer from each other. In three runs with a 4 s answer, both got it twice, and once one failed after 4.3 s.

## Stumbles in the manual

| Stumble | Now |
|---|---|
| Both ways to install Python's extra failed: `*.whl[media]` is no pattern of the shell's, and pip 23 refuses `name @ git+file:///` | Two commands that were run |
| A browser could not reach a fleet from `blindlot up`, and said only `unavailable` | The flag for a throwaway profile |
| A named answer that was asked again without `stream` was a new answer | The page names that field |
| Nothing said that a plain fleet cannot show a long stream | Said at the top |
| Python's `details` was taken for a dictionary, and JavaScript's did not say that it is a promise | Their types and fields |
| Swift's `Storage` had no signatures, and `complete` no type for its JSON. Both guesses failed to compile | Given |
| A Swift program that was built with the unpacked toolchain did not start by itself | Use `swift run` |
| "The binding" was never explained. Kotlin takes no `Storage` but through it | Explained |
| No steps for one's own tests under Robolectric | A row, and a link to the script |
| The stage times had no format or unit | An example |
| Half of a WebM passed, where a damaged file was to be `rejected` | Stated. A browser's recording states no length, so nothing shows the cut |

The five pages went from 9,900 words to 7,700, by `wc -w`. What is left is mostly limits and formats. One row left the table of times: a client's first eleven questions of 3 KB took Go 11 ms, to which Chromium added 35, or 39 with DevTools, and Node.js 40.

Not tried: a phone, Gradle, Xcode, a real model or Whisper, and any browser but Chromium.
