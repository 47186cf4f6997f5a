// Package report turns a drill's histories into its verdict: every metric and pass row, as JSON,
// as a page of plots, and as one screen of text.
//
// Each history is first reduced, where it was recorded, to a Summary of some hundred kilobytes.
// Summaries add up exactly, so a run that was split over many machines loses nothing but detail.
//
// # Fields
//
// A value that could not be measured is null, and an infinite one is 1e308. Waits are exact to 0.1%.
//
//   - passed: no promise was broken, every row that counts holds, and there are no troubles.
//   - scale, nodes, base_rate_rps: the size that was run. A pass says nothing of a larger one.
//   - questions, answered, results, errors, attempt_errors: counts, by how questions ended and why they or their attempts
//     failed.
//   - first_attempt_failures, restarted_streams, interrupted_answers, resumes, redraws, later_turns_redraws,
//     asked_by_light_phones, bad_requests: more counts. Bad requests are by kind and fate.
//   - refetches, refetches_failed, refetch_errors: scheduled refreshes, those that failed, and why.
//   - promises, violations: violations of each promise, and some examples.
//   - rows: each pass row, with ok, the value of its worst slice, and all its slices. Beside a wait stands control_p99_ms,
//     and a slice that misses its limit tells of its slowest questions.
//   - added_first_ms, added_chunk_ms: percentiles over the whole run, by class of question.
//   - control_ms: the control's percentiles over the whole run.
//   - stages: where the real clients' added waits went: the generator's lateness, the time until the first envelope, failed
//     envelopes, the envelope's way to the node, and the first output's way back. Each has its percentiles, its mean, and
//     its mean over the slowest 1% of questions, whose seats are in slowest_seats. Between hosts, the last two rest on
//     estimated clock offsets.
//   - hosts: each host's roles, its busy_percent, of which kernel_percent is a part, its disk_percent, idle for a disk, its
//     stolen_percent, which its hypervisor gave to others, its queued_percent, in which some thread waited for a core, and
//     its packets_per_s, sent and received on all interfaces. A run of datagrams that the kernel has yet to cut up counts
//     as one.
//   - warm_ticket_share: how many of the warm phones without a connection held a transport ticket.
//   - fabric_cpu_us_per_answer: total, and each role: the kernel's count for every server and node during the scored time,
//     over the answers completed in it. Inference and the drill's notes are taken out of node. With zone delay on one
//     machine, the kernel's receiving of packets from another zone is billed to the delay line, and so left out.
//   - other_cpu_us_per_answer: what was left out: inference, node_notes and generator. light_phone is the light phones'
//     part of the last, over their own answers.
//   - tokens_per_answer, tokens_issued_per_answer: tokens that questions used up, and tokens issued.
//   - bytes_per_refetch: the bodies of a refresh's replies. HTTP and TLS come on top, as does the bundle that each question
//     fetches.
//   - generator_late_p99_ms: how late questions were asked. Lateness counts as wait, and above 2 ms the report says so.
//   - light_late_p99_ms: the same for light phones, whose lateness is in no wait.
//   - slowest, failures: the attempts of a dozen questions each.
//   - events, troubles: what each event hit. What went wrong with the run: a server that died unprovoked or did not
//     recover, a failed event, a missing host.
package report
