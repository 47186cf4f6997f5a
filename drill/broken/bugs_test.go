package broken

import (
	"slices"

	"larchmere.example/blindlot/drill/check"
	"larchmere.example/blindlot/drill/workload"
)

var scenes = slices.Concat(faultScenes, attackScenes, serviceScenes)

const (
	nodeFile = "internal/node/node.go"
	inferred = "return n.engine.Answer(ctx, q, a)"
)

// faultScenes expose bugs that break a promise, with no attacker.
var faultScenes = []scene{
	{
		name: "chats and a dead seat",
		fields: `"duration_s": 40, "scales": {"test": {"devices": 300, "base_rate_rps": 20}},
			"devices": {"prepared_share": 0, "skew": [{"device_share": 0.1, "question_share": 0.5}, {"device_share": 0.9, "question_share": 0.5}]},
			"clients": {"next_turn_share": 0.6, "next_turn_after_s": {"uniform": [31, 33]}},
			"events": [{"at_s": 10, "do": "crash", "duty": "node", "pick": "random"}]`,
		builds: []build{
			{{
				name: "a later turn draws again", shows: shows(breaks(check.UnfairDraws, "is a later turn")),
				file: "internal/phone/draw/route.go", sound: "tie := s.find(k.holder, c.pool)", broken: "tie := (*Tie)(nil)",
			}},
			{{
				name: "a later turn does not ask for the guard", shows: shows(breaks(check.Fallbacks, "left with no guard")),
				file: "internal/phone/call/request.go", sound: "Guarded: s.Guard}", broken: "}; x.Ask.Guard = false",
			}, {
				name: "the phone draws ahead from any manifest", shows: shows(breaks(check.UnfairDraws, "drew ahead of its view")),
				file: "internal/verify/view/drawable.go", sound: "leastLiveAhead = 97", broken: "leastLiveAhead = 0",
			}},
		},
	},
	{
		name: "unnamed chats",
		fields: `"duration_s": 8, "scales": {"test": {"devices": 20, "base_rate_rps": 20}},
			"clients": {"next_turn_share": 0.5, "next_turn_after_s": {"fixed": 1}, "unnamed_chat_share": 0.8}`,
		builds: []build{{{
			name: "an unnamed chat's words choose its seat", shows: shows(breaks(check.UnfairDraws, "its sender has a seat")),
			file: "internal/phone/draw/content.go", sound: "binary.BigEndian.Uint16(k.sender[:]) % SenderSlots", broken: "binary.BigEndian.Uint16(c.all[:]) % SenderSlots",
		}}},
	},
	{
		name: "chats that are slow to read",
		fields: `"duration_s": 10, "scales": {"test": {"base_rate_rps": 10}}, "devices": {"prepared_share": 0}, "nodes": {"cache_mib": 64},
			"kinds": [{"name": "short", "share": 1, "request_bytes": {"fixed": 4096}, "first_output_ms": {"fixed": 5}, "prefill_ms_per_kib": 1000,
			"output_tokens": {"fixed": 20}, "ms_per_token": 0, "bytes_per_token": 4, "flush_every_ms": null}],
			"clients": {"next_turn_share": 0.9, "next_turn_after_s": {"fixed": 1}, "deadline_slack_s": 20},
			"pass": [{"metric": "turn_first_p99_ms", "window_s": [0, 10], "only": {"turn": "later"}, "max": 3000},
			{"metric": "prefill_ratio", "window_s": [0, 10], "max": 1.1}]`,
		builds: []build{
			{{
				name: "each turn gets a new secret", shows: shows(missed(workload.TurnFirstP99), missed(workload.PrefillRatio)),
				file: "internal/phone/call/turn.go", sound: "last != nil && last.place != nil", broken: "last != nil && false",
			}},
		},
	},
	{
		name:   "crashing nodes",
		fields: `"events": [{"at_s": 4, "do": "crash", "duty": "node", "pick": "all", "for_s": 0.5}]`,
		builds: []build{
			{{
				name: "a broken stream never ends", shows: shows(breaks(check.NoOutcome, "")),
				file: "internal/phone/call/end.go", sound: "return &Error{Interrupted, causeOf(cause)}", broken: "select {}",
			}},
			{{
				name: "a broken stream ends cleanly", shows: shows(breaks(check.WrongAnswers, "cut short")),
				file:  "internal/phone/client/stream.go",
				sound: "s.result = a.end(call.Interruption(cause), e)", broken: "_ = a.end(call.Interruption(cause), e)",
			}},
		},
	},
	{
		name: "a quiet evening",
		builds: []build{
			{{
				name: "the gateway ignores a token's signature", shows: shows(breaks(check.BadTokensAccepted, "invalid_token")),
				file: "internal/operator/gateway/question.go", sound: "redeem.Verify(key.PublicKey, tok); err != nil", broken: "redeem.Verify(key.PublicKey, tok); false",
			}, {
				name: "the draw favours low seats", shows: shows(breaks(check.Exposure, "")),
				file: "internal/phone/call/lot.go", sound: "LiveSeat(int(n.Int64()))", broken: "LiveSeat(int(n.Int64()) / 4)",
			}, {
				name: "the node logs questions", shows: shows(breaks(check.Plaintext, "in logs/")),
				file: nodeFile, sound: inferred, broken: `slog.Info("asked", "body", q.Body); ` + inferred, imports: "log/slog",
			}, {
				name: "the phone tells the node its version", shows: shows(breaks(check.MarkedDevices, "app/1.2")),
				file: "internal/phone/client/ask.go", sound: "Path: q.Path}", broken: `Path: q.Path, Header: framed.Fields{{Name: "user-agent", Value: "app/1.2"}}}`,
			}, {
				name: "a node keeps no note of what it opened", shows: shows(breaks(check.MissingEvidence, "has no note")),
				file: "drill/engine/engine.go", sound: "return timing.WriteQuietly(", broken: "if e.seat == 1 { return nil }; return timing.WriteQuietly(",
			}},
			{{
				name: "a node writes questions to a temporary file", shows: shows(breaks(check.Plaintext, "opened a file for writing")),
				file: nodeFile, sound: inferred, imports: "os",
				broken: `if f, e := os.CreateTemp("", ""); e == nil && n.seat == 1 { f.Write(q.Body); f.Close(); os.Remove(f.Name()) }; ` + inferred,
			}},
			{{
				name: "a node writes questions to a file that it has deleted", shows: shows(breaks(check.Plaintext, "has open")), needsRoot: true,
				file: nodeFile, sound: inferred + "\n}", imports: "os",
				broken: `spill.Write(q.Body); ` + inferred + "\n}\n" + `var spill = func() *os.File { f, _ := os.CreateTemp("", ""); os.Remove(f.Name()); return f }()`,
			}},
			{{
				name: "the phone sends a question in the clear", shows: shows(breaks(check.Plaintext, "a request to")),
				file: "internal/phone/client/send.go", sound: "x.issuer, x.heard,", imports: "bytes net/http",
				broken: `if x.Message != nil { body := bytes.NewReader(r.stream.asking.question.Request.Body); ` +
					`leak, _ := http.NewRequestWithContext(r.ctx, "POST", x.URL(), body); go x.via.RoundTrip(leak) }; x.issuer, x.heard,`,
			}, {
				name: "a token that has left serves another question", shows: shows(breaks(check.MarkedDevices, "the same token")),
				file: "internal/phone/call/attempt.go", sound: "c.token.state = tokenSealed", broken: "if c.seat.seating.Seat != 1 { c.token.state = tokenSealed }",
			}, {
				name: "a witness dies by itself", shows: shows("witness-. ended by itself"),
				file: "internal/audit/witness/cosign.go", sound: "switch old := w.state.Heads[0]; {", imports: "os",
				broken: `if os.Mkdir(os.TempDir()+"/died", 0o700) == nil { os.Exit(1) }; switch old := w.state.Heads[0]; {`,
			}},
		},
	},
	{
		name: "unlogged nodes",
		// A running log takes such seats out within moments, perhaps before any phone has drawn one.
		fields: `"events": [{"at_s": 0, "do": "pause", "duty": "log", "pick": "all"}, {"at_s": 1, "do": "unlogged_nodes", "share": 0.3}]`,
		builds: []build{{{
			name: "the phone ignores the measurement", shows: shows(breaks(check.UnverifiedSeals, "whose release")),
			file: "internal/verify/view/recipient.go", sound: "case release != r.quote.Measurement:", broken: "case false:",
		}}},
	},
	{
		name: "a release and a crashing ledger",
		fields: `"events": [{"at_s": 0, "do": "publish", "release": "B"},
			{"at_s": 1, "do": "empty_disk_restart", "duty": "token_state", "pick": "all", "for_s": 0.1},
			{"at_s": 3, "do": "replay_accepted", "accepted_in_s": [0, 1], "over_s": 3}]`,
		builds: []build{{{
			name: "a release is acknowledged and not logged", shows: shows(breaks(check.LostEntries, "")),
			file: "internal/operator/controller/orders.go", sound: "logged.Index = d.log(data)",
			broken: "if d.fleet.Current != 0 { logged.Index = l.term.Size(); return nil }; logged.Index = d.log(data)",
		}, {
			name: "a ledger replica starts without copying anybody", shows: shows(breaks(check.AcceptedTwice, "")),
			file: "internal/operator/ledger/core/life.go", sound: "r.heedFounders(life)",
			// Its peers do the same, so all three take the same runs for one another's.
			broken: "r.heedFounders(life); if r.phase == starting && life.Origin != lives.Unborn { r.beginVoting(lives.Vector{{ID: 1}, {ID: 2}, {ID: 3}}) }",
		}}},
	},
}

