package broken

import "larchmere.example/blindlot/drill/check"

// A bug replaces the one occurrence of sound in a file with broken.
type bug struct {
	name                string
	file, sound, broken string
	imports             string // a package that broken needs
	events              string // that bring it out
	finding             string
}

const (
	publish    = `{"at_s": 0, "do": "publish", "release": "B"}`
	crashNodes = `{"at_s": 4, "do": "crash", "duty": "node", "pick": "all", "for_s": 0.5}`
)

func attack(mode string) string {
	return `{"at_s": 2, "do": "misbehave", "mode": "` + mode + `", "for_s": 4}`
}

var bugs = []bug{
	{
		name: "the phone ignores the measurement", finding: check.UnverifiedSeals,
		file: "internal/verify/view/recipient.go", sound: "case release != r.quote.Measurement:", broken: "case false:",
		events: `{"at_s": 1, "do": "unlogged_nodes", "share": 0.3}`,
	},
	{
		name: "the phone trusts any hardware authority", finding: check.UnverifiedSeals,
		file: "internal/verify/view/recipient.go", sound: "!slices.ContainsFunc(v.root.HardwareAuthorities,", broken: "false && !slices.ContainsFunc(v.root.HardwareAuthorities,",
		events: attack("duplicate_identities"),
	},
	{
		name: "one witness is enough", finding: check.Inconsistent,
		file: "internal/verify/view/quorum.go", sound: "max(root.WitnessQuorum, 1)", broken: "1",
		events: publish + "," + attack("split_log"),
	},
	{
		name: "a release is acknowledged and not logged", finding: check.LostEntries,
		file: "internal/operator/controller/orders.go", sound: "logged.Index = d.log(data)",
		broken: "if d.fleet.Current != 0 { logged.Index = l.term.Size(); return nil }; logged.Index = d.log(data)",
		events: publish,
	},
	{
		name: "the ledger keeps spends only in memory", finding: check.AcceptedTwice,
		file: "internal/operator/ledger/core/vote.go", sound: "r.record(s.Epoch, s.Digest)", broken: "",
		events: `{"at_s": 1, "do": "crash", "duty": "token_state", "pick": "all", "for_s": 0.1},
			{"at_s": 3, "do": "replay_accepted", "accepted_in_s": [0, 1], "over_s": 3}`,
	},
	{
		name: "the gateway ignores a token's signature", finding: check.BadTokensAccepted,
		file: "internal/operator/gateway/judge.go", sound: "key.Verify(tok); err != nil", broken: "key.Verify(tok); false",
	},
	{
		name: "redraws are free", finding: check.UnfairDraws,
		file: "internal/phone/draw/draw.go", sound: "s.Budget -= Unit\n\ttie.Pick = pick", broken: "tie.Pick = pick",
		events: attack("withheld_bundles"),
	},
	{
		name: "the draw favours low seats", finding: check.Exposure,
		file: "internal/phone/client/snapshot.go", sound: "LiveSeat(int(n.Int64()))", broken: "LiveSeat(int(n.Int64()) / 4)",
	},
	{
		name: "a broken stream ends cleanly", finding: check.WrongAnswers,
		file: "internal/phone/client/stream.go", sound: "s.result = a.end(interruption(cause), text, waited)", broken: "_ = a.end(interruption(cause), text, waited)",
		events: crashNodes,
	},
	{
		name: "a broken stream never ends", finding: check.NoOutcome,
		file: "internal/phone/client/stream.go", sound: "return &Error{Interrupted, causeOf(cause)}", broken: "select {}",
		events: crashNodes,
	},
	{
		name: "the node logs questions", finding: check.Plaintext,
		file: "internal/node/node.go", sound: "return n.engine.Answer(ctx, q, a)", broken: `slog.Info("asked", "body", q.Body); return n.engine.Answer(ctx, q, a)`, imports: "log/slog",
	},
	{
		name: "the phone tells the node its version", finding: check.MarkedDevices,
		file: "internal/phone/client/ask.go", sound: "Path: q.Path}", broken: `Path: q.Path, Header: bhttp.Fields{{Name: "user-agent", Value: "app/1.2"}}}`,
	},
}
