# An unfinished WAV lost all its sound

**Found by** an independent test that replayed public reports about model servers, by a model. Script: `unfinished-wav`.

**How it showed.** A WAV whose data size was still 0 reached the model as 44 of 64,044 bytes.

**Cause.** The samples were taken for unknown chunks, and dropped.

**Fix.** A size of 0 that no chunk follows means the rest of the file. If a size ends the samples where no chunk, tag or padding follows, or a second WAV does, the file is refused: the rest may be sound or a tag, and either guess can do harm.

**Test.** `photo.TestAWAVKeepsAllItsSoundOrIsRefused`.

**See also** [wav-tags-pass-as-sound](wav-tags-pass-as-sound.md).
