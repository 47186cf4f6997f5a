# A receipt can name a trust root that was never logged

**Found by** an independent test of the trust root's successors, by a model. **It is not fixed.**

**How it showed.** The app team signed a version 2 that trusted another hardware authority, and logged a harmless one. A receipt with the first in place
of the second, and a made-up machine, passed `blindlot verify`.

**Cause.** A receipt holds the device's stored view, which has each successor without its proof of inclusion. The phone checked that proof once, under an earlier checkpoint.

**What a fix needs.** A phone cannot keep those proofs current unless each view brings them again. The manifest could name the hash of the root in force, under
its extensions, which changes the controller and what is logged. Neither would stop this forger. Whoever holds the threshold of offline keys can sign a successor with
a log key and witnesses of their own, and then make a whole log in which it is included. Such a receipt would differ only in naming a checkpoint that the public log lacks.

Until then, compare a receipt's successors with `blindlot trust-root show`, or verify it with that output as the trust root.
