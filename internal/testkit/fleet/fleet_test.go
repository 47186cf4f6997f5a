package fleet_test

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/testkit/world"
)

func TestMain(m *testing.M) { world.Main(m) }

func TestQuestionsAreAnsweredWhileAZonesServersAreOff(t *testing.T) {
	fleet.Run(t, fleet.Options{}, func(f *fleet.Fleet) {
		phone, zone := f.NewPhone(fleet.PhoneOptions{}), f.Leader().Zone
		phone.MustAsk()
		lost := f.Machines(mtls.Log, mtls.Ledger, mtls.Issuer, mtls.Gateway, mtls.Relay)
		for _, m := range lost {
			if m.Zone == zone {
				m.PowerOff()
			}
		}
		for range 20 {
			phone.MustAsk()
		}
		for _, m := range lost {
			m.Start()
		}
		f.AwaitHealthy(time.Minute)
		f.NewPhone(fleet.PhoneOptions{}).MustAsk()
	})
}

func TestTheWholeFleetReturnsAfterAPowerLoss(t *testing.T) {
	quick := func(t *topology.Topology) {
		t.Controller.Drain, t.Controller.Prove = config.Duration(5*time.Second), config.Duration(5*time.Second)
	}
	fleet.Run(t, fleet.Options{Edit: quick}, func(f *fleet.Fleet) {
		phone := f.NewPhone(fleet.PhoneOptions{})
		phone.MustAsk()
		next, _, err := f.Publish("", []byte(`{"slots": 9}`))
		f.Must(err, f.Operator.Rollout(f.Desk(fleet.OrderLimit), api.Rollout{Release: next}))
		for _, m := range f.Machines() {
			m.PowerOff()
		}
		for _, m := range f.Machines() {
			m.Start()
		}
		_, err = f.Operator.AwaitRollout(f.Desk(10*time.Minute), api.Rollout{Release: next}, func(api.Status) {})
		f.Must(err)
		f.AwaitHealthy(time.Minute)
		time.Sleep(5 * time.Second) // A phone draws from a view that is younger.
		if got := phone.MustAsk().Measurement; got != next.String() {
			t.Errorf("release %s answered, and not %s", got, next)
		}
	})
}

func TestALogThatLostEveryDiskIsRestored(t *testing.T) {
	fleet.Run(t, fleet.Options{}, func(f *fleet.Fleet) {
		phone, logs := f.NewPhone(fleet.PhoneOptions{}), f.Machines(mtls.Log)
		f.Must(f.Archive())
		_, logged, err := f.Publish("", []byte(`{"slots": 9}`))
		phone.MustAsk()
		for _, m := range logs {
			m.Wipe()
		}
		f.Must(err, f.RestoreLog(logs[0]))
		for _, m := range logs {
			m.Start()
		}
		f.AwaitHealthy(2 * time.Minute)
		if releases := f.Status().Releases; len(releases) != 2 || releases[1].Index != logged.Index {
			t.Errorf("the release of entry %d is not among %+v", logged.Index, releases)
		}
		phone.MustAsk()
	})
}

func TestEachRegionAnswersForItsPool(t *testing.T) {
	pools := []topology.PoolPlan{{Name: "chat", Models: []string{"small"}, Region: "west", Nodes: 3}, {Name: "vision", Models: []string{"large"}, Region: "east", Nodes: 3}}
	fleet.Run(t, fleet.Options{Pools: pools}, func(f *fleet.Fleet) {
		phone := f.NewPhone(fleet.PhoneOptions{})
		for _, p := range pools {
			answer, err := phone.AskNew(p.Models[0])
			if f.Must(err); answer.Pool != p.Name {
				t.Errorf("pool %q answered for %q", answer.Pool, p.Name)
			}
		}
	})
}
