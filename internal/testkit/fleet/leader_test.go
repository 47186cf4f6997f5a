package fleet_test

import (
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/renewal"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/wire/launch"
)

func TestANewLeaderKnowsEverySeatAndNoPlatformReconnects(t *testing.T) {
	for name, fault := range map[string]func(*fleet.Machine){
		"killed":    (*fleet.Machine).Kill,
		"power off": (*fleet.Machine).PowerOff,
		"stopped":   (*fleet.Machine).Stop,
		"cut off":   func(m *fleet.Machine) { m.Isolate() },
	} {
		t.Run(name, func(t *testing.T) {
			fleet.Run(t, fleet.Options{Size: topology.Size{Seats: 8, Platforms: 8}}, func(f *fleet.Fleet) {
				time.Sleep(5 * time.Second)
				old, logged, size := f.Leader(), len(f.Log()), f.Status().LogSize
				// Only a handshake makes a platform send so much at once.
				const hello = 1000
				var mu sync.Mutex
				handshakes, renewals := 0, map[string]string{} // the hello of each platform's fetch
				f.Net.Watch(func(p simnet.Packet) {
					if !strings.HasPrefix(p.From, "platform") || !strings.HasPrefix(p.To, "log") || p.To == old.Name || p.Size <= hello {
						return
					}
					mu.Lock()
					defer mu.Unlock()
					// A platform asks for renewed certificates every ten minutes or so, whoever leads. So one such connection is no reconnection.
					if renewals[p.From] == "" && strings.Contains(p.Opening, renewal.Protocol) {
						renewals[p.From] = p.Opening
					}
					if p.Opening != renewals[p.From] {
						handshakes++
					}
				})
				fault(old)
				time.Sleep(2 * time.Second)
				if !regexp.MustCompile(`taken over the fleet.* seats=8 known=8`).Match(f.Log()[logged:]) {
					f.T.Errorf("no new leader knew every seat:\n%s", f.Log()[logged:])
				}
				time.Sleep(30 * time.Second)
				s := f.Status()
				mu.Lock()
				defer mu.Unlock()
				if s.Live != 8 || s.LogSize != size+1 || handshakes > 0 {
					f.T.Errorf("%d seats are live, after %d manifests and %d handshakes", s.Live, s.LogSize-size, handshakes)
				}
				// By their own timers, six of the eight ask within these 32 s in less than one run of a million.
				if len(renewals) >= 6 {
					f.T.Errorf("the change of leader made %d platforms ask for renewals", len(renewals))
				}
				f.T.Logf("%d platforms asked for renewals", len(renewals))
			})
		})
	}
}

func TestARevocationReachesEveryPlatformAndNoFormerLeaderUndoesIt(t *testing.T) {
	apart := func(f *fleet.Fleet, m *fleet.Machine, roles ...mtls.Role) {
		for _, other := range f.Machines(roles...) {
			if other != m {
				f.Net.Cut(m.Name, other.Name)
				f.Net.Cut(other.Name, m.Name)
			}
		}
	}
	for name, story := range map[string]func(f *fleet.Fleet, leader *fleet.Machine, revoke func()){
		"the leader dies before it has told anyone": func(f *fleet.Fleet, leader *fleet.Machine, revoke func()) {
			apart(f, leader, mtls.Platform)
			revoke()
			leader.PowerOff()
		},
		"the last leader's orders are still under way": func(f *fleet.Fleet, leader *fleet.Machine, revoke func()) {
			var heal []func()
			for _, p := range f.Machines(mtls.Platform) {
				heal = append(heal, f.Net.Cut(leader.Name, p.Name))
			}
			time.Sleep(api.LeastInterval)
			leader.Stop()
			revoke()
			time.Sleep(50 * time.Millisecond)
			for _, h := range heal {
				h()
			}
		},
		"the last leader wakes": func(f *fleet.Fleet, leader *fleet.Machine, revoke func()) {
			resume := leader.Pause()
			apart(f, leader, mtls.Log)
			revoke()
			resume()
		},
		"the next leader has just restarted": func(f *fleet.Fleet, leader *fleet.Machine, revoke func()) {
			for _, m := range f.Machines(mtls.Log) {
				if m != leader {
					m.Restart()
					f.Must(fleet.Await(time.Minute, m.Ready))
				}
			}
			leader.Kill()
			revoke()
		},
	} {
		t.Run(name, func(t *testing.T) {
			var first, next atomic.Int64 // launches of each release
			opts := fleet.Options{Engine: func(cfg node.Config, _ launch.Boot) (node.Engine, error) {
				if time.Duration(cfg.Pace) != 90*time.Millisecond {
					first.Add(1)
				} else {
					next.Add(1)
				}
				return talker{}, nil
			}}
			fleet.Run(t, opts, func(f *fleet.Fleet) {
				mended, _, err := f.Publish("", []byte(`{"pace": "90ms"}`))
				f.Must(err)
				time.Sleep(2 * time.Second)
				status, before := f.Status(), first.Load()
				story(f, f.Leader(), func() {
					_, err := f.Operator.Revoke(f.Desk(fleet.OrderLimit), api.Revocation{Release: status.Current, Then: mended})
					f.Must(err)
				})
				time.Sleep(5 * time.Second)
				soon := next.Load()
				time.Sleep(15 * time.Second)
				if s := f.Status(); soon != 6 || next.Load() != 6 || first.Load() != before || s.Live != 6 {
					f.T.Errorf("the next release was launched %d times in 5 s and %d in all, the revoked one %d times, and %d seats are live",
						soon, next.Load(), first.Load()-before, s.Live)
				}
			})
		})
	}
}
