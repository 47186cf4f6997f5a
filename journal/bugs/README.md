# Bugs

One entry for each fault: who found it, how it showed, its cause, the fix or the attempt that failed, its tests and its costs.
The finders were models, testing the unchanged programs. The [README](../../README.md#known-issues) lists what is still open.

- [absent-phone-stalls-relays](absent-phone-stalls-relays.md): One long-absent phone stopped every other
- [archive-that-does-not-restore](archive-that-does-not-restore.md): The archive reported success, and did not restore
- [bad-seat-keeps-every-opening](bad-seat-keeps-every-opening.md): A bad seat kept every chat that opened with the same words
- [bad-sector-stops-ledger-replica](bad-sector-stops-ledger-replica.md): A ledger replica with a bad sector never started again
- [blame-for-a-crash](blame-for-a-crash.md): A crash was blamed on innocent questions, and a photo that took all the memory on none
- [canary-becomes-current](canary-becomes-current.md): A trial on one seat became the fleet's release
- [cancel-overtakes-question](cancel-overtakes-question.md): A cancel that overtook its question was forgotten
- [chat-meets-many-seats](chat-meets-many-seats.md): One chat could be read by any number of seats
- [chat-without-user-turn-draws-again](chat-without-user-turn-draws-again.md): A chat in which the model spoke first drew again
- [chats-that-open-alike-swap-seats](chats-that-open-alike-swap-seats.md): Chats that opened alike went on at each other's seats
- [clear-and-animated-pictures](clear-and-animated-pictures.md): The model saw a clear PNG as black, and one frame of an animation
- [crash-restarts-neighbour-seats](crash-restarts-neighbour-seats.md): One node's crash restarted its platform's other seats
- [cut-answer-passes-for-whole](cut-answer-passes-for-whole.md): A cut answer passed for a whole one
- [cut-tool-call](cut-tool-call.md): A cut tool call passed for a finished one
- [damaged-proof-stays-evidence](damaged-proof-stays-evidence.md): A damaged proof stayed as evidence against an honest log
- [dead-wallet-fails-questions](dead-wallet-fails-questions.md): A wallet of dead tokens failed question after question
- [deep-queue-loses-answer](deep-queue-loses-answer.md): A link with a queue of 3 s loses answers
- [digest-key-copied-late](digest-key-copied-late.md): A digest key that came after its config was never read
- [digest-key-retired-in-use](digest-key-retired-in-use.md): The manual's steps deleted the digest key that was in use
- [documents-reach-node](documents-reach-node.md): Documents and unknown files reached the node whole
- [early-photo-fails-question](early-photo-fails-question.md): An early photo made questions fail
- [edited-history-draws-again](edited-history-draws-again.md): A chat whose history the app edited drew again at every turn
- [embedding-dimensions](embedding-dimensions.md): `dimensions` was ignored
- [embeddings-batch](embeddings-batch.md): One batch of embeddings ended two nodes
- [embeddings-share-cache](embeddings-share-cache.md): One phone could confirm a guess at another's question through embeddings
- [failed-seats-not-sent-back](failed-seats-not-sent-back.md): Seats that failed a hotfix stayed on it
- [failover-halts-rollout](failover-halts-rollout.md): A new leader held old exits against a sound release
- [fast-clock-with-one-relay-fails](fast-clock-with-one-relay-fails.md): A phone whose clock was fast failed with one relay left
- [fields-ignored](fields-ignored.md): Fields were accepted and then ignored
- [file-changes-during-launch](file-changes-during-launch.md): A file that changed during a launch was served under the approved measurement
- [first-approval-passes-keep-floor](first-approval-passes-keep-floor.md): A first approval went under the floor with `--keep-floor`
- [first-manifest-wrong-clock](first-manifest-wrong-clock.md): One wrong clock dated a new fleet's keys days ahead
- [first-release-before-the-ledger](first-release-before-the-ledger.md): A new fleet voided its first epoch if a ledger replica started late
- [frozen-neighbour-hangs-ask](frozen-neighbour-hangs-ask.md): A paused process that shared the folder hung the others
- [full-disk-burns-quota](full-disk-burns-quota.md): A full disk burnt the day's quota
- [heartbeats-hold-a-photo](heartbeats-hold-a-photo.md): A relay that sent only heartbeats held a photo past its deadline
- [hedges-burn-a-token](hedges-burn-a-token.md): A hedge and its first copy can burn their token
- [heif-keeps-thumbnail](heif-keeps-thumbnail.md): A HEIF kept its thumbnails and other pictures
- [hung-ledger-disk-freezes-readyz](hung-ledger-disk-freezes-readyz.md): A hung disk froze a ledger replica's health port
- [interrupted-rotation-loses-log-key](interrupted-rotation-loses-log-key.md): After an interrupted `provision rotate`, its own advice deleted the log's key
- [issuer-clock](issuer-clock.md): One issuer's wrong clock signed users out, and spent tomorrow's quota
- [keep-floor-race](keep-floor-race.md): Two orders with `--keep-floor` took the fleet under its floor
- [kotlin-timeout-crashes-app](kotlin-timeout-crashes-app.md): In Kotlin a timeout crashed the app
- [last-seat-left-crashing](last-seat-left-crashing.md): The last seat of a rollout was left crashing, and not named
- [late-answer-frees-retry](late-answer-frees-retry.md): An answer that came just before the app's limit freed its retry
- [late-replica-voids-new-epoch](late-replica-voids-new-epoch.md): The slower of two damaged replicas voided the new epoch too
- [late-spender-ignored](late-spender-ignored.md): A gateway that knew nothing vouched for two old ledger disks
- [ledger-replica-under-a-new-name](ledger-replica-under-a-new-name.md): A ledger replica under a new name never joined, and the next restart stopped its shard
- [lost-digest-key-bound-for-good](lost-digest-key-bound-for-good.md): A digest key that was lost with the desk stopped all tokens for good
- [machines-from-wrong-secrets](machines-from-wrong-secrets.md): `provision machines` handed out retired keys
- [measured-folder-grows](measured-folder-grows.md): Files added to a measured folder were never noticed
- [megapixels-uncounted](megapixels-uncounted.md): The limit on pixels missed several formats
- [merged-tool-calls](merged-tool-calls.md): Two tool calls were merged into one
- [monitor-passes-over-checkpoints](monitor-passes-over-checkpoints.md): The monitor gave a verdict on checkpoints that it had not judged
- [monitor-refuses-fork-after-key-rotation](monitor-refuses-fork-after-key-rotation.md): After the log's key was rotated, the monitor refused a proof of a fork
- [mp3-cut-and-tags](mp3-cut-and-tags.md): An MP3 lost the end of its sound, or kept its tags
- [named-speaker-merged](named-speaker-merged.md): A named speaker was merged with unnamed ones
- [network-changed-keeps-connections](network-changed-keeps-connections.md): `NetworkChanged` did nothing for an app's own transport
- [nil-manifest-in-send](nil-manifest-in-send.md): A request could meet no manifest
- [no-finish-reason](no-finish-reason.md): An answer with no finish reason passed for a finished one
- [nul-cuts-question](nul-cuts-question.md): A NUL cut a question short
- [old-desk-unlists-digest-key](old-desk-unlists-digest-key.md): Provisioning from an old backup took away the digest key in use
- [old-disk-after-restore](old-disk-after-restore.md): A disk from before a restore erased the log
- [older-config-refuses-for-good](older-config-refuses-for-good.md): An older app refused an honest log for good
- [one-dead-relay-ends-calls](one-dead-relay-ends-calls.md): One dead relay ended calls after 3 s
- [one-pause-blinds-the-hedge](one-pause-blinds-the-hedge.md): One pause made a phone wait 10 s on a silent relay
- [one-relay-hides-revocation](one-relay-hides-revocation.md): One relay could hide a revocation
- [only-three-relays](only-three-relays.md): A question that kept its seat went round only three relays
- [open-chat-draws-again](open-chat-draws-again.md): An open chat lost its seat to other requests, or to a chat that opened alike
- [overtaken-rollback-returns-to-bad-release](overtaken-rollback-returns-to-bad-release.md): A rollback after two failed hotfixes went to the bad release
- [own-fault-is-an-outage](own-fault-is-an-outage.md): A question's own fault was reported as an outage
- [own-transport-misses-new-authority](own-transport-misses-new-authority.md): An app's own transport never learnt of a new TLS authority
- [padded-requests-shut-out-large-questions](padded-requests-shut-out-large-questions.md): Padded requests shut out large questions
- [pattern-drops-schema](pattern-drops-schema.md): A `\d` in a pattern made llama.cpp drop the whole schema
- [photo-answer-dies-in-short-outage](photo-answer-dies-in-short-outage.md): Two seconds offline ended the answer to a photo
- [provider-keys](provider-keys.md): An issuer kept a withdrawn key, signed good users out, and missed a `refuse` rule
- [proxy-prefers-old-jwt](proxy-prefers-old-jwt.md): A restarted proxy preferred an SDK's old JWT
- [quota-lost](quota-lost.md): An account lost far more of its quota than 15 tokens
- [receipt-passes-without-approval](receipt-passes-without-approval.md): One byte of a receipt switched off the check of its approval
- [receipt-with-unlogged-root](receipt-with-unlogged-root.md): A receipt can name a trust root that was never logged
- [recovery-deadlocks](recovery-deadlocks.md): The rollout that should end an outage never started
- [relay-authority-locks-out-app-team](relay-authority-locks-out-app-team.md): A new TLS authority for the relays locked the app team out
- [relay-times-the-seat](relay-times-the-seat.md): A relay named the seat by timing a resume
- [release-blamed-for-waits](release-blamed-for-waits.md): A sound release was blamed for a witness outage or a download
- [releases-that-cannot-be-left](releases-that-cannot-be-left.md): A release that hid its own failure could not be rolled back
- [removed-issuer-gets-new-keys](removed-issuer-gets-new-keys.md): A removed issuer was given the keys that replaced the stolen ones
- [replaced-issuers-strand-phones](replaced-issuers-strand-phones.md): Replacing issuers by the manual left phones with none
- [replaced-machine-still-accepted](replaced-machine-still-accepted.md): A replaced machine was still accepted, in three ways
- [replaced-replica-stays](replaced-replica-stays.md): A replaced ledger replica never exited
- [replay-after-restart](replay-after-restart.md): A restarted relay forwarded a copied first flight
- [restore-in-outage-drops-configuration](restore-in-outage-drops-configuration.md): A restore during an outage forgot the fleet's release
- [restore-of-changed-files-refills-budget](restore-of-changed-files-refills-budget.md): A restore of only the changed files refilled the redraws
- [restore-refills-budget](restore-refills-budget.md): A restored backup refilled the redraws
- [restore-unretires-seats](restore-unretires-seats.md): A restore forgot which seats were retired
- [restored-replicas-not-followed](restored-replicas-not-followed.md): No running server followed a log that was restored under new names
- [resume-through-new-gateway](resume-through-new-gateway.md): A gateway that had just started ended an answer that a vacated node held
- [resumes-look-like-overload](resumes-look-like-overload.md): An idle relay refused phones when resumed answers ended
- [resumes-starve-a-seat](resumes-starve-a-seat.md): Forged resumes used up a seat's share
- [retried-verdict-wins-draw](retried-verdict-wins-draw.md): An SDK's retry of a node's verdict won a draw, or crashed another node
- [returning-seat-serves-old-release](returning-seat-serves-old-release.md): A seat that missed a rollout came back on the old release
- [reused-host-misroutes-peers](reused-host-misroutes-peers.md): Servers dialled the wrong machine once a host was used again
- [rollback-after-restore](rollback-after-restore.md): After a restore, a rollback went nowhere
- [rollback-repeated](rollback-repeated.md): A repeated rollback went forward again
- [rollout-costs-chats-redraws](rollout-costs-chats-redraws.md): A rollout cost open chats their redraws, and then failed their turns
- [rollout-cuts-long-answers](rollout-cuts-long-answers.md): A rollout cut every answer that had over a minute to go
- [rollout-fills-small-nodes](rollout-fills-small-nodes.md): A rollout of small nodes made questions pay to move
- [rollout-options-ignored](rollout-options-ignored.md): A second order for the same release lost its options
- [root-age-under-recosign](root-age-under-recosign.md): A trust root let checkpoints expire before they were cosigned again
- [root-floor-over-live-seats](root-floor-over-live-seats.md): A trust root was logged with a floor over the live seats
- [root-key-checked-on-leader-only](root-key-checked-on-leader-only.md): A trust root fitted the leader, and not the next one
- [scanner-tiff](scanner-tiff.md): A scanner's TIFF lost its picture
- [seat-moved-to-later-release](seat-moved-to-later-release.md): The operator can move a chat's seat to a later approved release (open)
- [seat-out-under-floor](seat-out-under-floor.md): `seat out` neither refused nor returned
- [seats-left-on-the-old-release](seats-left-on-the-old-release.md): A finished rollout left seats on the old release
- [server-home-outlives-platform](server-home-outlives-platform.md): A model server's files outlived its killed platform
- [servers-choose-prepared-draw](servers-choose-prepared-draw.md): Servers could choose which prepared draw was used
- [short-pause-of-node-breaks-answers](short-pause-of-node-breaks-answers.md): A node that paused for 5.5 s lost its readers
- [sick-servers-say-ready](sick-servers-say-ready.md): Sick servers said that they were ready
- [sideways-photo](sideways-photo.md): The model saw a portrait photo sideways
- [silent-platform-stalls-rollout](silent-platform-stalls-rollout.md): One silent platform stalled a rollout for ever
- [slow-downlink-loses-answer](slow-downlink-loses-answer.md): A slow downlink was taken for silence
- [slow-ledger-disks](slow-ledger-disks.md): Slow ledger disks were taken for dead, and burned tokens
- [slow-link-starves-wallet](slow-link-starves-wallet.md): A large batch of tokens never arrived on a slow link
- [slow-photo-blocks-node](slow-photo-blocks-node.md): One slow photo held up every portrait on a node
- [slow-reader-loses-answer](slow-reader-loses-answer.md): An app that read slowly lost its answer
- [slow-uploads-shut-out-photos](slow-uploads-shut-out-photos.md): Uploads that trickled shut out everyone's photos
- [stale-leader-acknowledges](stale-leader-acknowledges.md): A replaced leader acknowledged orders and dropped them
- [stalled-guests-hold-descriptors](stalled-guests-hold-descriptors.md): A body that never came, or a response that was never read, held a descriptor for good
- [state-confirms-guess](state-confirms-guess.md): A copy of the device's state confirms a guess at a recent question (open)
- [status-shows-each-outcome](status-shows-each-outcome.md): `status` showed what became of each question
- [steering-alarm-wrong](steering-alarm-wrong.md): The steering alarm came late for some failures, and accused honest overload
- [stolen-order-lost-to-the-schedule](stolen-order-lost-to-the-schedule.md): `key rotate --stolen` did nothing if the key rotated while it waited
- [stopping-relay-keeps-listening](stopping-relay-keeps-listening.md): A stopping relay could go on taking TCP connections
- [stored-release-at-boot](stored-release-at-boot.md): A platform booted the release that had brought it down
- [strangers-grow-a-relay](strangers-grow-a-relay.md): Strangers grew a relay past its bounds
- [stream-cut-at-30-minutes](stream-cut-at-30-minutes.md): A stream with no deadline was cut at 30 minutes
- [succeeded-root-said-in-force](succeeded-root-said-in-force.md): A trust root that had been succeeded was said to be in force
- [tls-rotation-strands-old-nodes](tls-rotation-strands-old-nodes.md): A change of TLS authority cut off nodes of the first release
- [trial-sends-absent-seat-back](trial-sends-absent-seat-back.md): A trial sent an absent seat back to an older release
- [two-digest-keys](two-digest-keys.md): Two digest keys of one ID accepted a token twice
- [two-ledger-disks-rolled-back](two-ledger-disks-rolled-back.md): Two ledger disks that went back together accepted tokens twice
- [udp-blocked-after-handshake](udp-blocked-after-handshake.md): TCP never took over where UDP died after the handshake
- [unfinished-wav](unfinished-wav.md): An unfinished WAV lost all its sound
- [unreadable-key-deleted](unreadable-key-deleted.md): A key file that could not be read at the start was deleted
- [up-marks-production-root](up-marks-production-root.md): A failed `up` marked a production trust root as development
- [upgraded-rollback-repeated](upgraded-rollback-repeated.md): A rollback that was repeated after an upgrade went to the bad release
- [valid-requests-refused](valid-requests-refused.md): Valid requests were refused, and a deep schema panicked
- [victim-held-at-floor](victim-held-at-floor.md): An operator can hold a victim on a manifest at the floor (open)
- [witness-clocks-stop-the-log](witness-clocks-stop-the-log.md): Witnesses' clocks that kept to the manual stopped the log
