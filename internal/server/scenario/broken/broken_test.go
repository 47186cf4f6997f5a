package broken

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/testkit/overlay"
)

// internal is the folder that files and packages are named from.
const internal = "../../.."

// Each role has a bug that a test of the phone finds, since those tests must not pass whatever the servers do.
var bugs = []struct {
	overlay.Patch
	// fails has a test for each package.
	fails map[string]string
}{
	{overlay.Patch{
		Name: "the relay passes a turn after a revocation", File: "relay/relay.go",
		Sound: "!amend.WithdrawnSince(s.Manifest(), size)", Broken: "(true || amend.WithdrawnSince(s.Manifest(), size))",
	}, map[string]string{
		"phone/scenario":       "TestNoTurnPassesAnHonestRelayAfterARevocation",
		"server/scenario/path": "TestAGuardedRequestPassesUntilAWithdrawalOrUntilTheRelayCannotTell",
	}},
	{overlay.Patch{
		Name: "the relay calls a token unspent that a silent gateway had", File: "relay/forward.go",
		Sound: "cause, a.unsure = hop.ErrGatewayLost, true", Broken: "cause = hop.ErrGatewayLost",
	}, map[string]string{"server/scenario/path": "TestATokenIsNotCalledUnspentAfterASilentGatewayHadIt"}},
	{overlay.Patch{
		Name: "the gateway forwards a question whose token was spent before", File: "operator/gateway/question.go",
		Sound: "case err == nil:\n\t\terr = q.passTo(", Broken: "case err == nil || errors.Is(err, problem.TokenSpent):\n\t\terr = q.passTo(",
	}, map[string]string{
		"phone/scenario":          "TestTheRulesOfResuming",
		"server/scenario/gateway": "TestATokenIsSpentOnce",
	}},
	{overlay.Patch{
		Name: "the gateway's refusals time the node", File: "operator/gateway/outbox.go",
		Sound: "o.notBefore = nextRefusalTime(from, o.loop.now)", Broken: "o.notBefore = from",
	}, map[string]string{"server/scenario/gateway": "TestRefusalsHaveOneSizeAndDoNotTimeTheNode"}},
	{overlay.Patch{
		Name: "the node stops an answer whose reader has gone", File: "node/attach.go",
		Sound: "if !a.resumable {", Broken: "if true {",
	}, map[string]string{
		"phone/scenario": "TestAnAnswerSurvives",
		"testkit/world":  "TestAnAnswerOutlivesItsRelayAndItsGateway",
	}},
	{overlay.Patch{
		Name: "the node opens an envelope twice", File: "node/keys.go",
		Sound: "k.seen[id] = struct{}{}",
	}, map[string]string{"server/scenario/gateway": "TestAnEnvelopeOpensOnce"}},
	{overlay.Patch{
		Name: "the phone's gate lets bytes leave for a revoked release", File: "phone/call/gate.go",
		Sound: "return question.Revoked", Broken: "return question.Open",
	}, map[string]string{"phone/scenario": "TestNothingLeavesForAReleaseThatItsProcessKnowsToBeRevoked"}},
	{overlay.Patch{
		Name: "a recall draws as a new question does", File: "phone/call/seat.go",
		Sound: "c.question = q\n", Broken: "q.Recall = nil\nc.question = q\n",
	}, map[string]string{"phone/scenario": "TestTheAdversaryWinsNoFreeDraw"}},
	{overlay.Patch{
		Name: "a question that waits pins no prepared draw", File: "phone/call/seat.go",
		Sound: "c.seat.waitsUntil = st.Draws.Await(asked.Wall, draw.MaxFlight)",
	}, map[string]string{"phone/scenario": "TestTheAdversaryHasNoSayInAPreparedDrawsFate"}},
}

// With -short it only checks that each bug still fits the code.
func TestEachPlantedBugFailsItsTests(t *testing.T) {
	for _, bug := range bugs {
		t.Run(bug.Name, func(t *testing.T) {
			bug.File = filepath.Join(internal, bug.File)
			flag := overlay.Flag(t, bug.Patch)
			if testing.Short() {
				return
			}
			t.Parallel()
			for pkg, test := range bug.fails {
				cmd := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-count=1", "-timeout=5m", flag, "-run=^"+test+"$", ".")
				cmd.Dir = filepath.Join(internal, pkg)
				if out, err := cmd.CombinedOutput(); !strings.Contains(string(out), "--- FAIL: "+test+" ") {
					t.Errorf("%s in %s did not fail (%v): %s", test, pkg, err, out)
				}
			}
		})
	}
}
