# PDFs, HEIC and recordings become JPEG and WAV on the device

Patients could send none of a lab report, an iPhone's photo or a voice note as their phone makes it. The phone refuses a PDF, since its metadata cannot be removed. llama.cpp reads no HEIC. Chromium records only WebM and MP4.

## Where to convert

| Option | Against it |
|---|---|
| In the node | Three large parsers would read strangers' bytes beside other users' questions, and the metadata would have left the device |
| In the Go client | Its WebAssembly would grow by PDFium's 4 MB and libheif's 1.5 MB, and would need a runtime for those inside it |
| A function that the app calls | The usual SDK code, which sends a `file` part, would still fail |
| **In `fetch` and in the httpx transport** | It is written twice, so one test runs the same files through Node.js, Chromium and both Python clients |

The result still passes the Go client's allow-list and cleaners, so a mistake here cannot send a tag. What the converters do not recognise goes on unchanged, to be refused there.
Only a request with one of four strings in it is parsed, so text and JPEG pay for a search.

The decoders are optional. They are over 20 MB, libheif is under the LGPL, and the AAC decoder for Node.js is under the GPL. An app that lacks one gets `rejected`, with the package's name.

## Converting once

A later turn keeps its cache only if its earlier messages have the same bytes. Each decoder gives the same bytes again, which the test checks with a second chat. So the memory of 64 MiB saves only time, and a restart loses nothing.
That memory could tell one user of a shared client, by a quick answer, that another has sent the same file. So its key holds the chat's name and the sender.

## What went wrong

- libheif-js's classes print "Could not parse HEIF file" on standard output, which broke the test's driver and would break any program that speaks there. The package calls libheif's functions instead.
- Debian's `heif-enc` wrote the first test photo's rotation only in EXIF, where an iPhone also writes `irot`. That photo would have tested nothing.
- `import(…).catch(…)` is optional to Vite and esbuild, but webpack then failed every app that lacked the decoders. With `try` it only warns. All three were tried by hand, with and without them.
- FFmpeg opens playlists, which name other files and URLs. The wheel allows it only containers of sound.

In JavaScript a recording is decoded whole before its length is known, since a browser's recorder writes none. A small file of many hours can thus use up the tab's memory. The wheel stops at the limit.

## Transcriptions

| Choice | Why |
|---|---|
| vLLM, and not whisper.cpp | The node already knows vLLM's options, socket and errors. A third kind of server would need its own list of safe options, so none was tried |
| Only a release with `only_transcribes` and no prompt cache | vLLM takes no salt for a transcription. With a cache, a quick answer could show that someone else had sent the same sound |
| The node streams from vLLM, though the app gets one JSON | vLLM hears 30 s at a time, and its whole answer does not say if a stretch met the limit of 448 tokens. Each stretch ends with a finish reason, so a stream that is cut between two looks whole to the chats' reader. The node therefore demands the usage that ends it |
| The proxy reads the form, and Go's `RoundTrip` does not | The phone had 3 of its 30,000 lines left, and this takes about 120. So Go, Kotlin and Swift apps cannot transcribe yet |

whisper-tiny is a poor listener to espeak's voice. Of five drugs it spelled only insulin rightly, and heard "a sprint", "fantasyland", "Moraphine" and "Ibu Profen". The test says insulin, so it shows that sound arrives whole, and nothing about a model's fitness for patients.

## No recordings under Node.js

We later dropped `@audio/decode`, since installing it brings AAC, AC-3 and DTS decoders under the GPL, and its WebM decoder depends on those too. Under Node.js a recording must now be WAV or MP3, and any other gets an error that says so. Browsers and the wheel convert as before.
`node-web-audio-api` is under the BSD licence and has the browser's interface, but it takes 51 MB, needs the system's ALSA library, and refused our M4A with "missing moov atom".
