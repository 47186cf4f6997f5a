# The model saw a clear PNG as black, and one frame of an animation

**Found by** a model, while it looked for other faults of the kind of the sideways photo.

**How it showed.** Black writing on a transparent ground gave the log probability of an all-black picture. A GIF of two frames was answered.

**Cause.** llama.cpp decodes one frame to three channels, and drops the rest.

**Fix.** For llama.cpp the node lays a picture that is not opaque on a ground, and rejects an animated GIF or PNG.

**Cost.** The node decodes each PNG that has an alpha channel, as most screenshots do.

**Test.** `model.TestLlamaSeesAllOfAClearOrAnimatedPictureOrRefusesIt`.

**See also** [white-ground-hides-writing](white-ground-hides-writing.md).
