# Ordinary files and transcriptions were refused

**Found by** an independent test, by a model.

**How it showed.** A PDF after a byte order mark was "no PDF", and an AAC or FLAC with an ID3 tag was taken for MP3. Vercel's SDK with any option, and OpenAI's with `stream: false`, were refused for a field that "might identify the user". `en-US`, or a note of over 10 minutes, got only vLLM's status 400.

**Cause.** Files were told by their very first bytes. The list of a transcription's fields lacked what SDKs add, and the node's limit was above vLLM's.

**Fix.** Both clients look past text before a PDF, and past ID3 tags. Those fields are accepted, and a language loses its region. The node refuses by name a recording that vLLM would not decode. It does not raise vLLM's limit, which would need a new variable in each release.

**Test.** `TestClientsConvertFilesOnTheDevice` in `interop`, with `after-a-byte-order-mark.pdf` and `tagged.*`; `transcription.TestWhatSDKsAddChangesNothing`; `model.TestARecordingThatVLLMWouldNotDecodeIsRefusedByName`.
