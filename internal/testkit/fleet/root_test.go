package fleet_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
)

const rootSeats = 8

var rootFleet = fleet.Options{Size: topology.Size{Seats: rootSeats, Platforms: rootSeats}}

// prepareRoot provisions a root that adds a TLS authority for the relays, and raises the witnesses' quorum, so that every node needs
// a new quote. For 30 s after it is published, the controller takes out the seat of any platform that is silent.
func prepareRoot(f *fleet.Fleet) (publish func()) {
	first, err := rootfile.Load(f.Folder.Device())
	f.Must(err)
	f.Topology.WitnessQuorum = first.WitnessQuorum + 1
	f.Must(provision.Advance(f.Folder, f.Topology, provision.Relays, provision.TLSAuthority, provision.Introduce, provision.Options{}))
	f.Provision()
	for _, m := range f.Machines(mtls.Log, mtls.Issuer, mtls.Gateway, mtls.Relay) { // so that they trust both authorities
		m.Restart()
		f.Must(fleet.Await(time.Minute, m.Ready))
	}
	f.AwaitHealthy(time.Minute)
	time.Sleep(5 * time.Second) // lets every platform find the leader that the restarts left
	return func() {
		next, err := f.PublishRoot(first)
		if f.Must(err); next.TLSRoots == first.TLSRoots || !drafting.MayVoidQuotes(first, next) {
			f.T.Fatal("the root changes only", drafting.Changes(first, next))
		}
	}
}

// A platform is silent while it looks for a new leader, so the slowest may lose its seat for a moment. Users must notice nothing.
func TestANewRootMeetsAChangeOfTheLogsLeader(t *testing.T) {
	for name, change := range map[string]func(*fleet.Fleet){
		"the leader loses power": func(f *fleet.Fleet) {
			old := f.Leader()
			old.PowerOff()
			time.Sleep(10 * time.Second)
			old.Start()
		},
		"each replica is killed and restarted in turn": func(f *fleet.Fleet) {
			for _, m := range f.Machines(mtls.Log) {
				m.Kill()
				m.Start()
				f.Must(fleet.Await(time.Minute, m.Ready))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			fleet.Run(t, rootFleet, func(f *fleet.Fleet) {
				standard := fleet.PhoneOptions{Wrap: func(t *http.Transport) http.RoundTripper { return t }}
				awake, sleeper := f.NewPhone(standard), f.NewPhone(standard)
				awake.MustAsk()
				sleeper.MustAsk()
				prepareRoot(f)()
				changed := make(chan struct{})
				go func() {
					defer close(changed)
					change(f)
				}()
				var live []int
				for began := time.Now(); time.Since(began) < 35*time.Second; time.Sleep(500 * time.Millisecond) {
					live = append(live, awake.MustAsk().LiveSeats)
				}
				if <-changed; slices.Min(live) < rootSeats-1 || live[len(live)-1] < rootSeats {
					f.T.Error("two seats were out at once, or one stayed out:", live)
				}
				sleeper.MustAsk()

				f.Must(provision.Advance(f.Folder, f.Topology, provision.Relays, provision.TLSAuthority, provision.Activate, provision.Options{}))
				for _, m := range f.Machines(mtls.Relay) {
					m.Restart()
				}
				f.AwaitHealthy(time.Minute)
				awake.MustAsk()
				sleeper.MustAsk()
			})
		})
	}
}

// The gateways still reach the seat, so only the root gives a reason to take it out, and the leader that logged it is gone.
func TestANewLeaderTakesOutASeatThatHasMissedANewRoot(t *testing.T) {
	fleet.Run(t, rootFleet, func(f *fleet.Fleet) {
		publish, leader, deaf := prepareRoot(f), f.Leader(), f.Machine("platform-1")
		var heals []func()
		for _, m := range f.Machines(mtls.Log, mtls.Issuer) {
			heals = append(heals, f.Net.Cut(m.Name, deaf.Name), f.Net.Cut(deaf.Name, m.Name))
		}
		publish()
		leader.Kill()
		time.Sleep(15 * time.Second)
		if out := f.Status().NotLive; len(out) != 1 || out[0] != api.Silent {
			f.T.Errorf("the seats that are not live are %v, and should be seat 0 alone", out)
		}
		for _, heal := range heals {
			heal()
		}
		f.AwaitHealthy(time.Minute)
	})
}
