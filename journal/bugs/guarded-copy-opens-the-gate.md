# Asking for the guard again kept an upload going with no view

**Found by** an independent review, by a model, before any release had it.

**How it showed.** A later turn's envelope had reached its node, and its photo went up slowly. The relays gave no view and forwarded no other message. The upload went on past the 25 s that a view lasts, so a revocation could not stop it.

**Cause.** Each message that asked a relay to vouch for the view opened the gate for 25 s, before the relay had answered. That is safe only for the first envelope: if its relay refuses, no node has the photo's key.

**Fix.** Only the first envelope's guard counts. Once the gate has shut, the question fetches a view.

**Tests.** `scenario.TestAskingForTheGuardAgainKeepsNoUploadGoing`.
