# Bugs

One entry for each fault: who found it, how it showed, its cause, the fix or the attempt that failed, its tests and its costs.
The finders were models, testing the unchanged programs. [One entry](../open-bugs.md) lists what is still open, with each bug's test.

- [a-clock-that-leads-the-kernel](a-clock-that-leads-the-kernel.md): A clock that leads the kernel's looked like a queue
- [abandoned-named-answer-holds-rollout](abandoned-named-answer-holds-rollout.md): A rollout waited ten minutes a seat for answers that nobody read
- [absent-phone-stalls-relays](absent-phone-stalls-relays.md): One long-absent phone stopped every other
- [added-machine-keeps-stolen-one-in](added-machine-keeps-stolen-one-in.md): A new machine got a stolen one's name and key
- [added-machines-get-anothers-address](added-machines-get-anothers-address.md): New machines got the last one's `admin_host`
- [added-seats-join-a-trial](added-seats-join-a-trial.md): Seats that were added during a trial joined it
- [added-seats-keep-old-shifts](added-seats-keep-old-shifts.md): Seats that were added to a pool with shifts did not serve
- [allof-as-object-crashes-server](allof-as-object-crashes-server.md): An `allOf` that was an object crashed the model server
- [allof-forces-the-answer](allof-forces-the-answer.md): An `allOf` of several objects forced another answer than the model's
- [allof-makes-any-value-an-object](allof-makes-any-value-an-object.md): An `allOf` of anything but objects could only be `{}`
- [ansi-file-is-misread](ansi-file-is-misread.md): A file that was not UTF-8 was misread in silence
- [answer-loses-its-first-space](answer-loses-its-first-space.md): An answer lost its first white space under a template with reasoning
- [answer-names-next-release](answer-names-next-release.md): An answer named a release that had not written it
- [answers-break-with-no-fault](answers-break-with-no-fault.md): Answers broke under load with no fault
- [any-value-becomes-object](any-value-becomes-object.md): A value of any type could only be an object
- [archive-keeps-partial-binaries](archive-keeps-partial-binaries.md): A killed archive left partial binaries
- [archive-never-checks-itself](archive-never-checks-itself.md): An archive with a flipped bit was called whole
- [archive-of-another-log](archive-of-another-log.md): The archive took another log for this one
- [archive-ready-in-witness-outage](archive-ready-in-witness-outage.md): In an outage of witnesses the archive said that it had caught up
- [archive-stops-at-tls-rotation](archive-stops-at-tls-rotation.md): A rotation of the TLS authority ended the archive
- [archive-that-does-not-restore](archive-that-does-not-restore.md): The archive reported success, and did not restore
- [archive-waits-for-binary](archive-waits-for-binary.md): The archive's entries waited for a binary
- [archive-without-head-restores-nothing](archive-without-head-restores-nothing.md): An archive that had lost its `head` file was taken for no archive
- [attacker-refused-its-view](attacker-refused-its-view.md): The drill's attacker gave up at a relay's first refusal
- [attacker-stopped-by-refused-handshakes](attacker-stopped-by-refused-handshakes.md): The drill's attacker could not see its targets past a refused handshake
- [attacker-stopped-by-resets](attacker-stopped-by-resets.md): The drill's attacker could not see its targets past a reset
- [away-zone-vouches-for-old-disks](away-zone-vouches-for-old-disks.md): A zone that had been away vouched for two old ledger disks
- [bad-bundle-outlives-good-one](bad-bundle-outlives-good-one.md): A bundle that had been refused ended a question after a good one had come
- [bad-seat-keeps-every-opening](bad-seat-keeps-every-opening.md): A bad seat kept every chat that opened with the same words
- [bad-sector-in-digest-keys](bad-sector-in-digest-keys.md): A bad sector in `digest-keys` stopped a ledger replica at every start
- [bad-sector-stops-ledger-replica](bad-sector-stops-ledger-replica.md): A ledger replica with a bad sector never started again
- [balancers-resets-look-like-overload](balancers-resets-look-like-overload.md): A misconfigured balancer's resets looked like overload
- [begun-hello-is-reset-first](begun-hello-is-reset-first.md): A relay reset resumes over TCP, and took every other hello
- [begun-json-after-words-is-missed](begun-json-after-words-is-missed.md): JSON that the app had begun after other text was not seen as begun
- [bequest-on-a-stopped-shard](bequest-on-a-stopped-shard.md): An issuer's restart beside a stopped shard held back quota of the sound one
- [binding-takes-done-for-finish](binding-takes-done-for-finish.md): The mobile binding took a bare `[DONE]` for a finished chat
- [blame-for-a-crash](blame-for-a-crash.md): A crash was blamed on innocent questions
- [blank-last-message-mixes-reasoning](blank-last-message-mixes-reasoning.md): After a blank last message, reasoning passed for the answer, or the answer for reasoning
- [blip-halts-sound-rollout](blip-halts-sound-rollout.md): A cut of 4 s at one machine halted a sound rollout
- [braces-fail-beside-bare-calls](braces-fail-beside-bare-calls.md): Words with a brace failed beside tools, under a template like Llama 3's
- [brackets-in-a-result-are-rejected](brackets-in-a-result-are-rejected.md): A tool's plain text was rejected as nested JSON
- [break-after-rotation](break-after-rotation.md): A break soon after a rotation failed questions with `token-expired`
- [break-did-not-wait-for-a-stopped-replica](break-did-not-wait-for-a-stopped-replica.md): A shard broke while a replica with a seal was still stopped
- [break-revived-spent-vouchers](break-revived-spent-vouchers.md): A break revived vouchers that had been won
- [brief-busy-blocks-sender](brief-busy-blocks-sender.md): One `busy` held a sender for 50 s beside free slots
- [browser-runs-out-of-connections](browser-runs-out-of-connections.md): A browser's answers failed when its connections ran out
- [burst-expires-in-storage-queue](burst-expires-in-storage-queue.md): A burst of questions expired together in the storage's queue
- [burst-fails-questions](burst-fails-questions.md): A burst failed questions that there was time for
- [busy-issuer-forgets-credit](busy-issuer-forgets-credit.md): A busy issuer forgot an account's credit
- [cache-test-without-a-hit](cache-test-without-a-hit.md): One seed of the prompt cache's test had no hit
- [call-name-holds-control-token](call-name-holds-control-token.md): A call's or tool's name was read as control tokens
- [call-passes-for-words](call-passes-for-words.md): A whole call passed for a finished answer in words
- [calls-give-up-at-the-wrong-time](calls-give-up-at-the-wrong-time.md): Calls gave up too early, or blamed the user's network
- [canary-becomes-current](canary-becomes-current.md): A trial on one seat became the fleet's release
- [canary-pages-while-all-is-answered](canary-pages-while-all-is-answered.md): `CanaryUnanswered` fired while every question was answered
- [cancel-overtakes-question](cancel-overtakes-question.md): A cancel that overtook its question was forgotten
- [cancel-waits-for-a-dead-relay](cancel-waits-for-a-dead-relay.md): A cancel waited 3 s for a relay that had gone
- [cancelled-chat-leaves-guard](cancelled-chat-leaves-guard.md): A chat that was given up left the cache's guard too early
- [canvas-sends-stripes](canvas-sends-stripes.md): A browser that resists fingerprinting sent noise for each page
- [catching-up-seat-marked-restarting](catching-up-seat-marked-restarting.md): A dead seat that was owed a release was marked as restarting for good
- [catching-up-unwatched](catching-up-unwatched.md): Nothing watched a seat that caught up with a finished rollout
- [changing-witnesses](changing-witnesses.md): A replica that lacked the new witness kept the lead, and stopped the fleet
- [chat-meets-many-seats](chat-meets-many-seats.md): One chat could be read by any number of seats
- [chat-page-double-click](chat-page-double-click.md): The chat page cancelled on a double click, and froze on a long question
- [chat-stranded-for-a-day](chat-stranded-for-a-day.md): A chat with no redraw was stranded for a day
- [chat-without-user-turn-draws-again](chat-without-user-turn-draws-again.md): A chat in which the model spoke first drew again
- [chats-that-open-alike-swap-seats](chats-that-open-alike-swap-seats.md): Chats that opened alike went on at each other's seats
- [cleanup-after-rollout-bars-chats](cleanup-after-rollout-bars-chats.md): Dropping the old release after a rollout barred open chats from their seats
- [clear-and-animated-pictures](clear-and-animated-pictures.md): The model saw a clear PNG as black, and one frame of an animation
- [clock-jump-drops-draw](clock-jump-drops-draw.md): A step of the clock dropped a prepared draw for free
- [close-drops-second-cancel](close-drops-second-cancel.md): Closing a client dropped its second cancel
- [closed-client-buys-tokens](closed-client-buys-tokens.md): A closed client bought tokens
- [closing-races-cancel](closing-races-cancel.md): Closing a client just after a cancel left the node writing
- [cold-start-waits-for-third-spender](cold-start-waits-for-third-spender.md): A cold start waits for a third spender
- [completed-pdfs-change](completed-pdfs-change.md): Completing a PDF changed some fields and fonts
- [conditional-property-cannot-be-written](conditional-property-cannot-be-written.md): A property under `then`, or one that was only required, could never be written
- [conditions-double-a-tool](conditions-double-a-tool.md): Each conditional rule doubled a tool
- [control-tokens-in-text](control-tokens-in-text.md): Users' text was read as the model's control tokens
- [conversion-stops-the-fleet](conversion-stops-the-fleet.md): A conversion to hardware went through though most seats failed its terms
- [copy-restarted-beside-a-wavering-disk](copy-restarted-beside-a-wavering-disk.md): A replica could never finish copying a peer whose disk was slow now and then
- [crash-beside-maintenance-stopped-a-shard](crash-beside-maintenance-stopped-a-shard.md): One crash beside a replica in maintenance stopped a shard for five minutes
- [crash-costs-given-up-batch](crash-costs-given-up-batch.md): An issuer's crash cost the batch of a request that had been given up
- [crash-forgets-a-joint-start](crash-forgets-a-joint-start.md): A ledger replica that crashed in a joint start forgot that start
- [crash-forgets-an-old-peer](crash-forgets-an-old-peer.md): A ledger replica that crashed before it had voided forgot that its peer was old too
- [crash-in-redraw-empties-budget](crash-in-redraw-empties-budget.md): A crash while a redraw was saved cost the others
- [crash-in-rollout-ends-sound-replica](crash-in-rollout-ends-sound-replica.md): In a rollout, one server's crash broke the answers on the other
- [crash-looks-like-the-users-fault](crash-looks-like-the-users-fault.md): After a crash, released phones no longer said that the question may be sound
- [crash-loop-uses-every-key](crash-loop-uses-every-key.md): A shard's crash loop used up the hour's keys
- [crash-loses-peers-credit](crash-loses-peers-credit.md): An issuer's crash also loses its peers' credit
- [crash-outruns-spare-slots](crash-outruns-spare-slots.md): An issuer's crash still cost failed batches on a slow disk
- [crash-restarts-neighbour-seats](crash-restarts-neighbour-seats.md): One node's crash restarted its platform's other seats
- [crashing-nodes-count-as-well](crashing-nodes-count-as-well.md): A rollout gave a false reason for three hours
- [credit-shows-the-way-to-a-node](credit-shows-the-way-to-a-node.md): Credit still showed the way to a node, in both directions
- [cut-answer-frees-reworded-turn](cut-answer-frees-reworded-turn.md): A cut answer freed a draw for an app that sends only the last answer
- [cut-answer-passes-for-whole](cut-answer-passes-for-whole.md): A cut answer passed for a whole one
- [cut-jpeg-passes-for-whole](cut-jpeg-passes-for-whole.md): A cut JPEG passed for a whole one
- [cut-jpeg-still-passes](cut-jpeg-still-passes.md): A cut JPEG was answered, if zeros or an end marker followed the cut
- [cut-off-issuer-misses-midnight](cut-off-issuer-misses-midnight.md): An issuer that had missed midnight said that the new quota was used up
- [cut-off-platform-starts-revoked-release](cut-off-platform-starts-revoked-release.md): A platform that was cut off started a revoked release
- [cut-tool-call](cut-tool-call.md): A cut tool call passed for a finished one
- [damaged-disks-renew-a-quota](damaged-disks-renew-a-quota.md): Two damaged ledger disks renew an account's quota
- [damaged-files-pass-for-whole](damaged-files-pass-for-whole.md): Damaged PDFs, HEICs and recordings passed for whole
- [damaged-monitor-forgets-ahead](damaged-monitor-forgets-ahead.md): A damaged state lost the checkpoints that were ahead
- [damaged-proof-stays-evidence](damaged-proof-stays-evidence.md): A damaged proof stayed as evidence against an honest log
- [dead-branch-holds-reclaim](dead-branch-holds-reclaim.md): A leader offered a dead branch for ever
- [dead-branch-no-shorter-strands-witness](dead-branch-no-shorter-strands-witness.md): A dead branch that the log has not outgrown strands a witness that restarts
- [dead-fleet-locks-out-approvals](dead-fleet-locks-out-approvals.md): A dead fleet locked out the approval that would mend it
- [dead-issuers-everywhere-burn-redraws](dead-issuers-everywhere-burn-redraws.md): An outage of every region's issuers spent all of a device's redraws
- [dead-nameserver-freezes-provider-keys](dead-nameserver-freezes-provider-keys.md): One dead nameserver kept an issuer from reading the provider's keys
- [dead-region-stays-open](dead-region-stays-open.md): A region that could take no token stayed open
- [dead-replica-stalls-rollout](dead-replica-stalls-rollout.md): One dead model server stalled the fleet's rollout
- [dead-tunnels-hold-a-question](dead-tunnels-hold-a-question.md): Connections that led nowhere held a question for 4 s
- [dead-wallet-fails-questions](dead-wallet-fails-questions.md): A wallet of dead tokens failed question after question
- [deaf-leader-closes-sound-region](deaf-leader-closes-sound-region.md): A leader that could not hear one region closed its sound pool
- [decoder-passes-for-encoder](decoder-passes-for-encoder.md): A decoder that sampled a stray byte passed for an encoder
- [deep-queue-aborts-upload](deep-queue-aborts-upload.md): Hedges put out the upload that a relay was taking
- [deep-queue-loses-answer](deep-queue-loses-answer.md): A link with a queue of 3 s lost answers
- [deep-schema-panics](deep-schema-panics.md): A very deep schema panicked the app
- [departed-seats-pick-restored-release](departed-seats-pick-restored-release.md): Seats that had left the roster chose a restored fleet's release
- [deputy-lacks-retired-signature](deputy-lacks-retired-signature.md): Witnesses that knew only a retired key did not cosign for a deputy
- [despite-leaves-revoked-chip-in](despite-leaves-revoked-chip-in.md): A draft offered --despite for a revoked chip, and that seat stayed in
- [digest-key-copied-late](digest-key-copied-late.md): A digest key that came after its config was never read
- [digest-key-retired-in-use](digest-key-retired-in-use.md): The manual's steps deleted the digest key that was in use
- [disclaimer-attracts-chats](disclaimer-attracts-chats.md): A seat that began with the app's disclaimer attracted other chats
- [documents-reach-node](documents-reach-node.md): Documents and unknown files reached the node whole
- [done-rollout-names-no-dead-seat](done-rollout-names-no-dead-seat.md): A rollout that was done did not name every seat that it had left
- [doubt-was-quota-exceeded](doubt-was-quota-exceeded.md): An account with quota left was told that it had none
- [draft-approves-revoked-chip](draft-approves-revoked-chip.md): The approval that admitted a seat never checked its chip
- [dropped-pool-keeps-its-release](dropped-pool-keeps-its-release.md): A dropped pool's seats brought its release into the first pool
- [earlier-calls-numbers-rounded](earlier-calls-numbers-rounded.md): Numbers in earlier calls reached the model rounded
- [early-photo-fails-question](early-photo-fails-question.md): An early photo made questions fail
- [early-photo-restarts-at-20-s](early-photo-restarts-at-20-s.md): An early photo's upload started again at 20 s
- [early-spender-shows-only-one-disk](early-spender-shows-only-one-disk.md): A spender that was there when two old ledger disks started showed only the one that it reached
- [ed25519-jwt-signs-out](ed25519-jwt-signs-out.md): A JWT that says `Ed25519` signed its user out
- [edited-history-draws-again](edited-history-draws-again.md): A chat whose history the app edited drew again at every turn
- [effort-changes-the-prompt](effort-changes-the-prompt.md): The node checked another prompt than the one that an effort gave
- [embedding-dimensions](embedding-dimensions.md): `dimensions` was ignored
- [embedding-holds-up-chats](embedding-holds-up-chats.md): One small embedding made every new chat wait
- [embeddings-batch](embeddings-batch.md): One batch of embeddings ended two nodes
- [embeddings-overrun-memory](embeddings-overrun-memory.md): Embeddings took many times a node's memory for answers
- [embeddings-share-cache](embeddings-share-cache.md): One phone could confirm a guess at another's question through embeddings
- [emptied-raft-file-never-starts](emptied-raft-file-never-starts.md): A log replica whose file went back while it ran never started again
- [empty-arguments-rejected](empty-arguments-rejected.md): A chat was rejected for an earlier call with no arguments
- [empty-issuers-lift-a-bar](empty-issuers-lift-a-bar.md): Two empty issuers lifted every bar
- [empty-log-asks-witnesses](empty-log-asks-witnesses.md): A new fleet often never started on busy cores
- [empty-peer-claims-witnesses](empty-peer-claims-witnesses.md): A follower that was behind claimed that the witnesses cosigned for it
- [enum-hangs-node](enum-hangs-node.md): A large enum in a union hangs a node
- [estimated-counts-refuse-chats](estimated-counts-refuse-chats.md): A server that estimated its counts had plain chats refused
- [evening-halts-sound-rollout](evening-halts-sound-rollout.md): Stopping machines in the evening halted a sound rollout
- [excepted-rollback-leaves-no-way-back](excepted-rollback-leaves-no-way-back.md): A rollback that excepted every seat left no way back
- [expression-unchecked-beside-stop](expression-unchecked-beside-stop.md): An answer to a pattern went unchecked beside `stop` or reasoning
- [extra-message-parts-or-joins-chats](extra-message-parts-or-joins-chats.md): One more message in each request gave every turn a new seat, or all chats one
- [failed-reclaim-splits-witnesses](failed-reclaim-splits-witnesses.md): A reclaim that failed once was followed by a fork
- [failed-reclaim-stalls-leader](failed-reclaim-stalls-leader.md): A reclaim that failed once stalled the log until its leader restarted
- [failed-seat-sent-back-at-every-step](failed-seat-sent-back-at-every-step.md): A failed seat was sent back ten times a second
- [failed-seats-not-sent-back](failed-seats-not-sent-back.md): Seats that failed a hotfix stayed on it
- [failed-turn-attracts-threads](failed-turn-attracts-threads.md): A seat that failed a later turn attracted every thread that opened alike
- [failover-halts-rollout](failover-halts-rollout.md): A new leader held old exits against a sound release
- [false-date-holds-victim-at-floor](false-date-holds-victim-at-floor.md): Relays that set their `Date` back held a victim at the floor
- [false-wait-for-stopped-words](false-wait-for-stopped-words.md): A request was told to wait ten minutes, and then a day
- [far-seat-ends-a-stride-later](far-seat-ends-a-stride-later.md): A seat 8 to 10 ms away ended its answers a stride after the others
- [far-witnesses-prevent-handover](far-witnesses-prevent-handover.md): Far witnesses kept a leader that could not reach them from handing over
- [far-witnesses-prevent-idle-handover](far-witnesses-prevent-idle-handover.md): With far witnesses and an idle log, a leader that was cut off from them never handed over
- [fast-clock-refused-by-old-gateways](fast-clock-refused-by-old-gateways.md): Before the gateways of `04e153e`, a phone with a wrong clock needs two relays
- [fast-clock-waits-beside-paused-relays](fast-clock-waits-beside-paused-relays.md): Calls that doubted one view waited beside a relay that was well
- [fast-clock-with-one-relay-fails](fast-clock-with-one-relay-fails.md): A phone whose clock was fast failed with one relay left
- [fields-ignored](fields-ignored.md): Fields were accepted and then ignored
- [file-changes-during-launch](file-changes-during-launch.md): A file that changed during a launch was served under the approved measurement
- [first-approval-passes-keep-floor](first-approval-passes-keep-floor.md): A first approval went under the floor with `--keep-floor`
- [first-manifest-wrong-clock](first-manifest-wrong-clock.md): One wrong clock dated a new fleet's keys days ahead
- [first-release-before-the-ledger](first-release-before-the-ledger.md): A new fleet voided its first epoch if a ledger replica started late
- [flaky-refusals-blame-the-user](flaky-refusals-blame-the-user.md): A server that said 400 at random had sound questions rejected
- [flood-resets-resumes-over-tcp](flood-resets-resumes-over-tcp.md): An overloaded relay reset resumes that came over TCP
- [floods-starve-parts-and-cancels](floods-starve-parts-and-cancels.md): A flood of parts or cancels shut out sound ones
- [forced-tool-ignored](forced-tool-ignored.md): A forced tool gave a call of another
- [fork-signed-before-blind-witnesses](fork-signed-before-blind-witnesses.md): With no witness that shows its branch, two lost disks can make the log sign a fork
- [former-node-cannot-be-dialled](former-node-cannot-be-dialled.md): A short cut in a rollout broke every answer of the former node
- [former-witness-loses-its-authority](former-witness-loses-its-authority.md): Replacing a witness still stalled the log, with no restart
- [fourth-break-raises-alarm](fourth-break-raises-alarm.md): The wait after a fourth break was called steering
- [frozen-neighbour-hangs-ask](frozen-neighbour-hangs-ask.md): A paused process that shared the folder hung the others
- [full-disk-burns-a-batch-each-run](full-disk-burns-a-batch-each-run.md): On a full disk, each run of `blindlot ask` lost a batch
- [full-disk-burns-quota](full-disk-burns-quota.md): A full disk burnt the day's quota
- [full-disk-halts-rollout](full-disk-halts-rollout.md): One platform's full disk halted a sound rollout
- [full-fleet-denies-resume-its-key](full-fleet-denies-resume-its-key.md): A full fleet denied a resume its gateway key
- [full-pool-sends-others-abroad](full-pool-sends-others-abroad.md): One full pool sent another model's questions abroad
- [full-witness-stays-ready](full-witness-stays-ready.md): A witness with a full disk said ready
- [function-result-goes-to-wrong-call](function-result-goes-to-wrong-call.md): A `function` message was given to the last call, whatever it named
- [function-results-swapped](function-results-swapped.md): Results in the role `function` were swapped
- [functions-unseen](functions-unseen.md): The model never saw `functions`
- [gateway-passes-to-revoked-release](gateway-passes-to-revoked-release.md): Gateways passed questions to a revoked release
- [gateway-sends-phone-to-issuer](gateway-sends-phone-to-issuer.md): Any gateway could send a phone to an issuer
- [gateway-without-a-shard-burns-tokens](gateway-without-a-shard-burns-tokens.md): A gateway that had lost one shard stayed in use, and cost tokens
- [gateway-without-nodes](gateway-without-nodes.md): A gateway that had just lost its nodes cost redraws
- [gateway-without-nodes-stays-in-use](gateway-without-nodes-stays-in-use.md): A gateway that reached no node stayed in use
- [gone-phone-keeps-slot](gone-phone-keeps-slot.md): A phone that has gone keeps its slot
- [grammar-changes-values](grammar-changes-values.md): llama.cpp's grammar changed values, and the result met the schema
- [grammar-hangs-node](grammar-hangs-node.md): One short grammar ended a node
- [greetings-and-drafts-confirm-guesses](greetings-and-drafts-confirm-guesses.md): Greetings and drafts confirmed a guess at another user's words
- [ground-hides-labels](ground-hides-labels.md): The node painted a chart's labels out
- [grouped-digits-change-numbers](grouped-digits-change-numbers.md): A model whose tokens hold several digits had a call's number changed
- [growing-ledger-burns-keys](growing-ledger-burns-keys.md): One pause in a growing ledger used up the hour's keys
- [guarded-copy-opens-the-gate](guarded-copy-opens-the-gate.md): Asking for the guard again kept an upload going with no view
- [guessed-opening-gets-the-secret](guessed-opening-gets-the-secret.md): A stranger at a shared proxy could confirm a guess at a chat's opening
- [half-a-part-watches-the-node](half-a-part-watches-the-node.md): A relay watches a node with half of an upload
- [halt-sends-seat-back-twice](halt-sends-seat-back-twice.md): A halt sent a seat back twice, to the release that had failed on it
- [halted-release-becomes-the-fleets](halted-release-becomes-the-fleets.md): After a restore, a release whose rollout halted was the fleet's
- [halted-rollback-repeated](halted-rollback-repeated.md): A rollback that had halted was ordered again
- [halted-rollback-returns-to-bad-release](halted-rollback-returns-to-bad-release.md): After a rollback that halted, the next rollback went to the bad release
- [handover-claimed-falsely](handover-claimed-falsely.md): A replica said that it had handed over when it had not
- [hang-excused-by-late-gateways](hang-excused-by-late-gateways.md): A release that hung its machines spread when gateways noticed late
- [hang-excused-while-finishing](hang-excused-while-finishing.md): A rollout went on while the machines that it gave the release hung
- [hanging-machines-pause-their-cure](hanging-machines-pause-their-cure.md): Machines that a release kept hanging paused the rollout that would mend them
- [harmony-tokens-pass-unescaped](harmony-tokens-pass-unescaped.md): With gpt-oss's tokens, a user's text could forge a system turn
- [heads-of-many-fields](heads-of-many-fields.md): Heads of many short fields took a relay to 1.4 GB
- [heartbeats-hold-a-photo](heartbeats-hold-a-photo.md): A relay that sent only heartbeats held a photo past its deadline
- [heartbeats-show-the-release](heartbeats-show-the-release.md): Heartbeats showed which release a node ran
- [hedged-upload-shares-its-link](hedged-upload-shares-its-link.md): Two copies of an upload shared the link to their end
- [hedges-burn-a-token](hedges-burn-a-token.md): A hedge and its first copy burned their token
- [hedges-keep-relays-behind](hedges-keep-relays-behind.md): Hedges kept overloaded relays behind
- [heif-keeps-colour-profile](heif-keeps-colour-profile.md): A HEIF or AVIF kept its ICC profile
- [heif-keeps-thumbnail](heif-keeps-thumbnail.md): A HEIF kept its thumbnails and other pictures
- [held-first-output-takes-a-chunk-along](held-first-output-takes-a-chunk-along.md): A near seat's first output could take the next chunk along
- [held-question-given-up](held-question-given-up.md): A question that was held through a burst was given up just before its turn
- [held-seats-in-a-trial](held-seats-in-a-trial.md): Seats that are held out were misjudged in a rollout's trial
- [hello-over-ipv6-minimum](hello-over-ipv6-minimum.md): The phone's QUIC hello was too large for the smallest IPv6 path
- [helm-rollback-never-reaches-broken-pod](helm-rollback-never-reaches-broken-pod.md): Undoing a Helm upgrade never reached the broken pod
- [helper-passes-answer-cut-at-limit](helper-passes-answer-cut-at-limit.md): A busy loop over `.stream()` never learnt that its answer had met the limit
- [higher-class-gets-less-than-its-quota](higher-class-gets-less-than-its-quota.md): An account that moved to a higher class got less than its quota
- [hours-denial-wins-draw](hours-denial-wins-draw.md): An hour's denial won a chat a new draw
- [http-uploads-fill-a-nodes-link](http-uploads-fill-a-nodes-link.md): A flood of uploads over HTTP took four times the memory
- [hung-disk-blocks-relays-renewal](hung-disk-blocks-relays-renewal.md): One hung log disk kept every relay from its renewal
- [hung-disk-keeps-gateway-from-keys](hung-disk-keeps-gateway-from-keys.md): A gateway whose disk hung got no new key or address
- [hung-disk-stays-ready](hung-disk-stays-ready.md): A server whose disk had hung said `ready`
- [hung-disks-stop-slow-log](hung-disks-stop-slow-log.md): A long hang stopped a log with slow clocks for good
- [hung-ledger-disk-freezes-readyz](hung-ledger-disk-freezes-readyz.md): A hung disk froze a ledger replica's health port
- [hung-monitor-stays-green](hung-monitor-stays-green.md): A monitor that hung kept its verdict green
- [hybrid-model-never-starts](hybrid-model-never-starts.md): The node's check of the cache crashed llama.cpp with a recurrent model
- [idle-http2-holds-a-megabyte](idle-http2-holds-a-megabyte.md): An idle HTTP/2 connection held a megabyte
- [instant-of-a-pools-death](instant-of-a-pools-death.md): A question spent every redraw in a pool whose gateways blamed each dead seat
- [integer-bounds-cut-numbers](integer-bounds-cut-numbers.md): A 64-bit bound made every integer one digit
- [integer-or-number-refused](integer-or-number-refused.md): A range of `["integer","number"]` with no integer in it was refused
- [interrupted-rotation-loses-log-key](interrupted-rotation-loses-log-key.md): After an interrupted `provision rotate`, its own advice deleted the log's key
- [issuer-clock](issuer-clock.md): One issuer's wrong clock signed users out, and spent tomorrow's quota
- [issuer-takes-half-a-chain](issuer-takes-half-a-chain.md): An issuer took a renewed certificate that lacked its chain
- [item-id-reads-anothers-answer](item-id-reads-anothers-answer.md): An item's ID gave another sender's answer
- [joined-mp3-loses-its-sound](joined-mp3-loses-its-sound.md): Of two joined MP3 files the model heard only the first
- [jvm-never-exits](jvm-never-exits.md): A JVM did not exit after `close`
- [jwt-without-sub-confirms-guess](jwt-without-sub-confirms-guess.md): JWTs with no subject were all one sender
- [keep-floor-counts-other-shift](keep-floor-counts-other-shift.md): `--keep-floor` counted the seats of another shift
- [keep-floor-ignores-patch-floor](keep-floor-ignores-patch-floor.md): `--keep-floor` ignored a new patch floor
- [keep-floor-race](keep-floor-race.md): Two orders with `--keep-floor` took the fleet under its floor
- [key-rotation-voids-kept-entries](key-rotation-voids-kept-entries.md): A rotation of the log's key voided the entries that witnesses keep
- [key-set-outage-signs-out](key-set-outage-signs-out.md): An outage of the provider's keys signed good users out
- [killed-phone-test-counts-resends](killed-phone-test-counts-resends.md): The test of a killed phone took a resend for a second use
- [kotlin-timeout-crashes-app](kotlin-timeout-crashes-app.md): In Kotlin a timeout crashed the app
- [kotlin-timeout-in-mid-answer-crashes-app](kotlin-timeout-in-mid-answer-crashes-app.md): A timeout in mid-answer could still crash a Kotlin app
- [kotlin-timeout-waits-for-thread](kotlin-timeout-waits-for-thread.md): In Kotlin a timeout did not bound a call that waited for a thread
- [langchain-drops-unstored-reasoning](langchain-drops-unstored-reasoning.md): LangChain lost the reasoning when `store` was false
- [large-bundle-marks-its-seat](large-bundle-marks-its-seat.md): A hostile seat could mark itself with a large bundle
- [large-named-answer-fails-every-retry](large-named-answer-fails-every-retry.md): A large named answer failed at every retry, or came from another region
- [largest-zone-dead-restart-stops-shard](largest-zone-dead-restart-stops-shard.md): A planned restart stops a shard once the largest zone is dead
- [last-seat-left-crashing](last-seat-left-crashing.md): The last seat of a rollout was left crashing, and not named
- [last-seat-out-fails-rollout](last-seat-out-fails-rollout.md): `release rollout` gave up on a rollout that was done a second later
- [last-token-leaves-sound-region](last-token-leaves-sound-region.md): A phone whose last token lay on a stopped shard paid to leave a sound region
- [late-answer-frees-retry](late-answer-frees-retry.md): An answer that came just before the app's limit freed its retry
- [late-chunks-group-answers](late-chunks-group-answers.md): A relay could group the answers of a seat that was a little late
- [late-copy-undoes-later-order](late-copy-undoes-later-order.md): A late copy of an acknowledged order undid a later one
- [late-cosigned-key](late-cosigned-key.md): A key that was cosigned late locked phones out at the next rotation
- [late-nodes-are-blamed](late-nodes-are-blamed.md): A gateway blamed live seats when all were late together
- [late-replica-voids-new-epoch](late-replica-voids-new-epoch.md): The slower of two damaged replicas voided the new epoch too
- [late-seat-hides-lent-seats](late-seat-hides-lent-seats.md): The monitor judged a pool by its last move
- [late-spender-ignored](late-spender-ignored.md): A gateway that knew nothing vouched for two old ledger disks
- [late-spender-recalls-refilled-replica](late-spender-recalls-refilled-replica.md): A late spender made a refilled replica pass for damaged
- [late-storage-takes-the-blame](late-storage-takes-the-blame.md): A question that its region had failed ended in `storage-failed`
- [late-witnesses-ahead-stop-log](late-witnesses-ahead-stop-log.md): Two witnesses on a dead branch stranded each one that restarted
- [leader-deaf-to-ledger-or-issuers](leader-deaf-to-ledger-or-issuers.md): A leader that alone was cut from the ledger or the issuers kept the lead
- [ledger-outage-blocks-resumes](ledger-outage-blocks-resumes.md): A gateway with no ledger got no resumes
- [ledger-pause-loses-quota](ledger-pause-loses-quota.md): A pause of the ledger cost an account its quota
- [ledger-replica-under-a-new-name](ledger-replica-under-a-new-name.md): A ledger replica under a new name never joined, and the next restart stopped its shard
- [left-behind-seat-forgotten](left-behind-seat-forgotten.md): A seat that a finished rollout had yet to move was forgotten by the next
- [lent-alert-outlives-retired-trial](lent-alert-outlives-retired-trial.md): `lent-seat` stayed in force after a trial's only seat was retired
- [light-phone-asks-no-opinion](light-phone-asks-no-opinion.md): The drill's light phone crashed when it had to ask a gateway's opinion
- [limits-of-a-head](limits-of-a-head.md): Two limits on heads were not kept
- [line-ends-stop-renewals](line-ends-stop-renewals.md): A `ca.pem` with Windows line ends stopped provisioning
- [live-relays-lure-phones-back](live-relays-lure-phones-back.md): Relays that outlived their region lured phones back until their redraws were gone
- [log-outage-needs-two-relays](log-outage-needs-two-relays.md): With the log down, a phone needed two relays
- [log-pause-in-zone-outage-ends-proxy](log-pause-in-zone-outage-ends-proxy.md): A pause of the log in a zone's outage stopped a proxy
- [log-restart-with-one-down](log-restart-with-one-down.md): With one of three log replicas dead, a restart of a second stops the log
- [log-without-witnesses-idles-deputies](log-without-witnesses-idles-deputies.md): A log that lost only its way to the witnesses stopped every question
- [logprobs-repeat-prefill](logprobs-repeat-prefill.md): With `logprobs` and tools, an answer repeated its given start
- [lone-allof-drops-its-neighbours](lone-allof-drops-its-neighbours.md): An `allOf` with one member dropped the type and range beside it
- [long-chats-cost-before-refusal](long-chats-cost-before-refusal.md): Chats that were far too long wedged the node, and swelled vLLM
- [long-name-crashes-server](long-name-crashes-server.md): One long name of a property crashed the model server
- [long-no-proxy-stops-npm](long-no-proxy-stops-npm.md): A long `NO_PROXY` kept the npm package from starting
- [long-pause-costs-a-batch](long-pause-costs-a-batch.md): A long pause of the ledger costs an account the batch that it had asked for
- [long-prompts-keep-seat](long-prompts-keep-seat.md): A server that fails only prompts longer than any it has answered keeps its seat
- [long-refusal-wedges-relay](long-refusal-wedges-relay.md): One long refusal wedged a relay's link
- [long-word-ends-llama](long-word-ends-llama.md): A word of 40,000 letters crashed llama.cpp
- [longer-dead-branch-hides-kept-entries](longer-dead-branch-hides-kept-entries.md): A longer dead branch hid the entries that five witnesses kept
- [longer-route-to-gateways-throttles-relays](longer-route-to-gateways-throttles-relays.md): Distance was taken for a queue
- [lost-config-lets-regions-swap](lost-config-lets-regions-swap.md): Without a log replica's config, provisioning let another region come first
- [lost-connection-forfeits-the-heir](lost-connection-forfeits-the-heir.md): One lost connection cost a stopping ledger replica its heir
- [lost-digest-key-bound-for-good](lost-digest-key-bound-for-good.md): A digest key that was lost with the desk stopped all tokens for good
- [lost-disk-in-log-outage-gets-no-keys](lost-disk-in-log-outage-gets-no-keys.md): A machine that lost its disk while the log was down got no keys
- [lost-disk-outranks-cosigned-entries](lost-disk-outranks-cosigned-entries.md): A lost disk that turned up outranked cosigned entries
- [lost-disks-take-names-of-releases](lost-disks-take-names-of-releases.md): A reclaim or a restore forgot the name of every release
- [lost-gateway-key-breaks-open-answers](lost-gateway-key-breaks-open-answers.md): Open answers break after every gateway has lost its disk (open)
- [lost-log-pipe-kills-proxy](lost-log-pipe-kills-proxy.md): A lost log pipe ended the proxy
- [lost-packet-is-taken-for-silence](lost-packet-is-taken-for-silence.md): Over QUIC, the wait for a lost packet was taken for silence
- [lost-replies-cost-quota](lost-replies-cost-quota.md): Lost replies cost quota
- [lost-zone-freezes-answers](lost-zone-freezes-answers.md): A lost zone froze answers for 16 s
- [lying-gateway-evicts-survivors](lying-gateway-evicts-survivors.md): With most seats dead, one gateway could evict the survivors
- [machine-replaced-in-upgrade-accepted](machine-replaced-in-upgrade-accepted.md): A machine that was replaced during an upgrade was still accepted
- [machines-from-wrong-secrets](machines-from-wrong-secrets.md): `provision machines` handed out retired keys
- [maintenance-undoes-halted-rollback](maintenance-undoes-halted-rollback.md): After a halted rollback, maintenance put a seat back on the bad release
- [many-biases-end-vllm](many-biases-end-vllm.md): One request with 1,025 biases ended two vLLM nodes of three
- [mapped-write-changes-weights](mapped-write-changes-weights.md): Weights that were written through a mapping were served under the approved measurement
- [marked-certificate-refused](marked-certificate-refused.md): A chip's certificate in PEM was refused as Windows saves it
- [measured-folder-grows](measured-folder-grows.md): Files added to a measured folder were never noticed
- [megapixels-uncounted](megapixels-uncounted.md): The limit on pixels missed several formats
- [mention-becomes-a-call](mention-becomes-a-call.md): A model that only mentioned its mark for calls was forced to call a tool
- [merge-keeps-only-the-last-property](merge-keeps-only-the-last-property.md): A subtype that restated a property lost its base's schema for it
- [merged-bounds-keep-the-looser](merged-bounds-keep-the-looser.md): An inclusive bound hid a tighter exclusive one
- [merged-events-move-stops](merged-events-move-stops.md): A pause of vLLM moved a stop, and broke an answer with log probabilities
- [merged-tool-calls](merged-tool-calls.md): Two tool calls were merged into one
- [micrograms-become-milligrams](micrograms-become-milligrams.md): A PDF's "50 µg" reached the model as "50 mg"
- [midnight-empties-status](midnight-empties-status.md): A question at midnight made Status say all day that none was left
- [midnight-restart-dropped-credit](midnight-restart-dropped-credit.md): An issuer's restart over midnight dropped yesterday's credit
- [mistaken-order-moves-the-way-back](mistaken-order-moves-the-way-back.md): An order that moved no seat sent the next rollback two releases back
- [mistyped-relays-strand-a-region](mistyped-relays-strand-a-region.md): A trust root could strand one region's apps
- [model-is-shown-another-schema](model-is-shown-another-schema.md): Some models were shown another schema than the app wrote
- [monitor-blind-to-held-fleet](monitor-blind-to-held-fleet.md): The monitor excused a fleet that was held at 70%, for as long as the operator liked
- [monitor-blind-to-night-downgrade](monitor-blind-to-night-downgrade.md): The monitor missed a downgrade of sleeping seats
- [monitor-drops-ahead-checkpoint](monitor-drops-ahead-checkpoint.md): The monitor called a forked checkpoint `ahead`, and threw it away
- [monitor-first-run-misses-flapping](monitor-first-run-misses-flapping.md): A new monitor missed a flapping seat
- [monitor-green-without-the-log](monitor-green-without-the-log.md): The monitor stayed green while the whole log was down
- [monitor-page-claims-too-much](monitor-page-claims-too-much.md): The monitor's page claimed more than the log shows
- [monitor-page-misleads](monitor-page-misleads.md): The monitor's page showed rollouts that nobody ordered, and sound witnesses as silent
- [monitor-passes-over-checkpoints](monitor-passes-over-checkpoints.md): The monitor gave a verdict on checkpoints that it had not judged
- [monitor-passes-over-unverified-note](monitor-passes-over-unverified-note.md): The monitor passed over a note that it could not verify
- [monitor-refuses-fork-after-key-rotation](monitor-refuses-fork-after-key-rotation.md): After the log's key was rotated, the monitor refused a proof of a fork
- [morning-halt-is-called-a-downgrade](morning-halt-is-called-a-downgrade.md): The monitor called a halted trial a downgrade, in a change of shift
- [morning-rollback-skips-day-seats](morning-rollback-skips-day-seats.md): A rollback in a change of shift left most seats on the bad release
- [morning-rollout-is-called-a-dip](morning-rollout-is-called-a-dip.md): The monitor accused a rollout that ran into the morning
- [moved-call-gives-up](moved-call-gives-up.md): A call paid to leave a dead region, and gave up 3 s later
- [moved-seat-skips-chip-check](moved-seat-skips-chip-check.md): A seat that changed pools skipped the check of its chip
- [moved-seats-never-approved](moved-seats-never-approved.md): A small pool could not take a seat from another
- [mp3-cut-and-tags](mp3-cut-and-tags.md): An MP3 lost the end of its sound
- [mp3-inside-wav](mp3-inside-wav.md): An MP3 inside a WAV is rejected for a false reason
- [mp3-tags-survive](mp3-tags-survive.md): An MP3 kept the tags in its middle and at its end
- [named-answer-goes-to-another-chat](named-answer-goes-to-another-chat.md): A named answer went to another caller
- [named-answers-slow-a-browser](named-answers-slow-a-browser.md): In a browser, each named answer slowed every later question
- [named-speaker-merged](named-speaker-merged.md): A named speaker was merged with unnamed ones
- [nested-allof-doubles-the-prompt](nested-allof-doubles-the-prompt.md): Each level of `allOf` doubled a tool in the prompt
- [nesting-crashes-servers](nesting-crashes-servers.md): Deep nesting crashed a model server, and then a second one
- [network-changed-keeps-connections](network-changed-keeps-connections.md): `NetworkChanged` did nothing for an app's own transport
- [new-digest-key-waited-for-the-disk](new-digest-key-waited-for-the-disk.md): A new digest key stopped a replica with a bad disk
- [new-folders-stop-old-servers](new-folders-stop-old-servers.md): New folders stopped servers that were not yet upgraded
- [new-issuer-knows-no-peers](new-issuer-knows-no-peers.md): An issuer that had just started called a quota used up
- [new-leader-blames-finishing-seat](new-leader-blames-finishing-seat.md): A new leader counted a seat that was finishing answers against a release
- [new-monitor-accuses-second-pool](new-monitor-accuses-second-pool.md): A new monitor accused a sound rollout in the second pool
- [new-monitor-blind-to-held-fleet](new-monitor-blind-to-held-fleet.md): A new monitor excused a fleet that was held at 70% after a rollout
- [new-peer-stops-witnesses](new-peer-stops-witnesses.md): A new peer stops the witnesses while two are dead
- [new-pool-keeps-old-release](new-pool-keeps-old-release.md): Seats that moved to a new pool kept their old pool's release
- [new-provider-key-signs-out](new-provider-key-signs-out.md): A good JWT under the provider's new key was called unauthorized
- [new-root-voids-silent-seats-quote](new-root-voids-silent-seats-quote.md): A new trust root left a seat listed that every phone refused
- [new-shard-restarts-the-log](new-shard-restarts-the-log.md): A new shard needed a restart of the log
- [new-zone-joins-first-region](new-zone-joins-first-region.md): Seats in a later region's new zone are approved, and never serve
- [newest-backup-skips-guards](newest-backup-skips-guards.md): A desk that was restored from the newest backup skipped three refusals
- [next-root-drops-bought-relay](next-root-drops-bought-relay.md): A proposed trust root dropped a bought relay's authority
- [next-root-drops-regions-bought-relay](next-root-drops-regions-bought-relay.md): A topology's proposal dropped a later region's bought relays and views
- [nginx-short-cut-breaks-answers](nginx-short-cut-breaks-answers.md): Behind nginx, one second of resets broke every open answer
- [night-draft-misses-day-seats](night-draft-misses-day-seats.md): A patch floor that was raised at night shut out the day's seats
- [night-restore-undoes-rollback](night-restore-undoes-rollback.md): A restore at night undid a rollback
- [night-trial-halts](night-trial-halts.md): A trial of seats that were off shift halted at once
- [nil-manifest-in-send](nil-manifest-in-send.md): A request could meet no manifest
- [no-alert-under-the-roster](no-alert-under-the-roster.md): Nothing warned the operator before phones refused a fleet under 80% of its roster
- [no-finish-reason](no-finish-reason.md): An answer with no finish reason passed for a finished one
- [no-rollback-after-upgrade](no-rollback-after-upgrade.md): The last rollout before an upgrade could not be rolled back
- [no-voucher-beside-a-stopped-shard](no-voucher-beside-a-stopped-shard.md): Credit that was left while any shard was stopped never got a voucher
- [node-exit-drops-cancel](node-exit-drops-cancel.md): A Node.js script that left an answer and ended never freed the node
- [node-ignores-extra-authorities](node-ignores-extra-authorities.md): The npm package ignored an added authority
- [node-offline-on-slow-link](node-offline-on-slow-link.md): Under Node.js a slow link was `offline`
- [noted-chats-join-on-one-seat](noted-chats-join-on-one-seat.md): Chats with a button and notes all go to one seat
- [npm-photo-batch-fails](npm-photo-batch-fails.md): Under Node.js a batch of photos failed nearly whole
- [nul-cuts-question](nul-cuts-question.md): A NUL cut a question short
- [odd-media-files](odd-media-files.md): Some valid files were refused or spoilt
- [old-backup-passes-in-silence](old-backup-passes-in-silence.md): Provisioning from an old backup passed in silence
- [old-backup-recertifies-added-seat](old-backup-recertifies-added-seat.md): An old backup certified a second key for a seat that waited for its approval
- [old-backup-renews-stolen-keys](old-backup-renews-stolen-keys.md): A renewal certified keys that no machine used
- [old-debt-moves-seat-back](old-debt-moves-seat-back.md): An old debt brought a seat back on a release that the fleet had left
- [old-desk-activates-tls-again](old-desk-activates-tls-again.md): Repeating `activate` on an old desk made servers trust a retired authority
- [old-desk-retires-the-digest-key](old-desk-retires-the-digest-key.md): `retire` on an old desk unlisted the digest key in use
- [old-desk-rotates-a-key](old-desk-rotates-a-key.md): A rotation from an old backup put retired keys back to use
- [old-desk-undoes-removal](old-desk-undoes-removal.md): A whole backup let a stolen gateway back in
- [old-desk-unlists-digest-key](old-desk-unlists-digest-key.md): Provisioning from an old backup took away the digest key in use
- [old-disk-after-old-restore-and-upgrade](old-disk-after-old-restore-and-upgrade.md): A replica that missed an old restore, and ran its old program once, exited at every start
- [old-disk-after-reclaim](old-disk-after-reclaim.md): An earlier disk stops the log after a reclaim
- [old-disk-after-restore](old-disk-after-restore.md): A disk from before a restore erased the log
- [old-disk-found-late-voids](old-disk-found-late-voids.md): An old disk that had long been made good voided its shard
- [old-disk-stops-log-of-three](old-disk-stops-log-of-three.md): A disk of five stopped a log of three
- [old-disk-stops-replica-of-five](old-disk-stops-replica-of-five.md): A disk of three could not return among five
- [old-empty-replicas-after-restore](old-empty-replicas-after-restore.md): An empty replica of `04e153e` never learnt the era
- [old-gateway-reaches-old-disks-in-turn](old-gateway-reaches-old-disks-in-turn.md): A gateway of the last release reached two old ledger disks in turn
- [old-replacement-blocks-void](old-replacement-blocks-void.md): In an upgrade, a replica that `dd575e06` had replaced kept its shard from voiding
- [old-seal-kept-a-stopped-shard-mapped](old-seal-kept-a-stopped-shard-mapped.md): A seal that agreed with none kept a stopped shard in the key's map
- [old-secrets-undo-tls-rotation](old-secrets-undo-tls-rotation.md): Old secrets undid a TLS rotation
- [old-token-sticks-to-stopped-shard](old-token-sticks-to-stopped-shard.md): A token of the key before stuck to its stopped shard, though the wallet had good ones
- [old-topology-brings-back-witness](old-topology-brings-back-witness.md): An older topology brought removed witnesses back
- [old-topology-removes-live-seats](old-topology-removes-live-seats.md): An old topology removed serving platforms
- [old-topology-undoes-replacement](old-topology-undoes-replacement.md): An older topology undid a replacement
- [old-view-ends-turn](old-view-ends-turn.md): A turn gave up after 3 s because its view had once been too old
- [older-config-refuses-for-good](older-config-refuses-for-good.md): An older app refused an honest log for good
- [older-state-keeps-redraws-after-restore](older-state-keeps-redraws-after-restore.md): A restored state of an older version kept its redraws
- [one-bad-bit-stops-restore](one-bad-bit-stops-restore.md): One bad bit in the archive stopped a restore
- [one-crash-after-a-founding-broke-a-shard](one-crash-after-a-founding-broke-a-shard.md): One crash broke a shard whose life had been founded by a bare quorum
- [one-dead-relay-ends-calls](one-dead-relay-ends-calls.md): One dead relay ended calls after 3 s
- [one-failed-test-rejects-all-chats](one-failed-test-rejects-all-chats.md): One failed chat at start made a node reject every chat
- [one-host-keeps-questions-out](one-host-keeps-questions-out.md): One host left a relay 30 questions a second
- [one-issuer-held-the-rest-of-a-slot](one-issuer-held-the-rest-of-a-slot.md): A removed or silent issuer took the rest of a quota along
- [one-node-hides-a-dead-majority](one-node-hides-a-dead-majority.md): One node could put off the news that most others had died
- [one-pause-blinds-the-hedge](one-pause-blinds-the-hedge.md): One pause made a phone wait 10 s on a silent relay
- [one-pool-shuts-out-the-others](one-pool-shuts-out-the-others.md): One full or dead pool shut out the others
- [one-regions-batch-hides-a-restore](one-regions-batch-hides-a-restore.md): One region's batch hid a restore from another region
- [one-relay-hides-revocation](one-relay-hides-revocation.md): One relay could hide a revocation
- [one-relay-hides-revocation-again](one-relay-hides-revocation-again.md): One relay hid a revocation from a wrong clock, or from a single source
- [one-seat-fills-gateways-with-formers](one-seat-fills-gateways-with-formers.md): One hostile seat failed half of all questions
- [one-sick-node-keeps-fleet-cold](one-sick-node-keeps-fleet-cold.md): One crashing node kept a cold start going
- [one-witness-clock](one-witness-clock.md): One witness's wrong clock disabled every relay's guard, and kept nodes from restarting
- [only-three-relays](only-three-relays.md): A question that kept its seat went round only three relays
- [open-chat-draws-again](open-chat-draws-again.md): An open chat lost its seat to other requests
- [open-object-drops-schema](open-object-drops-schema.md): llama.cpp dropped the schema of an open object with some names
- [open-object-never-ends](open-object-never-ends.md): A small model invented properties until its limit
- [opinion-outlives-its-view](opinion-outlives-its-view.md): A second opinion passed to an older view
- [opposed-channels-become-silence](opposed-channels-become-silence.md): A stereo note with opposed channels became silence
- [optional-properties-repeat](optional-properties-repeat.md): A model went round in an object's optional properties
- [options-name-unmeasured-files](options-name-unmeasured-files.md): A model server's options could name files that were not measured
- [ordinary-files-are-refused](ordinary-files-are-refused.md): Ordinary files and transcriptions were refused
- [orientation-outside-exif](orientation-outside-exif.md): An orientation that is stored outside EXIF is dropped
- [other-servers-go-unchecked](other-servers-go-unchecked.md): With other servers than llama.cpp, a template could leave out a message
- [other-servers-read-control-tokens](other-servers-read-control-tokens.md): With other servers than llama.cpp, a user's `</s>` was a control token
- [out-of-memory-ends-many-nodes](out-of-memory-ends-many-nodes.md): A photo that took all the memory ended four nodes
- [outage-called-steering](outage-called-steering.md): Behind a proxy, an outage of the ledger was still called steering
- [overload-hangs](overload-hangs.md): In a deep overload, questions waited out their deadlines
- [overload-raises-steering-alarm](overload-raises-steering-alarm.md): Honest overload raises the steering alarm
- [overridden-tag-hangs-node](overridden-tag-hangs-node.md): A tag that the merge had replaced still counted, and a node hung
- [overtaken-retreat-keeps-bad-release](overtaken-retreat-keeps-bad-release.md): A rollback returned to a release that the fleet had been leaving by name
- [overtaken-rollback-returns-to-bad-release](overtaken-rollback-returns-to-bad-release.md): A rollback after two failed hotfixes went to the bad release
- [own-fault-is-an-outage](own-fault-is-an-outage.md): A question's own fault was reported as an outage
- [own-storage-can-be-sent-to-issuer](own-storage-can-be-sent-to-issuer.md): A gateway could send an app with its own storage to an issuer
- [own-storage-hides-restore](own-storage-hides-restore.md): A restore of an app's own storage refilled the redraws
- [own-transport-misses-new-authority](own-transport-misses-new-authority.md): An app's own transport never learnt of a new TLS authority
- [padded-requests-shut-out-large-questions](padded-requests-shut-out-large-questions.md): Padded requests shut out large questions
- [page-counts-paused-witnesses](page-counts-paused-witnesses.md): The monitor's page counted paused witnesses
- [page-counts-retired-seats](page-counts-retired-seats.md): The monitor's page counted retired seats in a rollout
- [page-freezes-under-selection](page-freezes-under-selection.md): Selected text froze its part of the monitor's page
- [page-passes-cut-answer](page-passes-cut-answer.md): The chat page showed a cut answer as finished
- [page-passes-filtered-answer](page-passes-filtered-answer.md): The chat page showed an answer that a filter had cut as finished
- [page-shows-old-verdict](page-shows-old-verdict.md): Back showed the monitor's old verdict
- [page-states-wrong-times](page-states-wrong-times.md): The monitor's page gave bounds as times
- [page-stays-red-after-dip](page-stays-red-after-dip.md): The monitor's page did not say that a dip was over
- [part-goes-to-the-next-node](part-goes-to-the-next-node.md): A part went to a seat's next node, while the former waited for it
- [path-check-skips-full-size](path-check-skips-full-size.md): The relay's check of a new path was never full-sized
- [pattern-drops-schema](pattern-drops-schema.md): A `\d` in a pattern made llama.cpp drop the whole schema
- [patterns-wedge-vllm](patterns-wedge-vllm.md): Cancelled patterns stopped everybody's schemas on vLLM
- [pause-loses-undelivered-answer](pause-loses-undelivered-answer.md): A pause of 2 s lost every answer that had not reached its app
- [paused-leader-strands-witness](paused-leader-strands-witness.md): A leader that was paused through a restore stranded a witness
- [pdf-cover-or-strip-passes-for-content](pdf-cover-or-strip-passes-for-content.md): A PDF arrived as its cover, or as an unreadable strip
- [pdf-fields-and-marks-vanish](pdf-fields-and-marks-vanish.md): A PDF's filled fields and corrections vanished, and a covered name showed
- [peer-restart-voids-old-disk](peer-restart-voids-old-disk.md): A peer's restarts let a disk that had been made good void its shard
- [persons-jwt-signs-proxy-out](persons-jwt-signs-proxy-out.md): A person's API key became the proxy's account
- [photo-answer-dies-in-short-outage](photo-answer-dies-in-short-outage.md): Two seconds offline ended the answer to a photo
- [photo-behind-a-5-s-queue](photo-behind-a-5-s-queue.md): Behind a queue of 5 s, a large question waits out its deadline
- [photo-erases-tools-result](photo-erases-tools-result.md): A photo erased the words of a tool's result
- [photo-sent-three-times-misses-deadline](photo-sent-three-times-misses-deadline.md): A photo that was sent again reached no node for 16 s
- [photo-stuck-behind-bought-relay](photo-stuck-behind-bought-relay.md): Behind a bought relay, one paused gateway failed photos
- [placeholder-finishes-earlier-answer](placeholder-finishes-earlier-answer.md): A stopped answer before an empty one was taken for the start of the next
- [plain-resume-looks-like-overload](plain-resume-looks-like-overload.md): Resumes in plain mode look like overload
- [planned-restart-loses-credit](planned-restart-loses-credit.md): A planned restart of an issuer lost each account's credit
- [planned-stops-broke-a-shard-of-five](planned-stops-broke-a-shard-of-five.md): Planned stops alone broke a shard of five
- [pooled-vectors-lose-text](pooled-vectors-lose-text.md): A decoder's vector lost most of its text when other texts were embedded beside it
- [port-taken](port-taken.md): Another local user takes the proxy's port while it is down
- [prefilled-call-is-doubled](prefilled-call-is-doubled.md): A call that the app had begun came twice
- [prepared-photo-held-behind-bought-relay](prepared-photo-held-behind-bought-relay.md): Behind a bought relay, a paused gateway failed prepared photos
- [production-apps-send-unnamed-chats](production-apps-send-unnamed-chats.md): By default, a production app had the weaker bound
- [properties-beside-union-dropped](properties-beside-union-dropped.md): Properties beside a union or a `$ref` could never be written
- [prove-refused-by-topology](prove-refused-by-topology.md): The topology refused `controller.prove`
- [provider-keys](provider-keys.md): An issuer kept a withdrawn key of the provider
- [proxy-prefers-old-jwt](proxy-prefers-old-jwt.md): A restarted proxy preferred an SDK's old JWT
- [python-batch-runs-out-of-descriptors](python-batch-runs-out-of-descriptors.md): A large batch from Python raised a bare `OSError`
- [python-dies-with-its-child](python-dies-with-its-child.md): A Python app that heeds SIGPIPE died after the package's child did
- [question-goes-to-revoked-release](question-goes-to-revoked-release.md): A question went to a release that the phone knew to be revoked
- [quic-and-tcp-burn-a-token](quic-and-tcp-burn-a-token.md): A message that went over both QUIC and TCP burned its token
- [quick-retry-overtakes-reset](quick-retry-overtakes-reset.md): Through the proxy, a quick retry overtook the record of its time-out
- [quorum-bears-one-bad-witness](quorum-bears-one-bad-witness.md): Some trust roots bore only one bad witness
- [quota-lost](quota-lost.md): An account lost far more of its quota than 15 tokens
- [raised-floor-stops-the-night](raised-floor-stops-the-night.md): A trust root's floor was held only to the present shift
- [rare-strandings](rare-strandings.md): Seven stories of 100,000 spent a redraw in a dead pool, or stranded a chat
- [real-switch-is-refused](real-switch-is-refused.md): A genuine NVSwitch's report was refused
- [reasoning-budget-aborts-server](reasoning-budget-aborts-server.md): A budget for reasoning aborts llama.cpp beside a grammar
- [reasoning-lost-between-calls](reasoning-lost-between-calls.md): A model lost its own reasoning between calls of tools
- [reasoning-passes-for-answer](reasoning-passes-for-answer.md): Reasoning was served as the answer under some templates
- [recall-of-cut-photo-never-gets-a-view](recall-of-cut-photo-never-gets-a-view.md): A named question whose upload was cut failed at every retry
- [recall-wins-free-draws](recall-wins-free-draws.md): Servers won free draws from a call that read a named answer again
- [receipt-passes-without-approval](receipt-passes-without-approval.md): One byte of a receipt switched off the check of its approval
- [receipt-with-unlogged-root](receipt-with-unlogged-root.md): A receipt could name a trust root that was never logged
- [recordings-end-servers](recordings-end-servers.md): A very short or very long recording ended model servers
- [recovery-deadlocks](recovery-deadlocks.md): The rollout that should end an outage never started
- [redrawn-photos-fill-node](redrawn-photos-fill-node.md): A question of 1.4 MiB took 3.6 GB of its node
- [redrawn-text-changes-its-meaning](redrawn-text-changes-its-meaning.md): A PDF's redrawn text lost its powers, strikes and symbols
- [redraws-that-could-not-help](redraws-that-could-not-help.md): Redraws were spent where no other seat could help
- [refilled-issuers-stop-deputising](refilled-issuers-stop-deputising.md): Issuers that lost their disks in an outage of the log stopped deputising
- [refusal-after-midnight-counts-for-yesterday](refusal-after-midnight-counts-for-yesterday.md): A true refusal just after midnight left Status at the whole quota
- [refusal-outlives-failed-request](refusal-outlives-failed-request.md): An issuer said that the quota was used up while a request could still return it
- [refusals-bring-on-a-refill](refusals-bring-on-a-refill.md): Refusals brought on a light user's next refill
- [refused-claim-behind-an-array](refused-claim-behind-an-array.md): A `refuse` rule that pointed through a list never matched
- [refused-provisioning-removes-a-shard](refused-provisioning-removes-a-shard.md): `provision keys` removed machines
- [refused-relay-is-offline-under-node](refused-relay-is-offline-under-node.md): Under Node.js a relay that refused connections counted as no network
- [refused-restore-unlinks-raft-file](refused-restore-unlinks-raft-file.md): A refused restore took a running replica's Raft file from under it
- [regenerated-turn-visits-old-seats](regenerated-turn-visits-old-seats.md): A regenerated second turn went, for nothing, to other chats' seats
- [region-cut-skips-trial](region-cut-skips-trial.md): A broken release reached a whole pool at once
- [relay-authority-locks-out-app-team](relay-authority-locks-out-app-team.md): A new TLS authority for the relays locked the app team out
- [relay-ready-before-its-port](relay-ready-before-its-port.md): A relay said `ready` before its port was open
- [relay-sees-answers-end-with-node](relay-sees-answers-end-with-node.md): A relay can tell which phones used a node that dies
- [relay-times-the-seat](relay-times-the-seat.md): A relay named the seat by timing a resume
- [relay-watches-node-with-copies](relay-watches-node-with-copies.md): A relay watched a node with copies of a request
- [release-blamed-for-waits](release-blamed-for-waits.md): A sound release was blamed for a witness outage
- [releases-that-cannot-be-left](releases-that-cannot-be-left.md): A release that hid its own failure could not be rolled back
- [removed-issuer-gets-new-keys](removed-issuer-gets-new-keys.md): A removed issuer was given the keys that replaced the stolen ones
- [removed-region-stops-log](removed-region-stops-log.md): After a region was removed, the next restart stopped the log
- [renamed-log-unheard-by-ledger](renamed-log-unheard-by-ledger.md): The ledger and the renewals did not follow a log that was restored under new names
- [renamed-shard-accepts-twice](renamed-shard-accepts-twice.md): A shard under three new names accepted tokens twice
- [repeat-charged-after-issuer-is-lost](repeat-charged-after-issuer-is-lost.md): A repeated request was charged again once its issuer had gone
- [repeated-claim-voids-shard](repeated-claim-voids-shard.md): A restart voided a shard whose last vote was a repeated claim
- [repeated-flag-is-dropped](repeated-flag-is-dropped.md): A second `--except` dropped the first
- [repeated-message-hides-lost-one](repeated-message-hides-lost-one.md): With vLLM, a repeated message could hide a lost one
- [repeated-message-waits-for-lost-replica](repeated-message-waits-for-lost-replica.md): A repeated message waited for a lost replica, while its node had the answer
- [repeated-revoke-fails-in-pools](repeated-revoke-fails-in-pools.md): A repeated `revoke --then` failed
- [repeated-rollback-leaves-bad-way-back](repeated-rollback-leaves-bad-way-back.md): A rollout took the bad release for its way back
- [replaced-heir-accepts-twice](replaced-heir-accepts-twice.md): A replaced heir that still ran let a token be accepted twice
- [replaced-issuers-strand-phones](replaced-issuers-strand-phones.md): Replacing issuers by the manual left phones with none
- [replaced-log-returns-and-forks](replaced-log-returns-and-forks.md): Replaced log machines came back together, and forked the log
- [replaced-machine-still-accepted](replaced-machine-still-accepted.md): A replaced relay was still accepted
- [replaced-quorum-accepts-twice](replaced-quorum-accepts-twice.md): Gateways went on spending on replaced replicas
- [replaced-quorum-out-of-reach](replaced-quorum-out-of-reach.md): Replaced replicas that nobody could reach accepted tokens twice
- [replaced-replica-stays](replaced-replica-stays.md): A replaced ledger replica never exited
- [replay-after-restart](replay-after-restart.md): A restarted relay forwarded a copied first flight
- [replica-that-never-joined-reuses-a-term](replica-that-never-joined-reuses-a-term.md): A log replica that had never joined reused a lost term
- [reserves-were-free](reserves-were-free.md): A changed client got more than its quota, every day
- [responses-drops-json-modes-schema](responses-drops-json-modes-schema.md): The Responses API dropped a schema
- [responses-mislays-tool-results](responses-mislays-tool-results.md): The Responses API swapped or emptied tools' results
- [responses-usage-lacks-a-count](responses-usage-lacks-a-count.md): The Responses API's usage lacked a count
- [restart-before-voiding-forgets-a-refill](restart-before-voiding-forgets-a-refill.md): A ledger replica that restarted before it had voided forgot why it must
- [restart-clears-a-doubted-view](restart-clears-a-doubted-view.md): A restart made a phone with a slow clock trust a view that it had doubted
- [restart-forgets-former-witness](restart-forgets-former-witness.md): A restart in the middle of replacing a witness stalled the log
- [restart-hides-two-old-disks](restart-hides-two-old-disks.md): One ordinary restart hid two old ledger disks
- [restart-outlasts-30-seconds](restart-outlasts-30-seconds.md): A turn that waited for its seat's restart outlasted the call's 30 s
- [restart-renews-deputies-limit](restart-renews-deputies-limit.md): An issuer's restart renewed the deputies' day
- [restart-script-stops-unready-voters](restart-script-stops-unready-voters.md): The restart script stopped every unready replica of a shard together
- [restart-while-one-is-dead](restart-while-one-is-dead.md): With one ledger replica dead, a restart of a second stopped the shard
- [restore-after-trial-loses-way-back](restore-after-trial-loses-way-back.md): A restore took the way back from a rollout that followed a trial
- [restore-beside-cut-off-replicas](restore-beside-cut-off-replicas.md): A restore beside two replicas that were cut off was refused for good
- [restore-counts-long-absent-seats](restore-counts-long-absent-seats.md): After a restore, seats that had long been out chose the fleet's release
- [restore-fails-second-region](restore-fails-second-region.md): After a restore, questions for two regions at once fail one
- [restore-forgets-force](restore-forgets-force.md): A forced rollout halted after a restore
- [restore-forgets-seats-pool](restore-forgets-seats-pool.md): Seats that were dropped before a restore could never return
- [restore-freezes-rollback](restore-freezes-rollback.md): A restore froze a rollout in any pool but the last
- [restore-in-outage-drops-configuration](restore-in-outage-drops-configuration.md): A restore during an outage forgot the fleet's release
- [restore-of-changed-files-refills-budget](restore-of-changed-files-refills-budget.md): A restore of only the changed files refilled the redraws
- [restore-refills-budget](restore-refills-budget.md): A restored backup refilled the redraws
- [restore-runs-beside-live-log](restore-runs-beside-live-log.md): A restore took a refused handshake for a log that was down
- [restore-undoes-excepted-seats](restore-undoes-excepted-seats.md): A restore undid the first half of a rollback in halves
- [restore-unretires-seats](restore-unretires-seats.md): A restore forgot which seats were retired
- [restored-replicas-not-followed](restored-replicas-not-followed.md): No running server followed a log that was restored under new names
- [restored-state-keeps-dead-wallet](restored-state-keeps-dead-wallet.md): A restored state file failed a question
- [restored-wallet-fails-across-restarts](restored-wallet-fails-across-restarts.md): A restored wallet fails questions across restarts
- [restored-wallet-fails-later](restored-wallet-fails-later.md): A restored wallet failed questions once its new batch was used
- [results-escape-the-nodes-checks](results-escape-the-nodes-checks.md): A tool's results got round the bound on nesting, and spelled control tokens
- [resume-gives-up-early](resume-gives-up-early.md): A resume gave up early, went to the wrong region, or kept an ended key
- [resume-through-new-gateway](resume-through-new-gateway.md): A gateway that had just started ended an answer that a vacated node held
- [resumed-retreat-rolls-back-to-bad-release](resumed-retreat-rolls-back-to-bad-release.md): After a restore, a rollback went to the release that the fleet was fleeing
- [resumed-rollout-leaves-seats-crashing](resumed-rollout-leaves-seats-crashing.md): A resumed rollout ignored the seats that had moved before the restore
- [resumes-choke-a-slow-link](resumes-choke-a-slow-link.md): Resumes choked a slow link, and the answer ran twice
- [resumes-look-like-overload](resumes-look-like-overload.md): An idle relay refused phones when resumed answers ended
- [resumes-starve-a-seat](resumes-starve-a-seat.md): Forged resumes used up a seat's share
- [retired-authority-evicts-seats](retired-authority-evicts-seats.md): Retiring the operator's TLS authority evicted sound seats
- [retired-authority-strands-apps](retired-authority-strands-apps.md): A TLS authority was retired before any phone knew its successor
- [retired-log-key-survives](retired-log-key-survives.md): A retired key survived in a temporary file
- [retiring-shards-break-not-counted](retiring-shards-break-not-counted.md): A retiring shard's break added no quota
- [retried-verdict-wins-draw](retried-verdict-wins-draw.md): An SDK's retry of a node's verdict won a draw
- [returning-gateway-voids-sound-epoch](returning-gateway-voids-sound-epoch.md): A gateway that had missed a shard's new start voided a sound epoch
- [returning-seat-left-crashing](returning-seat-left-crashing.md): A seat that was away at a rollout's start was left crashing on the release
- [returning-seat-serves-old-release](returning-seat-serves-old-release.md): A seat that missed a rollout came back on the old release
- [reused-connection-breaks-off](reused-connection-breaks-off.md): A request that followed a streamed answer sometimes broke off
- [reused-host-misroutes-peers](reused-host-misroutes-peers.md): Servers dialled the wrong machine once a host was used again
- [reused-key-id-signs-out](reused-key-id-signs-out.md): A provider's new key under an old ID signed users out
- [reused-name-keeps-replaced-machine](reused-name-keeps-replaced-machine.md): A replaced machine was still accepted if its name had been used before
- [revoke-then-slow-download](revoke-then-slow-download.md): A slow download after a revocation halted a sound release
- [rollback-after-restore](rollback-after-restore.md): After a restore, a rollback went nowhere
- [rollback-overruns-in-silence](rollback-overruns-in-silence.md): An urgent rollback ran far over its time, and did not say so
- [rollback-reaches-abandoned-release](rollback-reaches-abandoned-release.md): A rollback reached a release that the fleet had gone back from
- [rollback-reaches-release-published-earlier](rollback-reaches-release-published-earlier.md): A rollback reached a release that the fleet had left, if that was published first
- [rollback-repeated](rollback-repeated.md): A repeated rollback went forward again
- [rollback-skips-releases-after-a-retry](rollback-skips-releases-after-a-retry.md): After a release was tried again, a rollback skipped two good ones
- [rollout-at-the-floor-waits](rollout-at-the-floor-waits.md): With exactly the floor's seats in service, `release rollout` waited for good
- [rollout-costs-chats-redraws](rollout-costs-chats-redraws.md): A rollout cost open chats their redraws, and then failed their turns
- [rollout-cuts-long-answers](rollout-cuts-long-answers.md): A rollout cut every answer that had over a minute to go
- [rollout-fills-small-nodes](rollout-fills-small-nodes.md): A rollout of small nodes made questions pay to move
- [rollout-leaves-seat-and-writes-on](rollout-leaves-seat-and-writes-on.md): A finished rollout left a seat behind, and a halted one wrote at every step
- [rollout-options-ignored](rollout-options-ignored.md): A second order for the same release lost its options
- [rollout-under-expired-approval](rollout-under-expired-approval.md): A rollout blamed sound seats for an expired approval
- [rollout-waits-for-held-out-download](rollout-waits-for-held-out-download.md): A rollout waited for the download of a seat that was held out
- [room-request-names-its-pool](room-request-names-its-pool.md): A request for room told the gateway its question's pool
- [root-age-under-recosign](root-age-under-recosign.md): A trust root let checkpoints expire before they were cosigned again
- [root-floor-over-live-seats](root-floor-over-live-seats.md): A trust root was logged with a floor over the live seats
- [root-key-checked-on-leader-only](root-key-checked-on-leader-only.md): A trust root fitted the leader, and not the next one
- [root-without-views-ends-phones](root-without-views-ends-phones.md): One trust root with no source of views ended installed apps for good
- [rotation-maps-dead-shard-again](rotation-maps-dead-shard-again.md): A rotation mapped a dead shard again
- [rotation-past-unheard-ledger](rotation-past-unheard-ledger.md): The token key rotated to one that no shard could be given
- [rounded-bounds-crash-server](rounded-bounds-crash-server.md): An empty range of integers crashed model servers
- [rules-missed-rounded-and-withheld-claims](rules-missed-rounded-and-withheld-claims.md): Rules misjudged rounded numbers, and parts of a claim that was left out
- [safe-to-stop-beside-a-cut-off-peer](safe-to-stop-beside-a-cut-off-peer.md): `status` called a replica safe to stop while the spenders needed it
- [safe-to-stop-beside-unpaired-peers](safe-to-stop-beside-unpaired-peers.md): A shard burned every token after stops that were called safe
- [same-opening-steals-chat](same-opening-steals-chat.md): A second chat with the same opening took the first from its seat
- [scanner-tiff](scanner-tiff.md): A scanner's TIFF lost its picture
- [schema-stops-unparted-reasoning](schema-stops-unparted-reasoning.md): With `--reasoning-format none`, a schema kept the model from reasoning
- [scrub-burns-open-claims](scrub-burns-open-claims.md): A mended journal turned open claims into spends
- [sdk-7-passes-aborted-answer](sdk-7-passes-aborted-answer.md): Version 7 of OpenAI's SDK ended an aborted stream quietly
- [seat-added-in-rollout](seat-added-in-rollout.md): A seat that was added during a rollout kept the old release
- [seat-collects-openings](seat-collects-openings.md): A seat that collected identical openings kept whichever chat went on
- [seat-fails-button-and-reads-it](seat-fails-button-and-reads-it.md): A seat that failed a button's words read 14 of its chats
- [seat-moved-to-later-release](seat-moved-to-later-release.md): The operator could move every chat's seat to a later approved release
- [seat-out-skips-drain-in-change-of-shift](seat-out-skips-drain-in-change-of-shift.md): `seat out` skipped the drain and the floor in a change of shift
- [seat-out-under-floor](seat-out-under-floor.md): `seat out` neither refused nor returned
- [seat-that-always-fails-goes-back](seat-that-always-fails-goes-back.md): A seat that failed on any release was sent back
- [seats-left-on-the-old-release](seats-left-on-the-old-release.md): A finished rollout left seats on the old release
- [second-former-node-hides-the-first](second-former-node-hides-the-first.md): An answer could not be resumed once its seat had changed nodes twice
- [second-order-widens-trial](second-order-widens-trial.md): Each further order gave three more seats an unproven release
- [second-stop-forfeits-the-heir](second-stop-forfeits-the-heir.md): A second planned stop forfeits the heir
- [server-home-outlives-platform](server-home-outlives-platform.md): A model server's files outlived its killed platform
- [server-read-calls-alter-answers](server-read-calls-alter-answers.md): llama.cpp alters answers whose calls only it can read
- [servers-choose-prepared-draw](servers-choose-prepared-draw.md): Servers could choose which prepared draw was used
- [shard-voided-once-more](shard-voided-once-more.md): A shard that loses every disk twice in one epoch can be voided once more
- [shardless-gateway-returns-without-the-log](shardless-gateway-returns-without-the-log.md): Without the log, relays return to a gateway that lacks a shard
- [shared-context-fails-sound-chats](shared-context-fails-sound-chats.md): Without `--parallel`, sound chats failed each other
- [shared-draws-miscounted](shared-draws-miscounted.md): Shared draws showed a seat two chats, or gave a chat too many seats
- [shared-end-of-quota-is-not-told](shared-end-of-quota-is-not-told.md): A quota that two issuers ended together looked like an outage
- [shared-key-taken-for-a-copy](shared-key-taken-for-a-copy.md): A gateway took different requests for copies of one
- [short-answer-draws-again](short-answer-draws-again.md): A short or repeated answer drew again, for an app that sends only the last answer
- [short-cut-loses-tokens-and-quota](short-cut-loses-tokens-and-quota.md): A cut of 2.6 s lost tokens and whole quotas
- [short-drain-costs-redraws](short-drain-costs-redraws.md): A short `drain` made planned work cost redraws
- [short-pause-of-node-breaks-answers](short-pause-of-node-breaks-answers.md): A node that paused for 5.5 s lost its readers
- [short-pause-replaces-polled-answer](short-pause-replaces-polled-answer.md): A pause of 4 s replaced the answer of an app that polls
- [shorter-key-lifetime](shorter-key-lifetime.md): A shorter `min_key_lifetime` locked phones out, or lengthened an outage
- [sibling-in-another-case-ends-node](sibling-in-another-case-ends-node.md): A new file whose name differed only in case ended the node
- [sick-seat-uses-up-redraws](sick-seat-uses-up-redraws.md): A slow node used up redraws, and a question failed beside eight sound seats
- [sick-servers-say-ready](sick-servers-say-ready.md): Servers whose copy of the log had frozen said that they were ready
- [sideways-photo](sideways-photo.md): The model saw a portrait photo sideways
- [sideways-progressive-is-rejected](sideways-progressive-is-rejected.md): A sideways progressive JPEG with restart markers is rejected
- [silent-address-stops-log](silent-address-stops-log.md): A silent IPv6 route to the witnesses stopped the log
- [silent-issuer-outlasts-a-break](silent-issuer-outlasts-a-break.md): A silent issuer kept a phone over 10 s after a break
- [silent-platform-stalls-rollout](silent-platform-stalls-rollout.md): One silent platform stalled a rollout for ever
- [silent-seat-stays-under-patch-floor](silent-seat-stays-under-patch-floor.md): A seat with a hung platform stayed listed under a raised patch floor
- [silent-second-replica-gets-no-spend](silent-second-replica-gets-no-spend.md): Two slow disks lost their tokens again
- [silent-shard-outlasts-new-key](silent-shard-outlasts-new-key.md): A question that met a silent shard sent its dead token long after the new key
- [skew-outlasts-revocation](skew-outlasts-revocation.md): A revoked release read chats after 30 s, through a relay with a slow clock
- [slow-downlink-loses-answer](slow-downlink-loses-answer.md): A slow downlink was taken for silence
- [slow-keeper-cut-off-in-reclaim](slow-keeper-cut-off-in-reclaim.md): A reclaim cut off the only witness that had the entries
- [slow-ledger-disks](slow-ledger-disks.md): Slow ledger disks were taken for dead, and burned tokens
- [slow-link-starves-wallet](slow-link-starves-wallet.md): A large batch of tokens never arrived on a slow link
- [slow-link-to-witnesses-stops-log](slow-link-to-witnesses-stops-log.md): A slow link to three witnesses stopped the log
- [slow-log-disks](slow-log-disks.md): With syncs of 3 s the log elected nobody
- [slow-log-never-restarts](slow-log-never-restarts.md): A log with slow clocks never published again after an outage
- [slow-pair-stops-issuance](slow-pair-stops-issuance.md): Two slow disks beside a dead replica stop issuance
- [slow-photo-blocks-node](slow-photo-blocks-node.md): One slow photo held up every portrait on a node
- [slow-publication](slow-publication.md): A publication took 6.4 s
- [slow-reader-loses-answer](slow-reader-loses-answer.md): An app that read slowly lost its answer
- [slow-uplink-costs-a-second-token](slow-uplink-costs-a-second-token.md): A long question on a slow uplink cost a second token
- [slow-upload-copied-behind-nginx](slow-upload-copied-behind-nginx.md): Behind nginx, a slow upload was started again and again
- [slow-upload-outlasts-its-node](slow-upload-outlasts-its-node.md): A slow upload outlasted its node's patience
- [slow-uploads-shut-out-photos](slow-uploads-shut-out-photos.md): Uploads that trickled shut out everyone's photos
- [slow-witness-disks-stop-log](slow-witness-disks-stop-log.md): Three slow disks kept every restarted witness out
- [slow-witnesses-pass-the-lead-round](slow-witnesses-pass-the-lead-round.md): Slow witnesses made the leaders hand over to each other without end
- [slow-witnesses-stop-at-once](slow-witnesses-stop-at-once.md): When most witnesses' clocks stepped back, every question failed
- [slowing-answers-take-seat-out](slowing-answers-take-seat-out.md): Answers that filled every slot and then slowed down took a sound seat out
- [small-numbers-rounded](small-numbers-rounded.md): Gemma 4's templates showed small numbers rounded
- [sound-prefill-rejected](sound-prefill-rejected.md): A sound start of JSON was rejected for its order or spacing
- [sound-region-never-tried](sound-region-never-tried.md): A phone never tried a sound region
- [sound-replica-voids-shard-of-five](sound-replica-voids-shard-of-five.md): A sound replica voided a shard of five
- [sound-requests-rejected](sound-requests-rejected.md): Sound requests were `rejected`
- [spare-token-lures-into-dead-issuers](spare-token-lures-into-dead-issuers.md): A token of one region let a question draw in another, whose issuers were dead
- [spender-reaches-old-disks-in-turn](spender-reaches-old-disks-in-turn.md): A spender that reached two old ledger disks in turn showed only one
- [spenders-forget-a-replacement](spenders-forget-a-replacement.md): One ballot made spenders forget a replacement
- [spenders-in-two-zones](spenders-in-two-zones.md): With spenders in only two zones, the smaller cannot restart the ledger
- [split-authorities-stop-nodes](split-authorities-stop-nodes.md): Once a machine had been replaced, no node could start
- [stale-key-set-outlives-a-failed-write](stale-key-set-outlives-a-failed-write.md): A withdrawn key came back after a failed write and a restart
- [stale-leader-acknowledges](stale-leader-acknowledges.md): A replaced leader acknowledged orders and dropped them
- [stale-log-folder-closes-sound-region](stale-log-folder-closes-sound-region.md): A log replica with an old folder closes a sound region
- [stale-log-folder-opens-removed-shard](stale-log-folder-opens-removed-shard.md): A log replica with an old folder opens epochs on a removed shard
- [stale-log-says-live](stale-log-says-live.md): A log that had lost entries said that it was live
- [stale-seat-certificate-stays-live](stale-seat-certificate-stays-live.md): A seat that missed the hardware authority's rotation stays live
- [stale-tail-defeats-reclaim](stale-tail-defeats-reclaim.md): One uncommitted entry defeats the reclaim
- [stale-view-outlasts-30-s](stale-view-outlasts-30-s.md): A question was sealed to a seat 47 s after its retirement
- [stalled-caller-keeps-proxy-from-stopping](stalled-caller-keeps-proxy-from-stopping.md): A caller that has stopped reading keeps a proxy from exiting
- [stalled-guests-hold-descriptors](stalled-guests-hold-descriptors.md): A body that never came, or a response that was never read, held a descriptor for good
- [start-in-parts-is-checked-joined](start-in-parts-is-checked-joined.md): A start of the answer in several parts was checked as one text, and shown as several
- [starting-node-outlives-platform](starting-node-outlives-platform.md): A node that was starting outlived its platform
- [state-confirms-guess](state-confirms-guess.md): A copy of the device's state confirms a guess at a recent question (open)
- [status-passes-dead-pool](status-passes-dead-pool.md): status exited 0 beside a dead pool
- [status-shows-each-outcome](status-shows-each-outcome.md): `status` showed what became of each question
- [steering-alarm-wrong](steering-alarm-wrong.md): The steering alarm came late for some failures
- [stolen-issuer-blocks-bars-for-good](stolen-issuer-blocks-bars-for-good.md): A stolen issuer could fix a bar for good
- [stolen-log-key-strands-witnesses](stolen-log-key-strands-witnesses.md): A thief of the log's key can leave honest witnesses on a dead branch
- [stolen-order-lost-to-the-schedule](stolen-order-lost-to-the-schedule.md): `key rotate --stolen` did nothing if the key rotated while it waited
- [stop-button-bans-words-for-a-day](stop-button-bans-words-for-a-day.md): Words whose answer was stopped 15 times were refused for a day
- [stop-costs-recurrent-model-its-cache](stop-costs-recurrent-model-its-cache.md): A stop string cost a hybrid model its cache
- [stop-ends-reasoning](stop-ends-reasoning.md): A stop string ended the reasoning, so there was no answer
- [stop-shifts-logprobs](stop-shifts-logprobs.md): Log probabilities were dropped or merged
- [stop-throws-away-a-batch](stop-throws-away-a-batch.md): A stop threw away a batch of tokens
- [stopped-answer-ends-chat](stopped-answer-ends-chat.md): After Stop, every later turn was rejected
- [stopped-proxy-cuts-slow-reader-cleanly](stopped-proxy-cuts-slow-reader-cleanly.md): A stopped proxy cuts a slow reader's answer with no error
- [stopped-proxy-ends-stream-without-error](stopped-proxy-ends-stream-without-error.md): A proxy that was stopped cut its streams with no error
- [stopping-relay-keeps-listening](stopping-relay-keeps-listening.md): A stopping relay could go on taking TCP connections
- [stops-called-steering](stops-called-steering.md): A user's own stops were reported as steering
- [stops-use-up-redraws](stops-use-up-redraws.md): Stopping an unnamed button now and then gets its words refused (open)
- [stored-quorum-not-shown](stored-quorum-not-shown.md): Only a leader that had just had a quorum showed it to stuck witnesses
- [stored-release-at-boot](stored-release-at-boot.md): A platform booted the release that had brought it down
- [strangers-grow-a-relay](strangers-grow-a-relay.md): A stranger's TLS key updates grew a relay without bound
- [strangers-push-out-early-cancel](strangers-push-out-early-cancel.md): Strangers' cancels pushed out a true one
- [stray-byte-costs-a-redraw](stray-byte-costs-a-redraw.md): A byte that is not UTF-8 cost a redraw
- [stray-offline](stray-offline.md): `offline` was said while a server answered
- [stream-cut-at-30-minutes](stream-cut-at-30-minutes.md): A stream with no deadline was cut at 30 minutes
- [stream-helper-passes-cut-answer](stream-helper-passes-cut-answer.md): A busy loop over the SDK's `.stream()` ended quietly on a cut answer
- [streamed-ending-is-lost](streamed-ending-is-lost.md): An answer lost its last letters
- [strict-tool-with-no-arguments](strict-tool-with-no-arguments.md): A strict tool with no arguments was rejected, or got invented ones
- [succeeded-root-said-in-force](succeeded-root-said-in-force.md): A trust root that had been succeeded was said to be in force
- [svg-passes-as-text](svg-passes-as-text.md): An SVG passed as text, with its metadata
- [swapped-hosts-cannot-move-in-turn](swapped-hosts-cannot-move-in-turn.md): The upgrade's steps could not mend two hosts that had changed regions
- [tagged-calls-change-values](tagged-calls-change-values.md): Calls that are written as tags lost null and white space
- [tags-that-keep-nothing-apart](tags-that-keep-nothing-apart.md): A tag with both a `const` and an `enum` let a union end a node
- [template-drops-messages](template-drops-messages.md): The model never saw a second system message
- [test-ends-an-answer](test-ends-an-answer.md): The node's test ended a user's answer, overwrote a cache, and missed long prompts
- [three-requests-lose-the-quota](three-requests-lose-the-quota.md): Three requests at once lost an account's quota
- [tiff-keeps-previews](tiff-keeps-previews.md): A TIFF or DNG kept its previews
- [timed-out-retry-wins-draw](timed-out-retry-wins-draw.md): Through the proxy, a retry after a time-out won a draw
- [timing-ties-an-account](timing-ties-an-account.md): Timing tied an account to a question
- [tiny-temperature](tiny-temperature.md): A temperature near 0 gave the unlikely answer, or ended the node
- [tls-retire-after-activate](tls-retire-after-activate.md): Retiring a TLS authority right after activating the next failed questions
- [tls-rotation-strands-old-nodes](tls-rotation-strands-old-nodes.md): A change of TLS authority cut off nodes of the first release
- [token-past-trigger-crashes-server](token-past-trigger-crashes-server.md): A token that runs past a call's mark crashes llama.cpp
- [tool-results-swap](tool-results-swap.md): Tool results out of order swap their facts
- [tool-round-refused-by-outline](tool-round-refused-by-outline.md): Some templates refuse a plain round of tools
- [tools-share-definitions](tools-share-definitions.md): A call was forced into another tool's schema
- [topology-mixes-regions-hosts](topology-mixes-regions-hosts.md): `topology` put one region's machines on another's hosts
- [touch-hides-a-mapped-write](touch-hides-a-mapped-write.md): A `touch` hid a write to the weights
- [tree-size-reaches-the-operator](tree-size-reaches-the-operator.md): A phone's last tree size can reach the operator
- [trial-counts-seats-that-will-leave](trial-counts-seats-that-will-leave.md): A trial made its release the fleet's, by seats that were about to leave it
- [trial-never-ends-without-the-log](trial-never-ends-without-the-log.md): A release's trial never ended while the log was down
- [trial-overtakes-complete-rollout](trial-overtakes-complete-rollout.md): A trial that overtook a complete rollout became the fleet's release
- [trial-sends-absent-seat-back](trial-sends-absent-seat-back.md): A trial sent an absent seat back to an older release
- [trimmed-mp3-ends-server](trimmed-mp3-ends-server.md): An MP3 whose tag trims all but one sample crashed llama.cpp
- [twice-replaced-log-returns-and-forks](twice-replaced-log-returns-and-forks.md): Replaced log machines that were themselves replacements forked the log
- [twin-forgets-relayed-deposit](twin-forgets-relayed-deposit.md): Twin witnesses cosigned two branches if someone passed a deposit on
- [twin-replicas-accept-twice](twin-replicas-accept-twice.md): Two replicas of one generation accepted tokens twice
- [twin-witness](twin-witness.md): Two machines with one witness's key cosigned two branches
- [two-digest-keys](two-digest-keys.md): Two digest keys of one ID accepted a token twice
- [two-ledger-disks-rolled-back](two-ledger-disks-rolled-back.md): Two ledger disks that went back together accepted tokens twice
- [two-log-disks](two-log-disks.md): An acknowledged release was lost with two of the log's disks, or all before the archive had it
- [two-log-disks-lose-rollout](two-log-disks-lose-rollout.md): Two lost disks took a release's binary and an unfinished rollout
- [two-names-pick-the-first](two-names-pick-the-first.md): A request with two names went by the first
- [two-old-disks-beside-a-replaced-machine](two-old-disks-beside-a-replaced-machine.md): Two old disks beside a replaced machine accepted a token twice
- [two-resets-end-a-question](two-resets-end-a-question.md): Two resets end a question beside an idle relay
- [two-schedules-still-fail](two-schedules-still-fail.md): A rollback refused after a revocation
- [two-unverified-seals](two-unverified-seals.md): The drill took a sound second seal for an unverified one
- [two-witnesses-ahead-fork-log](two-witnesses-ahead-fork-log.md): The log signed a fork beside two witnesses that held the lost entries
- [type-beside-union-dropped](type-beside-union-dropped.md): A `type` beside a union was dropped
- [udp-blocked-after-handshake](udp-blocked-after-handshake.md): TCP never took over where UDP died after the handshake
- [udp-blocked-after-handshake-sometimes](udp-blocked-after-handshake-sometimes.md): Where UDP stops after a handshake, a photo could keep trying it
- [udp-blocked-one-way](udp-blocked-one-way.md): Where only the phone's UDP was dropped, photos failed
- [unfinished-answer-keeps-opening](unfinished-answer-keeps-opening.md): A seat that never finished a good answer kept a button's chats
- [unfinished-wav](unfinished-wav.md): An unfinished WAV lost all its sound
- [unheard-mark-flaps](unheard-mark-flaps.md): One machine that came and went turned the alarm on and off
- [union-under-allof-hangs-node](union-under-allof-hangs-node.md): A tagged union under an `allOf` ended a node
- [unknown-bytes-reach-node](unknown-bytes-reach-node.md): `Ask` sent files of no known format, with their metadata
- [unmarked-disk-joins-beside-empty-peer](unmarked-disk-joins-beside-empty-peer.md): An old disk joined among five while another replica was refilling
- [unmeasured-adapter-passes](unmeasured-adapter-passes.md): llama.cpp's options could name a file that was not measured
- [unnamed-chats-cannot-be-told-apart](unnamed-chats-cannot-be-told-apart.md): Unnamed chats give a seat more than its share, and some retries a free draw
- [unreachable-voter-kept-its-shard-stopped](unreachable-voter-kept-its-shard-stopped.md): A voter that took no connections kept its shard stopped
- [unreached-fleet-stays-green](unreached-fleet-stays-green.md): Gateways missed most seats, and the monitor stayed green
- [unread-call-passes-for-answer](unread-call-passes-for-answer.md): A whole call passed for a finished answer where nobody could read calls
- [unreadable-key-deleted](unreadable-key-deleted.md): A key file that could not be read at the start was deleted
- [unsafe-reports-verified](unsafe-reports-verified.md): Three kinds of genuine but unsafe report were verified
- [unsent-tokens-are-lost](unsent-tokens-are-lost.md): Tokens that never left the device were lost
- [unsteady-fuzz-and-slow-shard](unsteady-fuzz-and-slow-shard.md): Fuzz tests timed out, and a test of a slow shard lost spends
- [unstreamed-chat-keeps-slot](unstreamed-chat-keeps-slot.md): A chat with tools and `logprobs` keeps its slot while another answer streams
- [unwritable-choice](unwritable-choice.md): A choice that the model could not write aborted llama.cpp
- [up-marks-production-root](up-marks-production-root.md): A failed `up` marked a production trust root as development
- [up-spends-the-developers-quota](up-spends-the-developers-quota.md): `up` spent the quota of the account in `device.json`
- [upgrade-cannot-part-regions](upgrade-cannot-part-regions.md): Regions that shared hosts could not be parted without voiding a shard
- [upgraded-monitor-misses-chips](upgraded-monitor-misses-chips.md): An upgraded monitor alerts that the log names no chip
- [upgraded-rollback-repeated](upgraded-rollback-repeated.md): A rollback that was repeated after an upgrade went to the bad release
- [upgraded-witness-behind-proxy-stops-log](upgraded-witness-behind-proxy-stops-log.md): Upgraded witnesses behind proxies stopped the log
- [upright-photo-busy](upright-photo-busy.md): A photo that needed no more memory was refused for it
- [usage-hides-last-words](usage-hides-last-words.md): A model server's usage text hid why it would not start
- [valid-requests-refused](valid-requests-refused.md): A nullable range was refused as empty
- [vercel-resends-rejected](vercel-resends-rejected.md): An SDK sent a question that had crashed a server to two more
- [victim-held-at-floor](victim-held-at-floor.md): An operator could hold a victim on a manifest at the floor
- [views-on-one-host-hide-revocation](views-on-one-host-hide-revocation.md): One relay hid a revocation when two sources of views shared a host
- [vite-7-dev-loses-worker](vite-7-dev-loses-worker.md): The npm package did not start under Vite 7's development server
- [vllm-crash-unseen](vllm-crash-unseen.md): The node did not see that vLLM's engine had crashed
- [vllm-drops-earlier-arguments](vllm-drops-earlier-arguments.md): vLLM dropped an earlier call's arguments
- [vllm-drops-quoted-mark](vllm-drops-quoted-mark.md): vLLM's parser dropped a mark that an answer quoted
- [vllm-keeps-the-last-schema](vllm-keeps-the-last-schema.md): vLLM's last compiled schema confirmed a guess
- [vllm-misses-parts-of-photos](vllm-misses-parts-of-photos.md): vLLM did not see what some photos show
- [void-by-stale-manifest](void-by-stale-manifest.md): A shard voided by a stale manifest, and accepted tokens twice
- [voteless-replica-says-ready](voteless-replica-says-ready.md): A ledger replica that could not vote said `ready`
- [waiting-embeddings-block-chats](waiting-embeddings-block-chats.md): Embeddings that waited took every slot
- [waiting-order-says-not-leader](waiting-order-says-not-leader.md): An order that the leader could not finish failed with "not-leader"
- [waits-let-servers-choose-draws](waits-let-servers-choose-draws.md): Servers chose which prepared draws were used
- [wav-tags-pass-as-sound](wav-tags-pass-as-sound.md): Tags after an unfinished WAV's samples went along as sound
- [way-back-forgotten-after-revocation](way-back-forgotten-after-revocation.md): The planner forgot a revoked way back
- [weak-evidence-passes](weak-evidence-passes.md): Weak hardware evidence passed
- [white-ground-hides-writing](white-ground-hides-writing.md): A white ground hid white writing, and only PNG got one
- [whole-jpeg-rejected](whole-jpeg-rejected.md): A whole progressive JPEG was rejected as cut short
- [whole-logprobs-with-tools](whole-logprobs-with-tools.md): A chat with tools and `logprobs` was refused
- [withdrawn-key-looks-like-an-outage](withdrawn-key-looks-like-an-outage.md): A JWT under a withdrawn key looks like an outage
- [withheld-answer-breaks](withheld-answer-breaks.md): A withheld answer was passed on only after its model had failed
- [witness-clocks-leap](witness-clocks-leap.md): A leap of the witnesses' clocks outlasted its cure
- [witness-clocks-stop-the-log](witness-clocks-stop-the-log.md): Witnesses' clocks that kept to the manual stopped the log
- [witness-mix-bears-no-loss](witness-mix-bears-no-loss.md): The manual allowed a mix of witnesses that one stop halts
- [witness-retires-authority-in-use](witness-retires-authority-in-use.md): A witness could retire a TLS authority that it still used
- [witness-swap-stalls-log](witness-swap-stalls-log.md): Replacing a witness stops the log while two others are down
- [witnesses-followed-only-at-restart](witnesses-followed-only-at-restart.md): A change of witnesses needed restarts
- [woken-node-shows-expired-quote](woken-node-shows-expired-quote.md): A node that woke after an hour showed an expired quote
- [word-list-grammar-refused](word-list-grammar-refused.md): A grammar that lists words is refused
- [words-inside-a-template-draw-again](words-inside-a-template-draw-again.md): A user's words in the middle of an app's template marked no chat
- [wrapped-answer-takes-no-schema](wrapped-answer-takes-no-schema.md): A template that wraps its answers took no schema
- [wrong-clock-replays-first-flight](wrong-clock-replays-first-flight.md): A wrong clock let a relay forward a copied first flight
- [wrong-region-for-status-and-photos](wrong-region-for-status-and-photos.md): `Status`, `Refill` and an early photo used the first pool
- [zero-outage-means-a-day](zero-outage-means-a-day.md): An outage limit of zero meant a day
- [zone-cut-without-log](zone-cut-without-log.md): With a zone and the log cut off, questions wait for dead seats
