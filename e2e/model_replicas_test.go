package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"testing"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/wire/launch"
)

func TestACrashEndsOneOfASeatsServersAndNotItsNode(t *testing.T) {
	takeTurn(t)
	model := standIn(t)
	model.Replicas = make([]launch.Replica, 3)
	f := prepareFleet(t, 1)
	f.start("--node-config", configOf(t, model))
	client, node := f.client(), f.processes(mtls.Node)[0]

	if _, err := client.Ask(t.Context(), []byte("crash")); !errors.Is(err, blindlot.ModelFailed) {
		t.Errorf("the cause got %v", err)
	}
	for range 6 {
		if a, err := client.Ask(t.Context(), []byte("q")); err != nil || string(a.Body) != "Echo: q " {
			t.Errorf("got %+v, %v", a, err)
		}
	}
	eventually(t, func() error {
		metrics, err := f.admin(f.processes(mtls.Platform)[0].Name, "/metrics")
		has := func(line string) bool { return bytes.Contains(metrics, []byte(line+"\n")) }
		return unless(has("blindlot_node_slots 64") && !has("server_restarts_total 0"), "the server is not back: %v", err)
	})
	if now := f.process(node.Name); now.PID != node.PID {
		t.Error("the node was restarted")
	}
}

// A stand-in exits if another holds its device, so no two releases fit on one.
func TestASeatWithNoRoomIsRolledOutByHalves(t *testing.T) {
	takeTurn(t)
	model := standIn(t)
	for i := range 2 {
		device := writeTemp(t, fmt.Append(nil, i, ":")) // with which its answers begin
		model.Files = append(model.Files, measured(t, device))
		model.Replicas = append(model.Replicas, launch.Replica{Args: []string{"--weights", device}, Env: []string{"DEVICE=" + device}})
	}
	f := prepareFleet(t, 5)
	f.start("--node-config", configOf(t, model))
	f.awaitLive(5)
	total := func(metric string) (sum int) {
		for _, p := range f.processes(mtls.Platform) {
			value := regexp.MustCompile(`(?m)^\w*` + metric + ` (\d+)`).FindSubmatch(must(f.admin(p.Name, "/metrics")))
			sum += must(strconv.Atoi(string(value[1])))
		}
		return sum
	}
	wantServers := func(count int) {
		eventually(t, func() error {
			slots := total("node_slots")
			return unless(slots == 32*count, "the fleet has %d slots, want those of %d servers", slots, count)
		})
	}
	rollOut := func(expect string) result {
		model.Test.Questions = []launch.TestQuestion{{Ask: "a known question", Expect: expect}}
		return run("release", "rollout", "--dir", f.dir, f.publish(fmt.Sprintf(`{"model": %s}`, must(json.Marshal(model)))))
	}

	// An endless answer stays open on a server of the half that its node keeps.
	var stream *blindlot.Stream
	for client, try := f.client(), 0; stream == nil; try++ {
		s := must(client.Stream(t.Context(), fmt.Append(nil, "endless words ", try)))
		if string(must(io.ReadAll(io.LimitReader(s, 1)))) == "0" {
			stream = s
		} else {
			s.Close()
		}
	}
	defer stream.Close()
	broke := make(chan error, 1)
	go func() {
		_, err := io.Copy(io.Discard, stream)
		broke <- err
	}()

	if r := rollOut("^[01]: a known"); r.code != 0 {
		t.Fatalf("%+v", r)
	}
	if wantServers(9); len(broke) > 0 {
		t.Fatalf("the open answer ended with %v", <-broke)
	}
	stream.Close()
	if wantServers(10); total("replica_failures_total") > 0 {
		t.Error("a server was launched on a device that was in use")
	}
	if r := rollOut("something else"); r.code == 0 || f.status().Rollout.Moved > 0 {
		t.Errorf("a release with wrong answers gave %+v", r)
	}
	wantServers(10)
}
