package e2e

import (
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
)

func TestAPlannedStopLetsALongAnswerGoOn(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a minute")
	}
	takeTurn(t)
	f := prepareFleet(t, 1)
	f.start("--node-config", configOf(t, standIn(t)))
	node := f.processes(mtls.Node)[0]
	stream := must(f.client().Stream(t.Context(), []byte("endless words")))
	defer stream.Close()
	ok(t, syscall.Kill(f.processes(mtls.Platform)[0].PID, syscall.SIGTERM))
	// A node with no answer to finish is killed after 45 s.
	for stopped := time.Now(); time.Since(stopped) < 50*time.Second; {
		if _, err := stream.Read(make([]byte, 4<<10)); err != nil {
			t.Fatalf("after %v: %v", time.Since(stopped), err)
		}
	}
	stream.Close()
	eventually(t, func() error { return unless(!alive(node.PID), "the node outlives its last answer") })
}