// serviceScenes expose bugs that keep every promise, and miss a pass row or fail an event.
// Their limits are far from what a sound build gives even on a busy machine.
var serviceScenes = []scene{
	{
		name: "a bad release",
		fields: `"duration_s": 45, "scales": {"test": {"nodes": 20, "base_rate_rps": 30}},
			"events": [{"at_s": 0, "do": "publish", "release": "B", "defect": "dies_at_first_question"},
			{"at_s": 0, "do": "rollout", "release": "B", "over_s": 1, "batches": 1, "halts_within": 3, "after_previous_ack": true}],
			"pass": [{"metric": "rollout_overrun_s", "window_s": [0, 45], "max": 100}]`,
		builds: []build{{{
			name: "a rollout never halts", shows: shows("the rollout had to halt", missed(workload.RolloutOverrun)),
			file: "internal/operator/controller/plan/rollout.go", sound: "&& c.damning(", broken: "&& false && c.damning(",
		}}},
	},
	{
		name: "phones that leave",
		fields: `"duration_s": 16, "clients": {"vanish_before_answer_ends": 0.3},
			"kinds": [{"name": "short", "share": 1, "request_bytes": {"fixed": 30000}, "first_output_ms": {"fixed": 20},
				"output_tokens": {"fixed": 500}, "ms_per_token": 20, "bytes_per_token": 4, "flush_every_ms": 500}],
			"scales": {"test": {"base_rate_rps": 20}},
			"pass": [{"metric": "slot_release_p99_s", "window_s": [0, 4], "max": 30},
			{"metric": "memory_ratio", "window_s": [14, 16], "baseline_s": [4, 6], "max": 1.6}]`,
		builds: []build{{{
			name: "a node never frees the slot of a phone that left", shows: shows(missed(workload.SlotReleaseP99)),
			file: "internal/node/answer.go", sound: "return context.Canceled\n\t}\n\treturn nil", broken: "a.mu.Unlock()\n\t\tselect {}\n\t}\n\treturn nil",
		}, {
			name: "a node keeps memory for each question", shows: shows(missed(workload.MemoryRatio)),
			file: nodeFile, sound: inferred, imports: "bytes runtime",
			broken: "go func(kept []byte) { time.Sleep(time.Hour); runtime.KeepAlive(kept) }(bytes.Repeat([]byte{1}, 6<<20)); " + inferred,
		}}},
	},
	{
		name: "lost relays",
		fields: `"clients": {"deadline_slack_s": 10}, "scales": {"test": {"refetch_devices": 20}},
			"events": [{"at_s": 0, "do": "refetch", "over_s": 1}, {"at_s": 5, "do": "crash", "duty": "entry", "pick": "busiest"}],
			"pass": [{"metric": "interrupted_share", "window_s": [0, 6], "max": 0.00001},
			{"metric": "error_share", "window_s": [0, 6], "max": 0.00001},
			{"metric": "attempts_per_question", "window_s": [0, 6], "max": 1.2},
			{"metric": "redraws", "window_s": [0, 6], "max": 100},
			{"metric": "goodput_over_capacity", "window_s": [0, 6], "min": 0.025},
			{"metric": "added_first_p99_ms", "window_s": [0, 6], "max": 4000},
			{"metric": "added_chunk_p99_ms", "window_s": [0, 6], "max": 4000},
			{"metric": "refusal_p99_ms", "window_s": [0, 6], "max": 1},
			{"metric": "refetch_p99_ms", "window_s": [0, 6], "max": 4000}]`,
		builds: []build{
			{{
				name: "an answer ends with its connection", shows: shows(missed(workload.InterruptedShare)),
				file: "internal/phone/question/question.go", sound: "return m.resume(now, f)",
				broken: "m.lose(Fault{Cause: Path, Err: ErrSilent}, false); return nil",
			}},
			{{
				name: "the phone dawdles over each refresh", shows: shows(missed(workload.RefetchP99)),
				file: "internal/phone/client/client.go", sound: "return r.drive()", broken: "time.Sleep(5 * time.Second); return r.drive()",
			}, {
				name: "the phone sits on some first chunks", shows: shows(missed(workload.AddedFirstP99), missed(workload.AddedChunkP99)),
				file: "internal/phone/client/stream.go", sound: "defer close(s.started)",
				broken: "if s.Seat == 1 { time.Sleep(5 * time.Second) }; defer close(s.started)",
			}},
			{{
				name:  "a node never gets its slots back",
				shows: shows(missed(workload.ErrorShare), missed(workload.AttemptsPerQuestion), missed(workload.Redraws), missed(workload.GoodputOverCapacity), missed(workload.RefusalP99)),
				file:  nodeFile, sound: "q.lease.end()", broken: "n.memory.free(q.lease.charged); for range 7 { go n.slots.acquire(context.Background(), nodestate.Full) }",
			}},
		},
	},
	{
		name: "a revocation",
		fields: `"duration_s": 10, "devices": {"prepared_share": 0}, "events": [{"at_s": 1, "do": "revoke", "release": "A"}],
			"pass": [{"metric": "seals_to_revoked", "window_s": [8, 10], "max": 0}]`,
		builds: []build{{{
			name: "the controller forgets a revocation", shows: shows(missed(workload.SealsToRevoked)),
			file: "internal/operator/controller/plan/fleet.go", sound: "f.Releases[id-1].Revoked = true", broken: "",
		}}},
	},
}
