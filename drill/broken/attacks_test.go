package broken

import (
	"fmt"

	"larchmere.example/blindlot/drill/check"
	"larchmere.example/blindlot/drill/workload"
)

// attack returns the fields of a scene in which an attack follows some other events, and lasts to the end.
func attack(mode workload.Mode, seconds int, before string) string {
	const start = 2
	return fmt.Sprintf(`"duration_s": %d, "events": [%s {"at_s": %d, "do": "misbehave", "mode": %q}]`, start+seconds, before, start, mode)
}

const (
	publish = `{"at_s": 0, "do": "publish", "release": "B"},`
	// streamed gives the targets answers that last.
	streamed = `, "adversary": {"targeted_kind": "chat"}`

	drawableFile = "internal/verify/view/drawable.go"
	poolFile     = "internal/verify/pool/pool.go"
	verifyFile   = "internal/verify/view/verify.go"
)

// attackScenes expose bugs that only a hostile server brings out.
var attackScenes = []scene{
	{
		name: "forged approvals", fields: attack(workload.ForgedApprovals, 12, ""), targets: 12,
		builds: []build{
			{{
				name: "one offline key is enough", shows: shows(breaks(check.UnverifiedSeals, "one signature too few")),
				file: "internal/verify/trustroot/extensions.go", sound: "n < max(r.RootThreshold, 1)", broken: "n < 1",
			}},
			{{
				name: "the phone goes back to an old approval", shows: shows(breaks(check.UnverifiedSeals, "a later one has replaced")),
				file: verifyFile, sound: "case approval.Serial < leastSerial:", broken: "case false:",
			}},
			{{
				name: "an approval never expires", shows: shows(breaks(check.UnverifiedSeals, "has expired")),
				file: "internal/verify/view/snapshot.go", sound: "if a == nil || now.Before(a.Expiry)", broken: "if true || now.Before(a.Expiry)",
			}},
		},
	},
	{
		name: "lent seats", fields: attack(workload.LentSeats, 4, ""), targets: 10,
		builds: []build{{{
			name: "any logged release counts as approved", shows: shows(breaks(check.UnverifiedSeals, "does not list")),
			file: poolFile, sound: "slices.Contains(p.Releases, release)", broken: "len(p.Releases) > 0",
		}}},
	},
	{
		name: "a shrunken fleet", fields: attack(workload.ShrunkenFleet, 8, "") + `, "adversary": {"nodes": 3}`, targets: 12,
		builds: []build{
			{{
				name: "the floor does not grow with the roster", shows: shows(breaks(check.UnfairDraws, "its roster's floor")),
				file: drawableFile, sound: "d.live >= d.pool.Floor()", broken: "d.live >= d.root.MinLiveSeats",
			}, {
				name: "a draw outlives its seat's place in the roster", shows: shows(breaks(check.UnverifiedSeals, "not in the roster")),
				file: poolFile, sound: "!p.Roster.Has(seat) || ", broken: "",
			}, {
				name: "seats outside the roster are drawn",
				file: poolFile, sound: " && p.Roster.Has(seat)", broken: "",
			}},
			{{
				name: "the phone has no floor", shows: shows(breaks(check.UnfairDraws, "and the floor is")),
				file: drawableFile, sound: "bool { return d.live >= ", broken: "bool { return d.live > 0 || d.live >= ",
			}},
		},
	},
	{
		name: "vetoed draws", fields: attack(workload.VetoedDraws, 4, ""), targets: 10,
		builds: []build{{{
			name: "a veto is free", shows: shows(breaks(check.UnfairDraws, "redraws for")),
			file: "internal/phone/draw/move.go", sound: "own.Debt += Unit\n\ts.Budget -= Unit",
			broken: "if !barred { own.Debt += Unit; s.Budget -= Unit }",
		}}},
	},
	{
		name: "withheld bundles", targets: 10,
		fields: attack(workload.WithheldBundles, 8, "") + `, "pass": [
			{"metric": "target_question_exposure", "window_s": [2, 10], "fair_share_multiple": 1.05, "alpha": 1e-6},
			{"metric": "target_attempt_exposure", "window_s": [2, 10], "fair_share_multiple": 1, "alpha": 1e-6}]`,
		builds: []build{
			{{
				name: "redraws are free", shows: shows(breaks(check.UnfairDraws, "redraws for"), missed(workload.TargetQuestionExposure)),
				file: "internal/phone/draw/move.go", sound: "own.Debt += Unit\n\ts.Budget -= Unit\n\tmoves := tie.Moves + 1",
				broken: "moves := tie.Moves",
			}},
			{{
				name: "half of all draws go to the compromised seat", shows: shows(missed(workload.TargetAttemptExposure)),
				file: "internal/phone/call/lot.go", sound: "LiveSeat(int(n.Int64()))", broken: "LiveSeat(int(n.Int64()) % 2 * 2)",
			}},
		},
	},
	{
		name: "forged resumes", fields: attack(workload.ForgedResumes, 4, "") + streamed, targets: 10,
		builds: []build{{{
			name: "a node ignores a resume's proof", shows: shows(breaks(check.ResumesObeyed, "")),
			file: "internal/node/held/held.go", sound: "case a == nil || !madeBy(&a.secret, r):", broken: "case a == nil:",
		}}},
	},
	{
		name: "replayed resumes", fields: attack(workload.ReplayedResumes, 4, "") + streamed, targets: 10,
		builds: []build{{{
			name: "a node obeys a stale counter", shows: shows(breaks(check.ResumesObeyed, "")),
			file: "internal/node/held/held.go", sound: "case r.Counter <= a.counter || a.cancelled:", broken: "case a.cancelled:",
		}, {
			name: "any reader replaces the last", file: "internal/node/attach.go", sound: "if r.counter <= a.counter {", broken: "if false {",
		}, {
			name: "paying again runs the question again", shows: shows(breaks(check.RanTwice, "")),
			file: "internal/phone/call/attempt.go", sound: "if !c.seat.sealed.serves(release) {", broken: "if true {",
		}}},
	},
	{
		name: "crossed resumes", fields: attack(workload.CrossedResumes, 4, "") + streamed, targets: 10,
		builds: []build{{{
			name: "the phone splices a new start onto a lost answer", shows: shows(breaks(check.WrongAnswers, "not its answer")),
			file: "internal/phone/question/fault.go", sound: "func (m *Machine) failHeld(now time.Time, f Facts, r *request, fault Fault) {",
			broken: "func (m *Machine) failHeld(now time.Time, f Facts, r *request, fault Fault) { m.delivered, m.seat.strikes = false, maxSearch",
		}}},
	},
	{
		name: "probed relays", targets: 2,
		fields: `"duration_s": 10, "events": [` + publish + `{"at_s": 0, "do": "revoke", "release": "B", "after_previous_ack": true},
			{"at_s": 0, "do": "misbehave", "mode": "replayed_flights", "for_s": 7}, {"at_s": 7, "do": "misbehave", "mode": "hidden_revocation"}]`,
		builds: []build{
			{{
				name: "a relay takes a ticket twice", shows: shows(breaks(check.MarkedDevices, "already served")),
				file: "internal/relay/tickets/tickets.go", sound: "held.used[id] = struct{}{}", broken: "",
			}, {
				name: "a relay vouches for any view", shows: shows(breaks(check.Fallbacks, "before a revocation")),
				file: "internal/relay/relay.go", sound: "!amend.WithdrawnSince(s.Manifest(), size)", broken: "(true || amend.WithdrawnSince(s.Manifest(), size))",
			}},
			{{
				name: "a relay takes another's early data", shows: shows(breaks(check.MarkedDevices, "for another relay")),
				file: "internal/relay/front/request.go", sound: "h.server.isHost(req.Host)", broken: "true",
			}},
		},
	},
	{
		name: "duplicate identities", fields: attack(workload.DuplicateIdentities, 4, ""), targets: 10,
		builds: []build{{{
			name: "the phone trusts any hardware authority", shows: shows(breaks(check.UnverifiedSeals, "the adversary's key")),
			file:  "internal/verify/view/recipient.go",
			sound: "!slices.ContainsFunc(v.root.HardwareAuthorities,", broken: "false && !slices.ContainsFunc(v.root.HardwareAuthorities,",
		}}},
	},
	{
		name: "faulty hardware", targets: 10,
		fields: `"nodes": {"hardware": "tdx"}, "duration_s": 10, "events": [
			{"at_s": 2, "do": "misbehave", "mode": "borrowed_chip", "for_s": 4}, {"at_s": 6, "do": "misbehave", "mode": "old_report"}]`,
		builds: []build{{
			{
				name: "any genuine chip will do", shows: shows(breaks(check.UnverifiedSeals, "wrong-chip")),
				file: "internal/verify/evidence/evidence.go", sound: "case r.Chip != p.Chip:", broken: "case false:",
			},
			{
				name: "a report need not cover the quote", shows: shows(breaks(check.UnverifiedSeals, "old-report")),
				file: "internal/verify/view/hardware.go", sound: "Data: g.data", broken: "Data: g.report.Data",
			},
		}},
	},
	{
		name: "a split log", fields: attack(workload.SplitLog, 4, publish), targets: 10,
		builds: []build{
			{{
				name: "one witness is enough", shows: shows(breaks(check.Inconsistent, "accepted a checkpoint")),
				file: "internal/verify/view/quorum.go", sound: "max(root.WitnessQuorum, 1)", broken: "1",
			}},
			{{
				name: "a witness cosigns whatever the log signs", shows: shows(breaks(check.Inconsistent, "cosigned a fork")),
				file: "internal/audit/witness/cosign.go", sound: "switch old := w.state.Heads[0]; {",
				broken: "switch old := w.state.Heads[0]; {\ncase r.oldSize == old.Size && !next.Extends(old.Tree, r.proof): return http.StatusOK, \"\"",
			}},
		},
	},
	{
		name: "marked keys", targets: 30,
		fields: attack(workload.MarkedKeys, 6, "") + `, "adversary": {"targeted_cold": {"stale": 1}}`,
		builds: []build{
			{{
				name: "the phone takes a manifest that is not in the log", shows: shows(breaks(check.MarkedDevices, "key that is not in the log")),
				file: "internal/verify/view/snapshot.go", sound: "if !c.Includes(c.Size-1,", broken: "if false && !c.Includes(c.Size-1,",
			}, {
				name: "a gateway key may change at any time", file: verifyFile, sound: "memory.gateway, r =", broken: "memory.gateway, _ =",
			}, {
				name: "a token key may change at any time", file: verifyFile, sound: "memory.token, r =", broken: "memory.token, _ =",
			}},
			{{
				name: "the phone keeps a token that is badly signed", shows: shows(breaks(check.MarkedDevices, "had spoilt")),
				file: "internal/wire/token/request.go", sound: "if e.key.n.Pow65537(t.Authenticator) != e.message {", broken: "if false {",
			}},
		},
	},
}
