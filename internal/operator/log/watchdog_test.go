package log

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/verify/tiles"
)

// Only the leader loses its way to the witnesses (a route, DNS, a firewall). Its two peers reach all seven.
func TestALeaderWithoutWitnessesGivesWay(t *testing.T) { testGivingWay(t, 0) }

// Their survey and their cosignatures together take longer than a leader waits for its peer.
func TestALeaderGivesWayThoughTheWitnessesAreFar(t *testing.T) {
	testGivingWay(t, 400*time.Millisecond)
}

// Even one cosignature takes longer than that, and the log has no tail.
func TestAnIdleLeaderGivesWayThoughTheWitnessesAreFar(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, cut := startFarFromWitnesses(t, 800*time.Millisecond)
		c.audit(0, 1, 2)
		_, leader := c.lead()
		cut[leader].Store(true)
		eventually(t, "another replica leads", func() bool { _, now := c.lead(); return now != leader })
	})
}

func testGivingWay(t *testing.T, roundTrip time.Duration) {
	simhost.Run(t, func(t *testing.T) {
		c, cut := startFarFromWitnesses(t, roundTrip)
		_, leader := c.lead()
		cut[leader].Store(true)
		c.add(1)
		c.audit(0, 1, 2)
	})
}

// startFarFromWitnesses starts a log of one entry, each of whose replicas can be cut off from the witnesses.
func startFarFromWitnesses(t *testing.T, roundTrip time.Duration) (*cluster, *[3]atomic.Bool) {
	var cut [3]atomic.Bool
	return startBehind(t, func(_ *cluster, replica int, _ *http.Request) {
		if cut[replica].Load() {
			panic(http.ErrAbortHandler)
		}
		time.Sleep(roundTrip)
	}), &cut
}

// startBehind starts a log of one entry, and calls front before each request of a replica's to a witness.
func startBehind(t *testing.T, front func(c *cluster, replica int, r *http.Request)) *cluster {
	c := newCluster(t)
	for i := range c.configs {
		c.configs[i].Witnesses = slices.Clone(c.configs[i].Witnesses)
		for j, w := range c.witnesses {
			s := simhost.NewServer(t, http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
				front(c, i, r)
				w.ServeHTTP(rw, r)
			}))
			t.Cleanup(s.Close)
			c.configs[i].Witnesses[j].URL = s.URL
		}
	}
	c.start(0, 1, 2)
	c.add(1)
	return c
}

// The witnesses' disks are slow: they fail the leader until a follower asks too, and then cosign for both.
func TestALeaderKeepsTheLeadOverWitnessesThatAreOnlySlow(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		var slow, tried atomic.Bool
		c := startBehind(t, func(c *cluster, replica int, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			if !slow.Load() {
				return
			}
			if s := c.status(replica); s.Leader == s.Name {
				if !tried.Load() {
					panic(http.ErrAbortHandler)
				}
				return
			}
			for tried.Store(true); c.status(replica).Cosigned < 2 && sleep.For(r.Context(), 20*time.Millisecond) == nil; {
			}
		})
		c.audit(0, 1, 2)
		slow.Store(true)
		c.add(1)
		time.Sleep(trialWait)
		for i, p := range c.running {
			families, err := p.env.Metrics.Gather()
			ok(t, err)
			for _, f := range families {
				if f.GetName() == "blindlot_log_handovers_total" && f.Metric[0].GetCounter().GetValue() > 0 {
					t.Errorf("replica %d has handed over", i)
				}
			}
		}
	})
}

