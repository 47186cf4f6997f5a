package e2e

import (
	"fmt"
	"os/exec"
	"slices"
	"syscall"
	"testing"

	"larchmere.example/blindlot/internal/audit/monitor"
	"larchmere.example/blindlot/internal/deploy/cluster"
	"larchmere.example/blindlot/internal/server/mtls"
)

func survivors(rows []cluster.Process) error {
	left := slices.DeleteFunc(slices.Clone(rows), func(p cluster.Process) bool { return !alive(p.PID) })
	return unless(len(left) == 0, "left behind: %+v", left)
}

func TestUpResumesAndLeavesNothingBehind(t *testing.T) {
	takeTurn(t)
	f := newFleet(t)
	f.start("--nodes", "16")
	for role, least := range map[mtls.Role]int{
		mtls.Relay: 2, mtls.Gateway: 2, mtls.Issuer: 2, mtls.Ledger: 3, mtls.Log: 3, mtls.Witness: 7, mtls.Platform: 1, mtls.Node: 16,
	} {
		rows := f.processes(role)
		if len(rows) < least {
			t.Errorf("processes.json has %d of role %s", len(rows), role)
		}
		for _, p := range rows {
			if !alive(p.PID) || p.Addr == "" || p.DataDir == "" || len(p.Argv) == 0 || (p.Seat != nil) != (role == mtls.Node) {
				t.Errorf("a bad row: %+v", p)
			}
		}
	}
	phone := f.phone()
	first := phone.ask()
	if first.LiveSeats != 16 {
		t.Errorf("ready with %d live seats", first.LiveSeats)
	}
	wantFailure(t, run("up", "--dir", f.dir), 1, "in use")

	for _, name := range []string{"gateway-1", "log-2", f.processes(mtls.Node)[0].Name} {
		old := f.process(name).PID
		f.kill(name)
		f.awaitSuccessor(name, old)
	}

	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGKILL} {
		f.awaitLive(16)
		rows := f.processes()
		if code := f.up.stop(signal); signal == syscall.SIGKILL {
			eventually(t, func() error { return survivors(rows) })
		} else if err := survivors(rows); err != nil || code != 0 {
			t.Fatalf("after %v: exit %d, %v", signal, code, err)
		}
		f.start()
		if next := phone.askAfterABreak(); next.Measurement != first.Measurement || next.Checkpoint.Size < first.Checkpoint.Size {
			t.Errorf("after %v: %+v follows %+v", signal, next, first)
		}
	}
	f.audit(monitor.KindStandIn) // SIGKILL ended every ledger replica together, which is a break
}

func TestAnyOneProcessMayDie(t *testing.T) {
	for _, roles := range [][]mtls.Role{
		{mtls.Relay, mtls.Gateway, mtls.Issuer}, {mtls.Ledger}, {mtls.Log, mtls.Witness}, {mtls.Node}, {mtls.Platform},
	} {
		t.Run(string(roles[0]), func(t *testing.T) {
			takeTurn(t)
			const nodes = 6
			f := startFleet(t, nodes)
			for i, p := range f.processes(roles...) {
				warm := f.phone()
				warm.ask()
				t.Log("killing", p.Name)
				f.kill(p.Name)
				for range 3 {
					warm.ask()
					f.phone().ask()
				}
				if p.Role == mtls.Log || p.Role == mtls.Witness {
					f.publish(fmt.Sprintf(`{"slots": %d}`, 10+i))
				}
				if p.Role == mtls.Node {
					f.awaitSuccessor(p.Name, p.PID)
				} else {
					f.restart(p.Name)
				}
				f.awaitLive(nodes)
			}
		})
	}
}

// A script that runs a server's argv may never wait for it, and so leave a zombie with its ID.
func TestTheProcessListFollowsRestartsByOthers(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 3)
	for range 2 {
		f.kill("relay-1")
		argv := f.process("relay-1").Argv
		server := exec.Command(argv[0], argv[1:]...)
		ok(t, server.Start())
		t.Cleanup(func() { server.Process.Kill(); server.Wait() })
		eventually(t, func() error {
			p := f.process("relay-1")
			return unless(p.Running && p.PID == server.Process.Pid, "the list has %+v, not process %d", p, server.Process.Pid)
		})
	}
}
