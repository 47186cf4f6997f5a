package e2e

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/wire/problem"
)

// v0.6 knows no stand-ins. As a leader it would close the promised key's epoch, and later log a manifest that today's programs cannot read.
func TestALogThatGoesBackDuringAStandInRefusesToLead(t *testing.T) {
	if testing.Short() {
		t.Skip("builds a release")
	}
	takeTurn(t)
	old := buildCommit(t, fifthRelease)
	f := startOld(t, old, 2)
	upgrade := func(roles ...mtls.Role) (names []string) {
		for _, p := range f.processes(roles...) {
			names = append(names, p.Name)
		}
		f.kill(names...)
		f.restart(names...)
		return names
	}
	logs, stopped := upgrade(mtls.Log), []string{"ledger-0a", "ledger-0b"}
	upgrade(mtls.Ledger, mtls.Issuer, mtls.Gateway)
	f.kill(stopped...)
	f.awaitTokenEpoch(3) // v0.6 has mapped epoch 2 to both shards
	f.restart(stopped...)
	w := f.wire()
	spent := f.spendAll(w, 20)

	f.kill(logs...)
	for _, name := range logs {
		f.started[name] = spawn(t, exec.Command(old, f.process(name).Argv[1:]...), f.Path("logs", name+"-old.log"))
	}
	refuses := func(name string) bool {
		return strings.Contains(string(must(os.ReadFile(f.Path("logs", name+"-old.log")))), "needs a newer release")
	}
	eventually(t, func() error { return unless(slices.ContainsFunc(logs, refuses), "no replica has refused to lead") })
	upgrade(mtls.Log)
	f.awaitLive(2)
	f.wantRefused(w, problem.TokenSpent, spent)
	f.spendAll(w, 20)
}