func TestNoPeerCanDoBetterWhileTheWitnessesAreDown(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(1)
		term, leader := c.lead()
		var asked atomic.Int64
		for _, w := range c.witnesses {
			w.set(func(w http.ResponseWriter, _ *http.Request) {
				asked.Add(1)
				w.WriteHeader(http.StatusInternalServerError)
			})
		}
		go term.Append(simhost.Context(t), [][]byte{[]byte("a revocation")}, nil)
		eventually(t, "the leader has found the witnesses down", func() bool { return asked.Load() > 7 })
		peer := c.party.Identity(mtls.Log, c.configs[leader].Name).HTTPClient(mtls.Log)
		defer peer.CloseIdleConnections()
		var s standing
		eventually(t, "a peer says how it stands", func() bool {
			return serve.GetJSON(simhost.Context(t), peer, "https://"+c.configs[(leader+1)%3].Listen+standingPath+"?witnesses", &s) == nil
		})
		if s.Witnessed {
			t.Error("it claims that the witnesses cosign for it")
		}
	})
}

func TestAPeerThatHasAppliedNothingClaimsNoWitnesses(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		_, leader := c.lead()
		peer := c.party.Identity(mtls.Log, c.configs[leader].Name).HTTPClient(mtls.Log)
		defer peer.CloseIdleConnections()
		var s standing
		eventually(t, "a peer says how it stands", func() bool {
			return serve.GetJSON(simhost.Context(t), peer, "https://"+c.configs[(leader+1)%3].Listen+standingPath+"?witnesses", &s) == nil
		})
		if s.Witnessed {
			t.Error("it claims that the witnesses cosign for it, and has asked none")
		}
	})
}

// keepCalling has a machine call every replica but one, until the test ends.
func (c *cluster) keepCalling(t *testing.T, role mtls.Role, name string, except int) {
	client := c.party.Identity(role, name).HTTPClient(mtls.Log)
	t.Cleanup(client.CloseIdleConnections)
	go func() {
		for i := 0; sleep.For(simhost.Context(t), 100*time.Millisecond) == nil; i++ {
			if i%3 != except {
				serve.Get(simhost.Context(t), client, "https://"+c.configs[i%3].Listen+"/v1/control/call")
			}
		}
	}()
}

func TestALeaderThatMissesHalfOfTheGatewaysKnowsItAndGivesWay(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(1)
		term, deaf := c.lead()
		c.keepCalling(t, mtls.Gateway, "near", -1)
		c.keepCalling(t, mtls.Gateway, "far", deaf)
		eventually(t, "the leader knows that it is outheard", term.Outheard)
		eventually(t, "another replica leads", func() bool { _, leader := c.lead(); return leader != deaf })
		if next, _ := c.lead(); next.Outheard() {
			t.Error("the leader that hears all is outheard")
		}
	})
}

func TestALeaderThatHearsNoPlatformGivesWay(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(1)
		_, deaf := c.lead()
		c.keepCalling(t, mtls.Platform, "platform", deaf)
		eventually(t, "another replica leads", func() bool { _, leader := c.lead(); return leader != deaf })
		c.add(1)
		c.audit(0, 1, 2)
	})
}

func TestWhoOuthearsWhom(t *testing.T) {
	for _, c := range []struct {
		peer, leader standing
		want         bool
	}{
		{standing{Gateways: 6}, standing{Gateways: 6, Platforms: 2000}, false},
		{standing{Gateways: 6, Platforms: 667}, standing{Gateways: 4, Platforms: 1333}, true},
		{standing{Gateways: 6}, standing{Gateways: 3, Platforms: 2000}, true},
		{standing{Gateways: 3, Platforms: 2000}, standing{Gateways: 6}, false},
		{standing{Gateways: 6, Platforms: 2000}, standing{Gateways: 6}, true},
		{standing{Gateways: 6}, standing{Platforms: 2000}, true},
		{standing{Platforms: 2000}, standing{Gateways: 6}, false},
		{standing{}, standing{}, false},
		{standing{Gateways: 6, Ledgers: 3}, standing{Gateways: 6, Issuers: Most, Platforms: 2000}, true},
		{standing{Gateways: 6, Issuers: Most, Platforms: 2000}, standing{Gateways: 6, Ledgers: 3}, false},
		{standing{Gateways: 5, Ledgers: 3, Issuers: Most}, standing{Gateways: 6}, false},
		{standing{Ledgers: 3, Issuers: Most}, standing{Ledgers: 3, Issuers: Some, Platforms: 2000}, true},
		{standing{Ledgers: 3, Issuers: Some, Platforms: 2000}, standing{Ledgers: 3, Issuers: Most}, false},
	} {
		if got := c.peer.outhears(c.leader); got != c.want {
			t.Errorf("%+v outhears %+v: %v", c.peer, c.leader, got)
		}
	}
}

