# Completing a PDF changed some fields and fonts

**Found by** an independent test, by a model, of [the new converter](../faithful-files.md).

| How it showed | Cause | Fix |
|---|---|---|
| A ticked box arrived empty, and two radio buttons both chosen | With `NeedAppearances`, an old value outranked a button's state | The state wins. If all of a field's buttons are off and its value is not, the file is rejected |
| A box with the value "No" arrived ticked | With no pictures, any value but `Off` was a tick | Only `Yes` or `On` is, and any other is rejected |
| 2.5 mg in a row of boxes read as 250 | Alignment and padding were dropped | Both are kept |
| "0.125" became "0.12" above "5" | A word was broken before its type shrank | A box breaks no word, and a field of one line none at all |
| "Warfarin 7.5 mg" became "aai . m" | A font that is written in place was completed once for each drawing, in one shared dictionary | Each has a copy |
| An outlined VOID vanished | A font of type 3 is only filled | Such a file is rejected |
| A scan arrived black | Nothing checked arithmetic JPEGs or faxes | The first are rejected, and Group 4 is decoded |
| Sound files were refused | Go's decoder fails on a progressive JPEG with restarts. A space needed a font, and an emoji a glyph. Any type cut a large page. A deleted mark looked lost | That JPEG's markers are checked instead. An emoji is written as its code point. The cut follows the smallest type. The file's own table says what was deleted |

The tester's cases also had a percentage that became its fraction, and a raised 9 that joined its 10. Both are now kept.

**Tests.** Files in `interop`'s table, and `pdf.TestAFieldOrMarkIsDrawnAsTheWordsThatItStandsFor`, `TestANumberInANarrowBoxStaysOnOneLine`, `TestADeletedMarkIsNoDamage` and `TestALargePageIsCutOnlyIfItsTypeIsSmall`.

**Left.** A comment in Hebrew is still refused. So is a reference to a deleted mark if the file's tables are packed, since only plain ones are read to tell a freed object from a lost one.
