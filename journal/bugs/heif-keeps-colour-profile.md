# A HEIF or AVIF kept its ICC profile

**Found by** an independent test of the clients, by a model. Script: `t2-heif-keeps-colour-profile`.

**How it showed.** A profile's description, with a name and a serial number, reached the model server in 2 of 2 files. JPEG, PNG, WebP and TIFF lost theirs.

**Cause.** Every `colr` box was kept as part of the picture, but one kind holds a whole profile.

**Fix.** The profile's bytes are blanked. Its box stays, since a file may mark that as essential. So the profile's length still shows, as that of each blanked box does.

**Test.** `photo.TestAHEIFLosesItsColourProfile`.