// stall stops a replica's loop, as a write to a hung disk does, until the returned function is called.
func stall(t *testing.T, r *replica) (release func()) {
	hung, released := make(chan struct{}), make(chan struct{})
	go r.call(simhost.Context(t), func() error { close(hung); <-released; return nil })
	<-hung
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	return release
}

func TestEntriesAreLoggedWhileOneDiskHangs(t *testing.T) {
	for name, follows := range map[string]bool{"the leader's": false, "a follower's": true} {
		t.Run(name, func(t *testing.T) {
			simhost.Run(t, func(t *testing.T) {
				c := startCluster(t)
				c.add(1)
				old, sick := c.lead()
				r := old.(*term).replica
				eventually(t, "the replica has its part", func() bool {
					if follows {
						r.resign(simhost.Context(t))
					}
					_, leader := c.lead()
					return follows == (leader != sick)
				})
				release := stall(t, r)
				<-old.(*term).ctx.Done()
				c.add(tiles.Width)
				eventually(t, "it says that it is not ready", func() bool { return strings.Contains(c.status(sick).Problem, "hangs") })
				if _, _, header := c.get(sick, "/log/checkpoint"); header.Get("Blindlot-Stale") == "" {
					t.Error("it passes its checkpoint off as the newest")
				}
				c.add(3)
				release()
				c.audit(0, 1, 2)
			})
		})
	}
}

func TestAReplicaThatAppliesNothingIsBehind(t *testing.T) {
	r := &replica{vitals: newVitals()}
	ok(t, r.sickness())
	r.vitals.applied.Store(new(time.Now().Add(-time.Minute)))
	if err := r.sickness(); err == nil || !strings.Contains(err.Error(), "behind") {
		t.Errorf("got %v", err)
	}
}

func TestFiveReplicasBearALossAndAnEmptyDiskTogether(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := newClusterOf(t, 5)
		c.start(0, 1, 2, 3, 4)
		c.add(300)
		_, lost := c.lead()
		c.stop(lost)
		for step := 1; step < 5; step++ {
			i := (lost + step) % 5
			c.stop(i)
			c.add(2)
			ok(t, os.RemoveAll(c.dir(i)))
			c.start(i)
			c.audit(i)
		}
		c.start(lost)
		c.audit(0, 1, 2, 3, 4)
	})
}

func TestAPeerThatIsOnlyAMomentAheadDoesNotOuthearTheLeader(t *testing.T) {
	var arriving, missed, nearly streak
	for round := 1; round <= outheardRounds; round++ {
		arriving = arriving.next(standing{Gateways: 50*round + 20}, standing{Gateways: 50 * round})
		missed = missed.next(standing{Gateways: 3}, standing{Gateways: 2})
		nearly = nearly.next(standing{Gateways: 203}, standing{Gateways: 202})
	}
	if arriving.rounds != 1 || missed.rounds != outheardRounds || nearly.rounds != 0 {
		t.Errorf("%d rounds while gateways arrive, %d while the leader misses one of 3, and %d one of 203", arriving.rounds, missed.rounds, nearly.rounds)
	}
}

func TestALeaderGivesWayForPlatformsOnlyOnceNoMoreConnectToIt(t *testing.T) {
	var s streak
	for round, want := range []int{1, 1, 1, 1, 2, 3} {
		if s = s.next(standing{Platforms: 5000}, standing{Platforms: 100 * min(round+1, 4)}); s.rounds != want {
			t.Errorf("after round %d the streak is %d, want %d", round, s.rounds, want)
		}
	}
}
