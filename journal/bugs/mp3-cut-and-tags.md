# An MP3 lost the end of its sound, or kept its tags

**Found by** an independent test of the node and its connectors, by a model.

**How it showed.** A recording with an APE tag lost as many bytes of sound as the tag had: 15 s of 30 with a cover. Joined files, an ID3v2.4 tag at the end and Lyrics3 kept a name and a position.

**Cause.** Known tags were cut from the file's ends, and all between was kept. The loop took an APE tag's header for a second footer.

**Fix.** The cleaner walks the frames by their headers and copies only those. Among stray bytes, such as a cover in a tag with no header, it needs three matching frames in a row. A frame that was cut short and then tagged is dropped. Files from ffmpeg, at seven sample rates, decode to the same samples before and after.

**Cost.** Free-format MP3, whose headers give no size, is refused. So is AAC, which passed for MP3.

**Test.** `photo.TestAnMP3KeepsAllItsFramesAndNothingElse` (500 seeded files), `photo.FuzzCleanRecording`.
