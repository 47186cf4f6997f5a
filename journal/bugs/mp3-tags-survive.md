# An MP3 kept the tags in its middle and at its end

**Found by** an independent test of the node and its connectors, by a model. Script: `mp3-tags-survive`.

**How it showed.** Joined files, an ID3v2.4 tag at the end and Lyrics3 kept a name and a position.

**Cause.** Known tags were cut from the file's ends, and all between was kept.

**Fix.** The cleaner [copies only the frames](mp3-cut-and-tags.md).

**Test.** `photo.TestAnMP3KeepsAllItsFramesAndNothingElse`.
