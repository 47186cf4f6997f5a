# A browser's answers failed when its connections ran out

**Found by** an independent test, by a model. Scripts: `browser-relay-loss-breaks-answers` and `browser-nineteenth-answer-is-offline`.

**How it showed.** With three relays, the loss of one broke 4 of 16 answers. With no fault, a nineteenth answer failed as `offline` after 30 s.

**Cause.** Chromium opens six connections to a server and queues further requests. The client took that for silence, and nodes stopped the answers whose resumes were queued.

**Fix.** A question waits for a place before its call begins. There are six for each relay of a region but one. They are Web Locks, so tabs share them and a closed tab frees its own.
A response may now run 8 MiB ahead of the app. Otherwise an app that opened thirteen streams before it read any would wait for ever.

**Test.** "questions wait for the places that another tab has", in `interop.TestNPMInTabs`.

**Costs.** With three relays a browser has twelve answers open, where it had eighteen. The count comes from `device.json`, and does not follow a later trust root. The loss of two relays at once can still break answers: in the script `browser-loses-two-relays`, 6 of 12 failed as `interrupted`, and none of 6.
