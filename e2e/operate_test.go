package e2e

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
)

func (f *fleet) client() *blindlot.Client {
	client := must(blindlot.New(must(blindlot.LoadConfig(f.Device())), blindlot.Options{Storage: blindlot.MemoryStorage()}))
	f.t.Cleanup(func() { client.Close() })
	return client
}

// keepAsking has one phone ask until the returned function is called. Every
// question must be answered, and none may cost a redraw.
func (f *fleet) keepAsking() (stop func()) {
	var done atomic.Bool
	var asking sync.WaitGroup
	client := f.client()
	asking.Go(func() {
		for ; !done.Load(); time.Sleep(20 * time.Millisecond) {
			question := randomBytes(100)
			if a, err := client.Ask(blindlot.WithRawBytes(context.Background()), question); err != nil || string(a.Body) != digest(question) || a.Draws != 1 {
				f.t.Errorf("a question got %+v, %v", a, err)
				return
			}
		}
	})
	stop = func() { done.Store(true); asking.Wait() }
	f.t.Cleanup(stop)
	return stop
}

// drainUnprepared outlasts the draws of a phone that never calls Prepare.
func drainUnprepared(t *topology.Topology) { t.Controller.Drain = config.Duration(8 * time.Second) }

func TestARolloutSurvivesItsControllerAndRollsBack(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 5, drainUnprepared)
	first, second := f.status().Current, f.publish(`{"slots": 9}`)
	stop := f.keepAsking()

	rollout := make(chan result)
	go func() { rollout <- run("release", "rollout", "--dir", f.dir, second) }()
	eventually(t, func() error { p := f.status().Rollout; return unless(p != nil && p.Moved > 0, "nothing has moved") })
	f.kill(f.status().Leader)
	if r := <-rollout; r.code != 0 || !strings.Contains(r.stdout, "draining") || !strings.Contains(r.stdout, "5 moved") {
		t.Fatalf("%+v", r)
	}
	if got := f.phone().ask().Measurement; got != second {
		t.Errorf("after the rollout a seat runs %s", got)
	}
	succeed(t, "release", "rollback", "--dir", f.dir)
	stop()
	if got := f.phone().ask().Measurement; got != first.String() {
		t.Errorf("after rolling back a seat runs %s", got)
	}
}

func TestABrokenReleaseHaltsItsRollout(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 6, drainUnprepared)
	defer f.keepAsking()()
	// Without --node-config, and with a program that is no node.
	out := succeed(t, "release", "publish", "--dir", f.dir, "--binary", filepath.Join(bin, "blindlot"))
	if r := run("release", "rollout", "--dir", f.dir, out[strings.LastIndex(out, "\n")+1:]); r.code != 1 || !strings.Contains(r.stderr, "halted") || !strings.Contains(r.stderr, "exit status 2") {
		t.Fatalf("%+v", r)
	}
	f.awaitLive(6)
	if s := f.status(); s.Releases[0].Live != 6 || len(s.Rollout.Failed) != 2 {
		t.Errorf("%+v, %+v", s, s.Rollout)
	}
	succeed(t, "monitor", "--config", f.Device(), "--state", t.TempDir(), "--once")
}

func TestKeysRotateOnScheduleWithNoFailedQuestion(t *testing.T) {
	takeTurn(t)
	f := prepareFleet(t, 3, func(t *topology.Topology) {
		life := config.Duration(6 * time.Second)
		t.MinKeyLifetime, t.Controller.GatewayKeyLife, t.Controller.TokenKeyLife = life, life, life
	})
	f.start("--node-config", writeTemp(t, []byte(`{"key_rotation": "1s"}`)))
	defer f.keepAsking()()
	eventually(t, func() error {
		s := f.status()
		return unless(s.GatewayEpoch >= 4 && s.TokenEpoch >= 4, "the keys have not rotated: %+v", s)
	})
	f.audit()
}

func TestSeatsAreHeldOutAndRetired(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 5)
	if out := succeed(t, "seat", "retire", "--dir", f.dir, "--preview", "0-2"); !strings.Contains(out, "from 5 to 2") || !strings.Contains(out, "under the floor") {
		t.Errorf("the preview says %q", out)
	}
	wantFailure(t, run("seat", "out", "--dir", f.dir, "0-2"), 1, "under the floor")
	succeed(t, "seat", "out", "--dir", f.dir, "1")
	succeed(t, "seat", "retire", "--dir", f.dir, "3")
	f.awaitLive(3)
	for p, i := f.phone(), 0; i < 10; i++ {
		if seat := *p.ask().Seat; seat == 1 || seat == 3 {
			t.Fatalf("seat %d was drawn", seat)
		}
	}
	wantFailure(t, run("seat", "in", "--dir", f.dir, "3"), 1, "retired")
	succeed(t, "seat", "in", "--dir", f.dir, "1")
	f.awaitLive(4)
	if why := f.status().NotLive[3]; why != api.Retired {
		t.Errorf("seat 3 is %q", why)
	}
}

func TestTheCanaryReportsRefusals(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 2)
	admin := mtlstest.FreeAddr(t)
	spawn(t, command(context.Background(), "canary", "--config", f.Device(), "--state", t.TempDir(), "--admin", admin, "--every", "50ms"), f.Path("canary.txt"))
	awaitOutcome := func(outcome string) {
		eventually(t, func() error {
			metrics, err := serve.Get(context.Background(), adminClient, "http://"+admin+"/metrics")
			return unless(strings.Contains(string(metrics), fmt.Sprintf("outcome=%q", outcome)), "no question was %s (%v)", outcome, err)
		})
	}
	awaitOutcome("answered")
	succeed(t, "release", "revoke", "--dir", f.dir, f.status().Current.String())
	awaitOutcome("refused")
}
