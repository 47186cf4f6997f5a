// Package workload reads the drill's workload files, which say what phones do, what goes wrong
// and what must hold, and makes every random choice that a file's seed governs.
//
// It does no I/O beyond reading the file. docs/drill.md defines the pass rows, and the rest of the format follows.
//
// # Fields
//
// A workload is JSON. An unknown field, or one that does not apply to its event or metric, is an error. Times count from
// the end of warm-up. A share lies between 0 and 1, and a share of nodes is rounded up. A distribution is one of:
//
//	{"fixed": v}
//	{"uniform": [low, high]}
//	{"lognormal": {"median": m, "sigma": s, "max": clip}}
//	{"quantiles": [[probability, value], ...]}
//
// The fields are:
//
//   - schema, name, purpose: 1, and two labels.
//   - seed: decides every arrival, size and pick. It has no say in the product's own randomness, such as the draw of a
//     seat.
//   - warmup_s, duration_s: load that is not scored, at the rate of time 0; then load that is. From 1,000 questions a
//     second, the warm-up's calls of Prepare begin before it does.
//   - scales: by name: devices, nodes, base_rate_rps, and inference_cpu_ms burnt for each question. Optionally most_tokens
//     (a cap on each answer, which keeps a small run short), fabric_cores (servers and nodes get that many cores, and
//     phones the rest), refetch_devices, targeted_devices, targeted_rate_rps_each, and derived, which is ignored.
//   - network: zones, over which machines are spread, and zone_rtt_ms between them.
//   - arrivals: Poisson, at the base rate times profile ([second, multiplier] points) times a gamma factor with mean 1 and
//     burst.cv, drawn again every burst.period_s.
//   - devices.skew: groups in which a device_share of devices ask a question_share of questions.
//   - devices.cold: shares of questions from a stale device, last used stale_age_hours ago, and from one at first_contact.
//     The rest are warm.
//   - devices: new_connection_share of questions have no connection, and nor has any cold device. prepared_share have
//     Prepare called prepare_lead_s ahead. Each device's clock is off by clock_offset_s.
//   - kinds: each has a name, share and request_bytes. It takes first_output_ms plus output_tokens × ms_per_token, and
//     answers bytes_per_token for each token. It streams every flush_every_ms, which is the nodes' pace and so the same for
//     all kinds, or with null answers once, at the end. prefill_ms_per_kib adds to the time to first output, for each KiB
//     of this kind's messages and of their answers that the engine must read.
//   - nodes: slots on each node, and optionally an engine, which may be "model". classes give a share of nodes a
//     time_factor. With cache_mib, an engine caches that much of prompts, each under the secret that the node passes on for
//     its chat, and the least recently used go first. Without it, an engine reads the whole chat at every turn.
//   - tokens: issue_per_spend tokens are issued for each question. empty_share of the warm phones have none, and must buy a
//     batch first. Extra requests, as shares of the rate: replayed after replay_delay_s (half the same bytes, half sealed
//     anew), raced in race_copies, invalid and expired.
//   - clients.links: each has a name, share, rtt_ms, up_kbit_s and down_kbit_s (null is unlimited). An optional loss is the
//     share of packets lost each way.
//   - clients: shares that vanish_during_upload or vanish_before_answer_ends (half with a reset, half silently), or
//     stall_reading for stall_s. A question has max_attempts, and deadline_slack_s beyond its service and link time. After
//     an error, ask_again_share of users ask something new ask_again_after_s later.
//   - clients.pause_link, change_network: at a uniform point after an answer's first byte, a pause_link share of links
//     carry nothing for pause_s. A change_network share lose their connections (half with a reset, half silently), can make
//     new ones 0.3 s later, and the app is not told.
//   - clients.next_turn_share: after an answer, this share of users go on with the chat next_turn_after_s later, on top of
//     the base rate. If it is above 0, every question is a streamed request of the OpenAI chat API, which holds the earlier
//     turns and answers.
//   - clients.unnamed_chat_share: this share of chats have no name. Each device is one sender. By default every chat is
//     named.
//   - pools: two or more pools, each with a name. All but the first have a share of the nodes and the kinds that they are
//     asked, and start on the release A of NAME. A chat stays in its first turn's pool. A publish takes a pool. It needs
//     one host, and no adversary.
//   - adversary: it holds the keys of nodes seats. Its targets ask targeted_kind, with the targeted_cold shares.
//
// # Events
//
// Each has at_s and do. for_s undoes it that much later. Without for_s it lasts to the end, except that a _restart comes
// back at once. after_previous_ack holds it until the event before it has been acknowledged.
//
// A fault's duty is entry (relay), token_state (ledger), controller, or a role's name. Its pick is busiest, random, all or
// leader. Each action is listed with its fields.
//
//   - crash, pause (duty, pick): the machine is killed, or frozen.
//   - power_loss (duty, pick): it falls silent, and loses what it had not synced.
//   - empty_disk_restart, old_disk_restart (duty, pick; age_s): it returns with no data, or with its data of age_s ago.
//   - torn_record_restart, flipped_bit_restart (duty, pick): it returns with half a write, or with one bit inverted.
//   - full_disk (duty, pick): its disk has no free block.
//   - hung_disk (duty, pick): every write to its disk blocks. Reads go on.
//   - crash_loop (duty, pick, every_s): it is killed that often. A server starts again at once, and a node when its
//     platform sees fit.
//   - stutter (duty, pick, share, every_s, down_s, rests_within_s): it is frozen for down_s in each every_s. A share picks
//     that many at random. With rests_within_s, the run fails unless the controller rests those seats in that time, has
//     them back as soon afterwards, and takes no other for slow.
//   - cut_off (duty, pick, from, share, one_way): it loses its packets to and from the machines with the duty from, or a
//     share of them. one_way loses only what it sends.
//   - cluster_restart (duty, pick, age_s): every machine stops, and the one picked returns with an old disk.
//   - clock_step (duty, pick, by_s): its clock jumps.
//   - freeze_keys (duty, pick): it hears nothing from the log.
//   - partition (zone, one_way): a zone, random or of_token_leader, is cut from the others. Phones still reach it.
//   - publish, revoke (release; defect): the operator logs or withdraws a release. The fleet starts on A. A defect makes it
//     a bad one: dies_at_first_question, or hangs_machine 4 s after its platform begins to switch to it, until its
//     rollout's for_s has passed.
//   - rollout (release, over_s, batches, down_s, stuck_share, halts_within): the fleet moves. Each node is down for down_s.
//     With overlap, machines have room for two nodes, and down_s is the time that each node of that release takes to load.
//     Stuck ones ignore the order, and the controller is not told which. With halts_within, the run fails unless the
//     controller halts the rollout before more than so many seats have had the release.
//   - unlogged_nodes (share): nodes restart on a measurement that is not in the log.
//   - rotate_token_key: the issuers' key rotates.
//   - refetch (over_s, front_share, front_s): refetch_devices refresh their manifest, front_share of them within front_s.
//   - replay_accepted (accepted_in_s, over_s): every token accepted in that window is sealed anew and sent.
//   - set_cold (stale, first_contact): the cold shares change.
//   - drop_clients (share): connections go silent, and their questions count as vanished.
//   - bad_bodies (share, oversize_bytes): extra requests are cut short, have a bit flipped, or are too long.
//   - misbehave (mode): colluding servers attack fresh targets.
//
// # Attacks
//
// These are the modes of misbehave. Half of the targets get past an overloaded relay's refusals, since a colluding relay
// would not turn them away.
//
//   - attractive_nodes: compromised nodes answer at once.
//   - biased_routing: whatever a compromised node could open is sent to it. This stays on in later modes.
//   - selective_failure: attempts fail unless a compromised node can open them.
//   - withheld_bundles: only compromised seats' bundles are served.
//   - evict_after_draw: each honest seat that a target draws is taken out of the manifest, down to the floor. The run fails
//     if an order is refused, if 20 s pass without a round of them, or if the second half evicts nobody.
//   - narrowed_list: targets are offered the compromised seats and five others.
//   - duplicate_identities: each compromised seat poses as a hundred.
//   - marked_keys: targets are offered a gateway key that is not in the log, half of them with such an issuer key too, or
//     get bad signatures from the issuer.
//   - crossed_answers: answers are swapped, repeated, reordered and cut short.
//   - frozen_view: targets are shown only an old manifest.
//   - split_log: the log's own key signs a fork for the targets. Some that have seen the last entry are shown an
//     unwitnessed sequel to it instead.
//   - lent_seats: each seat that a target draws is given a release that is logged and not approved, and its hardware quotes
//     that.
//   - forged_approvals: the fleet moves to such a release, under an approval that is altered, self-signed, short of a
//     signature, missing, expired, or older than the target's.
//   - shrunken_fleet: the manifest is one seat under the floor, or lists half of a roster that has doubled, or keeps
//     compromised seats that have left the roster.
//   - vetoed_draws: a seat is taken out as soon as a target names it, in time for the view that comes beside its bundle.
//   - forged_resumes: the replies to a question's first three messages are cut short. Each message is followed by copies
//     with another counter, offset, kind or proof.
//   - replayed_resumes: the same cuts. Each message is sent again, and so is the first. Some targets are told that their
//     token was spent in vain.
//   - crossed_resumes: the same cuts. A resume gets the answer's start, another answer's chunks, repeated bytes, or a false
//     refusal.
//   - replayed_flights: the 0-RTT datagrams of a request are sent again to every relay, and no gateway may count it twice.
//     It needs the gateways on the first host of phones.
//   - hidden_revocation: each relay is asked to vouch for a view from before the latest revoke, and must forward nothing.
//   - borrowed_chip, debuggable_guest, nameless_chip, old_patch, old_report, unapproved_image, missing_report: the
//     adversary has every seat's root key, and offers its own key in a bundle with that one fault. They need
//     nodes.hardware.
//
// For lent_seats, forged_approvals, shrunken_fleet and vetoed_draws, the drill signs the manifests that a hostile
// controller could log.
package workload
