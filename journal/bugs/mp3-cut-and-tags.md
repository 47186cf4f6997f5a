# An MP3 lost the end of its sound

**Found by** an independent test of the node and its connectors, by a model. Script: `ape-tag-cuts-recording`.

**How it showed.** A recording with an APE tag lost as many bytes of sound as the tag had: 15 s of 30 with a cover.

**Cause.** The loop that cut tags from the file's ends took an APE tag's header for a second footer.

**Fix.** The cleaner walks the frames by their headers and copies only those. Among stray bytes, such as a cover in a tag with no header, it needs three matching frames in a row. A frame that was cut short and then tagged is dropped. Files from ffmpeg, at seven sample rates, decode to the same samples before and after.

**Cost.** Free-format MP3, whose headers give no size, is refused. So is AAC, which passed for MP3.

**Test.** `photo.TestAnMP3KeepsAllItsFramesAndNothingElse` (500 seeded files), `photo.FuzzCleanRecording`.

**See also** [mp3-tags-survive](mp3-tags-survive.md).
