# Bugs

One entry for each fault: who found it, how it showed, its cause, the fix or the attempt that failed, its tests and its costs.
The finders were models, testing the unchanged programs. The [README](../../README.md#known-issues) lists what is still open.

- [absent-phone-stalls-relays](absent-phone-stalls-relays.md): One long-absent phone stopped every other
- [allof-forces-the-answer](allof-forces-the-answer.md): An `allOf` of several objects forced another answer than the model's
- [any-value-becomes-object](any-value-becomes-object.md): A value of any type could only be an object
- [archive-that-does-not-restore](archive-that-does-not-restore.md): The archive reported success, and did not restore
- [attacker-refused-its-view](attacker-refused-its-view.md): The drill's attacker gave up at a relay's first refusal
- [bad-bundle-outlives-good-one](bad-bundle-outlives-good-one.md): A bundle that had been refused ended a question after a good one had come
- [bad-seat-keeps-every-opening](bad-seat-keeps-every-opening.md): A bad seat kept every chat that opened with the same words
- [bad-sector-stops-ledger-replica](bad-sector-stops-ledger-replica.md): A ledger replica with a bad sector never started again
- [blame-for-a-crash](blame-for-a-crash.md): A crash was blamed on innocent questions, and a photo that took all the memory on none
- [canary-becomes-current](canary-becomes-current.md): A trial on one seat became the fleet's release
- [cancel-overtakes-question](cancel-overtakes-question.md): A cancel that overtook its question was forgotten
- [cancelled-chat-leaves-guard](cancelled-chat-leaves-guard.md): A chat that was given up left the cache's guard too early
- [catching-up-unwatched](catching-up-unwatched.md): Nothing watched a seat that caught up with a finished rollout
- [changing-witnesses](changing-witnesses.md): Changing a witness was less safe than the design said
- [chat-meets-many-seats](chat-meets-many-seats.md): One chat could be read by any number of seats
- [chat-without-user-turn-draws-again](chat-without-user-turn-draws-again.md): A chat in which the model spoke first drew again
- [chats-that-open-alike-swap-seats](chats-that-open-alike-swap-seats.md): Chats that opened alike went on at each other's seats
- [cleanup-after-rollout-bars-chats](cleanup-after-rollout-bars-chats.md): Dropping the old release after a rollout barred open chats from their seats
- [clear-and-animated-pictures](clear-and-animated-pictures.md): The model saw a clear PNG as black, and one frame of an animation
- [cold-start-waits-for-third-spender](cold-start-waits-for-third-spender.md): A cold start waits for a third spender
- [control-tokens-in-text](control-tokens-in-text.md): Users' text was read as the model's control tokens
- [crash-restarts-neighbour-seats](crash-restarts-neighbour-seats.md): One node's crash restarted its platform's other seats
- [cut-answer-passes-for-whole](cut-answer-passes-for-whole.md): A cut answer passed for a whole one
- [cut-tool-call](cut-tool-call.md): A cut tool call passed for a finished one
- [damaged-proof-stays-evidence](damaged-proof-stays-evidence.md): A damaged proof stayed as evidence against an honest log
- [dead-wallet-fails-questions](dead-wallet-fails-questions.md): A wallet of dead tokens failed question after question
- [deep-queue-loses-answer](deep-queue-loses-answer.md): A link with a queue of 3 s lost answers
- [digest-key-copied-late](digest-key-copied-late.md): A digest key that came after its config was never read
- [digest-key-retired-in-use](digest-key-retired-in-use.md): The manual's steps deleted the digest key that was in use
- [documents-reach-node](documents-reach-node.md): Documents and unknown files reached the node whole
- [earlier-calls-numbers-rounded](earlier-calls-numbers-rounded.md): Numbers in earlier calls reached the model rounded
- [early-photo-fails-question](early-photo-fails-question.md): An early photo made questions fail
- [edited-history-draws-again](edited-history-draws-again.md): A chat whose history the app edited drew again at every turn
- [embedding-dimensions](embedding-dimensions.md): `dimensions` was ignored
- [embeddings-batch](embeddings-batch.md): One batch of embeddings ended two nodes
- [embeddings-share-cache](embeddings-share-cache.md): One phone could confirm a guess at another's question through embeddings
- [empty-arguments-rejected](empty-arguments-rejected.md): A chat was rejected for an earlier call with no arguments
- [enum-hangs-node](enum-hangs-node.md): A large enum in a union hangs a node
- [failed-reclaim-splits-witnesses](failed-reclaim-splits-witnesses.md): A reclaim that failed once was followed by a fork
- [failed-seats-not-sent-back](failed-seats-not-sent-back.md): Seats that failed a hotfix stayed on it
- [failover-halts-rollout](failover-halts-rollout.md): A new leader held old exits against a sound release
- [far-witnesses-prevent-handover](far-witnesses-prevent-handover.md): Far witnesses kept a leader that could not reach them from handing over
- [fast-clock-with-one-relay-fails](fast-clock-with-one-relay-fails.md): A phone whose clock was fast failed with one relay left
- [fields-ignored](fields-ignored.md): Fields were accepted and then ignored
- [file-changes-during-launch](file-changes-during-launch.md): A file that changed during a launch was served under the approved measurement
- [first-approval-passes-keep-floor](first-approval-passes-keep-floor.md): A first approval went under the floor with `--keep-floor`
- [first-manifest-wrong-clock](first-manifest-wrong-clock.md): One wrong clock dated a new fleet's keys days ahead
- [first-release-before-the-ledger](first-release-before-the-ledger.md): A new fleet voided its first epoch if a ledger replica started late
- [frozen-neighbour-hangs-ask](frozen-neighbour-hangs-ask.md): A paused process that shared the folder hung the others
- [full-disk-burns-quota](full-disk-burns-quota.md): A full disk burnt the day's quota
- [full-witness-stays-ready](full-witness-stays-ready.md): A witness with a full disk said ready
- [gateway-without-a-shard-burns-tokens](gateway-without-a-shard-burns-tokens.md): A gateway that had lost one shard stayed in use, and cost tokens
- [gateway-without-nodes](gateway-without-nodes.md): A gateway that had just lost its nodes cost redraws
- [gone-phone-keeps-slot](gone-phone-keeps-slot.md): A phone that has gone keeps its slot
- [grammar-hangs-node](grammar-hangs-node.md): One short grammar ended a node
- [ground-hides-labels](ground-hides-labels.md): The node painted a chart's labels out
- [half-a-part-watches-the-node](half-a-part-watches-the-node.md): A relay watches a node with half of an upload
- [halted-rollback-returns-to-bad-release](halted-rollback-returns-to-bad-release.md): After a rollback that halted, the next rollback went to the bad release
- [hang-excused-by-late-gateways](hang-excused-by-late-gateways.md): A release that hung its machines spread when gateways noticed late
- [hanging-machines-pause-their-cure](hanging-machines-pause-their-cure.md): Machines that a release kept hanging paused the rollout that would mend them
- [harmony-tokens-pass-unescaped](harmony-tokens-pass-unescaped.md): With gpt-oss's tokens, a user's text could forge a system turn
- [heartbeats-hold-a-photo](heartbeats-hold-a-photo.md): A relay that sent only heartbeats held a photo past its deadline
- [hedges-burn-a-token](hedges-burn-a-token.md): A hedge and its first copy burned their token
- [heif-keeps-thumbnail](heif-keeps-thumbnail.md): A HEIF kept its thumbnails and other pictures
- [hung-disk-keeps-gateway-from-keys](hung-disk-keeps-gateway-from-keys.md): A gateway whose disk hung got no new key or address
- [hung-ledger-disk-freezes-readyz](hung-ledger-disk-freezes-readyz.md): A hung disk froze a ledger replica's health port
- [integer-bounds-cut-numbers](integer-bounds-cut-numbers.md): A 64-bit bound made every integer one digit
- [interrupted-rotation-loses-log-key](interrupted-rotation-loses-log-key.md): After an interrupted `provision rotate`, its own advice deleted the log's key
- [issuer-clock](issuer-clock.md): One issuer's wrong clock signed users out, and spent tomorrow's quota
- [keep-floor-race](keep-floor-race.md): Two orders with `--keep-floor` took the fleet under its floor
- [key-rotation-voids-kept-entries](key-rotation-voids-kept-entries.md): A rotation of the log's key voided the entries that witnesses keep
- [kotlin-timeout-crashes-app](kotlin-timeout-crashes-app.md): In Kotlin a timeout crashed the app
- [kotlin-timeout-in-mid-answer-crashes-app](kotlin-timeout-in-mid-answer-crashes-app.md): A timeout in mid-answer could still crash a Kotlin app
- [largest-zone-dead-restart-stops-shard](largest-zone-dead-restart-stops-shard.md): A planned restart stops a shard once the largest zone is dead
- [last-seat-left-crashing](last-seat-left-crashing.md): The last seat of a rollout was left crashing, and not named
- [late-answer-frees-retry](late-answer-frees-retry.md): An answer that came just before the app's limit freed its retry
- [late-replica-voids-new-epoch](late-replica-voids-new-epoch.md): The slower of two damaged replicas voided the new epoch too
- [late-spender-ignored](late-spender-ignored.md): A gateway that knew nothing vouched for two old ledger disks
- [late-witnesses-ahead-stop-log](late-witnesses-ahead-stop-log.md): Two witnesses on a dead branch stranded each one that restarted
- [ledger-replica-under-a-new-name](ledger-replica-under-a-new-name.md): A ledger replica under a new name never joined, and the next restart stopped its shard
- [left-behind-seat-forgotten](left-behind-seat-forgotten.md): A seat that a finished rollout had yet to move was forgotten by the next
- [lent-alert-outlives-retired-trial](lent-alert-outlives-retired-trial.md): `lent-seat` stayed in force after a trial's only seat was retired
- [light-phone-asks-no-opinion](light-phone-asks-no-opinion.md): The drill's light phone crashed when it had to ask a gateway's opinion
- [log-restart-with-one-down](log-restart-with-one-down.md): With one of three log replicas dead, a restart of a second stops the log
- [lone-allof-drops-its-neighbours](lone-allof-drops-its-neighbours.md): An `allOf` with one member dropped the type and range beside it
- [long-name-crashes-server](long-name-crashes-server.md): One long name of a property crashed the model server
- [lost-digest-key-bound-for-good](lost-digest-key-bound-for-good.md): A digest key that was lost with the desk stopped all tokens for good
- [machines-from-wrong-secrets](machines-from-wrong-secrets.md): `provision machines` handed out retired keys
- [maintenance-undoes-halted-rollback](maintenance-undoes-halted-rollback.md): After a halted rollback, maintenance put a seat back on the bad release
- [mapped-write-changes-weights](mapped-write-changes-weights.md): Weights that were written through a mapping were served under the approved measurement
- [measured-folder-grows](measured-folder-grows.md): Files added to a measured folder were never noticed
- [megapixels-uncounted](megapixels-uncounted.md): The limit on pixels missed several formats
- [merged-tool-calls](merged-tool-calls.md): Two tool calls were merged into one
- [monitor-blind-to-held-fleet](monitor-blind-to-held-fleet.md): The monitor excused a fleet that was held at 70%, for as long as the operator liked
- [monitor-first-run-misses-flapping](monitor-first-run-misses-flapping.md): A new monitor missed a flapping seat
- [monitor-page-claims-too-much](monitor-page-claims-too-much.md): The monitor's page claimed more than the log shows, and showed old verdicts
- [monitor-passes-over-checkpoints](monitor-passes-over-checkpoints.md): The monitor gave a verdict on checkpoints that it had not judged
- [monitor-refuses-fork-after-key-rotation](monitor-refuses-fork-after-key-rotation.md): After the log's key was rotated, the monitor refused a proof of a fork
- [mp3-cut-and-tags](mp3-cut-and-tags.md): An MP3 lost the end of its sound, or kept its tags
- [named-speaker-merged](named-speaker-merged.md): A named speaker was merged with unnamed ones
- [network-changed-keeps-connections](network-changed-keeps-connections.md): `NetworkChanged` did nothing for an app's own transport
- [new-peer-stops-witnesses](new-peer-stops-witnesses.md): A new peer stops the witnesses while two are dead
- [new-shard-restarts-the-log](new-shard-restarts-the-log.md): A new shard needed a restart of the log
- [nil-manifest-in-send](nil-manifest-in-send.md): A request could meet no manifest
- [no-alert-under-the-roster](no-alert-under-the-roster.md): Nothing warned the operator before phones refused a fleet under 80% of its roster
- [no-finish-reason](no-finish-reason.md): An answer with no finish reason passed for a finished one
- [nul-cuts-question](nul-cuts-question.md): A NUL cut a question short
- [odd-media-files](odd-media-files.md): Some valid files were refused or spoilt, and a cut JPEG passed for whole
- [old-desk-rotates-a-key](old-desk-rotates-a-key.md): A rotation from an old backup put retired keys back to use
- [old-desk-unlists-digest-key](old-desk-unlists-digest-key.md): Provisioning from an old backup took away the digest key in use
- [old-disk-after-old-restore-and-upgrade](old-disk-after-old-restore-and-upgrade.md): A replica that missed an old restore, and ran its old program once, exits at every start
- [old-disk-after-reclaim](old-disk-after-reclaim.md): An earlier disk stops the log after a reclaim
- [old-disk-after-restore](old-disk-after-restore.md): A disk from before a restore erased the log
- [old-secrets-undo-tls-rotation](old-secrets-undo-tls-rotation.md): Old secrets undid a TLS rotation
- [old-topology-undoes-replacement](old-topology-undoes-replacement.md): An older topology undid a replacement
- [old-view-ends-turn](old-view-ends-turn.md): A turn gave up after 3 s because its view had once been too old
- [older-config-refuses-for-good](older-config-refuses-for-good.md): An older app refused an honest log for good
- [one-dead-relay-ends-calls](one-dead-relay-ends-calls.md): One dead relay ended calls after 3 s
- [one-pause-blinds-the-hedge](one-pause-blinds-the-hedge.md): One pause made a phone wait 10 s on a silent relay
- [one-relay-hides-revocation](one-relay-hides-revocation.md): One relay could hide a revocation
- [only-three-relays](only-three-relays.md): A question that kept its seat went round only three relays
- [open-chat-draws-again](open-chat-draws-again.md): An open chat lost its seat to other requests, or to a chat that opened alike
- [open-object-drops-schema](open-object-drops-schema.md): llama.cpp dropped the schema of an open object with some names
- [opinion-outlives-its-view](opinion-outlives-its-view.md): A second opinion passed to an older view
- [overload-hangs](overload-hangs.md): In a deep overload, questions waited out their deadlines
- [overtaken-rollback-returns-to-bad-release](overtaken-rollback-returns-to-bad-release.md): A rollback after two failed hotfixes went to the bad release
- [own-fault-is-an-outage](own-fault-is-an-outage.md): A question's own fault was reported as an outage
- [own-transport-misses-new-authority](own-transport-misses-new-authority.md): An app's own transport never learnt of a new TLS authority
- [padded-requests-shut-out-large-questions](padded-requests-shut-out-large-questions.md): Padded requests shut out large questions
- [pattern-drops-schema](pattern-drops-schema.md): A `\d` in a pattern made llama.cpp drop the whole schema
- [photo-answer-dies-in-short-outage](photo-answer-dies-in-short-outage.md): Two seconds offline ended the answer to a photo
- [photo-stuck-behind-bought-relay](photo-stuck-behind-bought-relay.md): Behind a bought relay, one paused gateway failed photos
- [plain-resume-looks-like-overload](plain-resume-looks-like-overload.md): Resumes in plain mode look like overload
- [port-taken](port-taken.md): Another local user takes the proxy's port while it is down
- [prove-refused-by-topology](prove-refused-by-topology.md): The topology refused `controller.prove`
- [provider-keys](provider-keys.md): An issuer kept a withdrawn key, signed good users out, and missed a `refuse` rule
- [proxy-prefers-old-jwt](proxy-prefers-old-jwt.md): A restarted proxy preferred an SDK's old JWT
- [quic-and-tcp-burn-a-token](quic-and-tcp-burn-a-token.md): A message that went over both QUIC and TCP burned its token
- [quota-lost](quota-lost.md): An account lost far more of its quota than 15 tokens
- [receipt-passes-without-approval](receipt-passes-without-approval.md): One byte of a receipt switched off the check of its approval
- [receipt-with-unlogged-root](receipt-with-unlogged-root.md): A receipt could name a trust root that was never logged
- [recovery-deadlocks](recovery-deadlocks.md): The rollout that should end an outage never started
- [redrawn-photos-fill-node](redrawn-photos-fill-node.md): A question of 1.4 MiB took 3.6 GB of its node
- [refusals-bring-on-a-refill](refusals-bring-on-a-refill.md): Refusals bring on a light user's next refill
- [refused-restore-unlinks-raft-file](refused-restore-unlinks-raft-file.md): A refused restore took a running replica's Raft file from under it
- [relay-authority-locks-out-app-team](relay-authority-locks-out-app-team.md): A new TLS authority for the relays locked the app team out
- [relay-ready-before-its-port](relay-ready-before-its-port.md): A relay said `ready` before its port was open
- [relay-times-the-seat](relay-times-the-seat.md): A relay named the seat by timing a resume
- [release-blamed-for-waits](release-blamed-for-waits.md): A sound release was blamed for a witness outage or a download
- [releases-that-cannot-be-left](releases-that-cannot-be-left.md): A release that hid its own failure could not be rolled back
- [removed-issuer-gets-new-keys](removed-issuer-gets-new-keys.md): A removed issuer was given the keys that replaced the stolen ones
- [replaced-heir-accepts-twice](replaced-heir-accepts-twice.md): A replaced heir that still ran let a token be accepted twice
- [replaced-issuers-strand-phones](replaced-issuers-strand-phones.md): Replacing issuers by the manual left phones with none
- [replaced-machine-still-accepted](replaced-machine-still-accepted.md): A replaced machine was still accepted, in three ways
- [replaced-replica-stays](replaced-replica-stays.md): A replaced ledger replica never exited
- [replay-after-restart](replay-after-restart.md): A restarted relay forwarded a copied first flight
- [restart-while-one-is-dead](restart-while-one-is-dead.md): With one ledger replica dead, a restart of a second stopped the shard
- [restore-in-outage-drops-configuration](restore-in-outage-drops-configuration.md): A restore during an outage forgot the fleet's release
- [restore-of-changed-files-refills-budget](restore-of-changed-files-refills-budget.md): A restore of only the changed files refilled the redraws
- [restore-refills-budget](restore-refills-budget.md): A restored backup refilled the redraws
- [restore-unretires-seats](restore-unretires-seats.md): A restore forgot which seats were retired
- [restored-replicas-not-followed](restored-replicas-not-followed.md): No running server followed a log that was restored under new names
- [restored-wallet-fails-across-restarts](restored-wallet-fails-across-restarts.md): A restored wallet fails questions across restarts
- [resume-through-new-gateway](resume-through-new-gateway.md): A gateway that had just started ended an answer that a vacated node held
- [resumes-look-like-overload](resumes-look-like-overload.md): An idle relay refused phones when resumed answers ended
- [resumes-starve-a-seat](resumes-starve-a-seat.md): Forged resumes used up a seat's share
- [retired-log-key-survives](retired-log-key-survives.md): A retired key survived in a temporary file
- [retried-verdict-wins-draw](retried-verdict-wins-draw.md): An SDK's retry of a node's verdict won a draw, or crashed another node
- [returning-gateway-voids-sound-epoch](returning-gateway-voids-sound-epoch.md): A gateway that had missed a shard's new start voided a sound epoch
- [returning-seat-left-crashing](returning-seat-left-crashing.md): A seat that was away at a rollout's start was left crashing on the release
- [returning-seat-serves-old-release](returning-seat-serves-old-release.md): A seat that missed a rollout came back on the old release
- [reused-connection-breaks-off](reused-connection-breaks-off.md): A request that followed a streamed answer sometimes broke off
- [reused-host-misroutes-peers](reused-host-misroutes-peers.md): Servers dialled the wrong machine once a host was used again
- [rollback-after-restore](rollback-after-restore.md): After a restore, a rollback went nowhere
- [rollback-repeated](rollback-repeated.md): A repeated rollback went forward again
- [rollout-at-the-floor-waits](rollout-at-the-floor-waits.md): With exactly the floor's seats in service, `release rollout` waited for good
- [rollout-costs-chats-redraws](rollout-costs-chats-redraws.md): A rollout cost open chats their redraws, and then failed their turns
- [rollout-cuts-long-answers](rollout-cuts-long-answers.md): A rollout cut every answer that had over a minute to go
- [rollout-fills-small-nodes](rollout-fills-small-nodes.md): A rollout of small nodes made questions pay to move
- [rollout-options-ignored](rollout-options-ignored.md): A second order for the same release lost its options
- [root-age-under-recosign](root-age-under-recosign.md): A trust root let checkpoints expire before they were cosigned again
- [root-floor-over-live-seats](root-floor-over-live-seats.md): A trust root was logged with a floor over the live seats
- [root-key-checked-on-leader-only](root-key-checked-on-leader-only.md): A trust root fitted the leader, and not the next one
- [root-without-views-ends-phones](root-without-views-ends-phones.md): One trust root with no source of views ended installed apps for good
- [rounded-bounds-crash-server](rounded-bounds-crash-server.md): An empty range of integers crashed model servers
- [scanner-tiff](scanner-tiff.md): A scanner's TIFF lost its picture
- [seat-moved-to-later-release](seat-moved-to-later-release.md): The operator could move every chat's seat to a later approved release
- [seat-out-under-floor](seat-out-under-floor.md): `seat out` neither refused nor returned
- [seats-left-on-the-old-release](seats-left-on-the-old-release.md): A finished rollout left seats on the old release
- [second-stop-forfeits-the-heir](second-stop-forfeits-the-heir.md): A second planned stop forfeits the heir
- [server-home-outlives-platform](server-home-outlives-platform.md): A model server's files outlived its killed platform
- [servers-choose-prepared-draw](servers-choose-prepared-draw.md): Servers could choose which prepared draw was used
- [shardless-gateway-returns-without-the-log](shardless-gateway-returns-without-the-log.md): Without the log, relays return to a gateway that lacks a shard
- [shared-key-taken-for-a-copy](shared-key-taken-for-a-copy.md): A gateway took different requests for copies of one
- [short-pause-of-node-breaks-answers](short-pause-of-node-breaks-answers.md): A node that paused for 5.5 s lost its readers
- [sick-servers-say-ready](sick-servers-say-ready.md): Sick servers said that they were ready
- [sideways-photo](sideways-photo.md): The model saw a portrait photo sideways
- [silent-platform-stalls-rollout](silent-platform-stalls-rollout.md): One silent platform stalled a rollout for ever
- [slow-downlink-loses-answer](slow-downlink-loses-answer.md): A slow downlink was taken for silence
- [slow-ledger-disks](slow-ledger-disks.md): Slow ledger disks were taken for dead, and burned tokens
- [slow-link-starves-wallet](slow-link-starves-wallet.md): A large batch of tokens never arrived on a slow link
- [slow-link-to-witnesses-stops-log](slow-link-to-witnesses-stops-log.md): A slow link to three witnesses stopped the log
- [slow-log-disks](slow-log-disks.md): With syncs of 3 s the log elected nobody
- [slow-pair-stops-issuance](slow-pair-stops-issuance.md): Two slow disks beside a dead replica stop issuance
- [slow-photo-blocks-node](slow-photo-blocks-node.md): One slow photo held up every portrait on a node
- [slow-reader-loses-answer](slow-reader-loses-answer.md): An app that read slowly lost its answer
- [slow-uploads-shut-out-photos](slow-uploads-shut-out-photos.md): Uploads that trickled shut out everyone's photos
- [slow-witness-disks-stop-log](slow-witness-disks-stop-log.md): Three slow disks kept every restarted witness out
- [stale-leader-acknowledges](stale-leader-acknowledges.md): A replaced leader acknowledged orders and dropped them
- [stale-tail-defeats-reclaim](stale-tail-defeats-reclaim.md): One uncommitted entry defeats the reclaim
- [stalled-guests-hold-descriptors](stalled-guests-hold-descriptors.md): A body that never came, or a response that was never read, held a descriptor for good
- [state-confirms-guess](state-confirms-guess.md): A copy of the device's state confirms a guess at a recent question (open)
- [status-shows-each-outcome](status-shows-each-outcome.md): `status` showed what became of each question
- [steering-alarm-wrong](steering-alarm-wrong.md): The steering alarm came late for some failures, and accused honest overload
- [stolen-log-key-strands-witnesses](stolen-log-key-strands-witnesses.md): A thief of the log's key can leave honest witnesses on a dead branch
- [stolen-order-lost-to-the-schedule](stolen-order-lost-to-the-schedule.md): `key rotate --stolen` did nothing if the key rotated while it waited
- [stop-button-bans-words-for-a-day](stop-button-bans-words-for-a-day.md): Words whose answer was stopped 15 times were refused for a day
- [stopping-relay-keeps-listening](stopping-relay-keeps-listening.md): A stopping relay could go on taking TCP connections
- [stored-release-at-boot](stored-release-at-boot.md): A platform booted the release that had brought it down
- [strangers-grow-a-relay](strangers-grow-a-relay.md): Strangers grew a relay past its bounds
- [stream-cut-at-30-minutes](stream-cut-at-30-minutes.md): A stream with no deadline was cut at 30 minutes
- [succeeded-root-said-in-force](succeeded-root-said-in-force.md): A trust root that had been succeeded was said to be in force
- [tags-that-keep-nothing-apart](tags-that-keep-nothing-apart.md): Two kinds of tag kept nothing apart, and a union ended a node
- [template-drops-messages](template-drops-messages.md): The model never saw a second system message
- [tiff-keeps-previews](tiff-keeps-previews.md): A TIFF or DNG kept its previews
- [timing-ties-an-account](timing-ties-an-account.md): Timing tied an account to a question
- [tls-rotation-strands-old-nodes](tls-rotation-strands-old-nodes.md): A change of TLS authority cut off nodes of the first release
- [tool-results-swap](tool-results-swap.md): Tool results out of order swap their facts
- [tool-round-refused-by-outline](tool-round-refused-by-outline.md): Some templates refuse a plain round of tools
- [tools-share-definitions](tools-share-definitions.md): A call was forced into another tool's schema
- [tree-size-reaches-the-operator](tree-size-reaches-the-operator.md): A phone's last tree size can reach the operator
- [trial-sends-absent-seat-back](trial-sends-absent-seat-back.md): A trial sent an absent seat back to an older release
- [twin-witness](twin-witness.md): Two machines with one witness's key cosigned two branches
- [two-digest-keys](two-digest-keys.md): Two digest keys of one ID accepted a token twice
- [two-ledger-disks-rolled-back](two-ledger-disks-rolled-back.md): Two ledger disks that went back together accepted tokens twice
- [two-log-disks](two-log-disks.md): An acknowledged release was lost with two of the log's disks, or all before the archive had it
- [two-log-disks-lose-rollout](two-log-disks-lose-rollout.md): Two lost disks took a release's binary and an unfinished rollout
- [two-resets-end-a-question](two-resets-end-a-question.md): Two resets end a question beside an idle relay
- [two-schedules-still-fail](two-schedules-still-fail.md): A rollback refused after a revocation, and a rollout waited for a seat that was held out
- [udp-blocked-after-handshake](udp-blocked-after-handshake.md): TCP never took over where UDP died after the handshake
- [unfinished-wav](unfinished-wav.md): An unfinished WAV lost all its sound
- [unreadable-key-deleted](unreadable-key-deleted.md): A key file that could not be read at the start was deleted
- [up-marks-production-root](up-marks-production-root.md): A failed `up` marked a production trust root as development
- [upgraded-rollback-repeated](upgraded-rollback-repeated.md): A rollback that was repeated after an upgrade went to the bad release
- [upgraded-witness-behind-proxy-stops-log](upgraded-witness-behind-proxy-stops-log.md): Upgraded witnesses behind proxies stopped the log
- [upright-photo-busy](upright-photo-busy.md): A photo that needed no more memory was refused for it
- [valid-requests-refused](valid-requests-refused.md): Valid requests were refused, and a deep schema panicked
- [victim-held-at-floor](victim-held-at-floor.md): An operator could hold a victim on a manifest at the floor
- [waiting-embeddings-block-chats](waiting-embeddings-block-chats.md): Embeddings that waited took every slot
- [witness-clocks-stop-the-log](witness-clocks-stop-the-log.md): Witnesses' clocks that kept to the manual stopped the log
- [witness-swap-stalls-log](witness-swap-stalls-log.md): Replacing a witness stops the log while two others are down
- [word-list-grammar-refused](word-list-grammar-refused.md): A grammar that lists words is refused
- [zone-cut-without-log](zone-cut-without-log.md): With a zone and the log cut off, questions wait for dead seats
