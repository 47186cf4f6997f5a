package ledger_test

import (
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/slow"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A valve passes connections on to a replica. While it is locked, the replica
// looks paused.
type valve struct {
	slow.Mutex
	addr string
}

type valved struct {
	*valve
	to io.Writer
}

func (v valved) Write(p []byte) (int, error) {
	v.Lock()
	v.Unlock() //nolint:staticcheck // It only waits until the valve is open.
	return v.to.Write(p)
}

func (r *rig) valve(target string) *valve {
	host := simhost.Machine(r.T)
	l, err := host.Listen(mtlstest.FreeAddr(r.T))
	r.must(err)
	r.Cleanup(func() { l.Close() })
	v := &valve{addr: l.Addr().String()}
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			if out, err := host.Dial(r.Context(), target); err == nil {
				go func() { io.Copy(valved{v, out}, in); out.Close() }()
				go func() { io.Copy(valved{v, in}, out); in.Close() }()
			}
		}
	}()
	return v
}

func TestPausedReplicas(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		cfg := r.ownConfig()
		var valves [3]*valve
		for i := range valves {
			valves[i] = r.valve(cfg.Shards[0].Replicas[i].Addr)
			cfg.Shards[0].Replicas[i].Addr = valves[i].addr
		}
		r.gateway = r.connect(mtls.Gateway, cfg)
		tokens := r.spend(first, 20)

		valves[0].Lock()
		tokens = append(tokens, r.spend(first, 20)...)
		valves[1].Lock()
		if err := r.gateway.Spend(simhost.Context(t), first, newToken()); !errors.Is(err, problem.LedgerUnavailable) {
			t.Errorf("with two replicas paused: %v", err)
		}
		r.eventually("became unreachable", func() bool { return !r.gateway.Reachable() })
		valves[0].Unlock()
		r.remembers(tokens)
		valves[1].Unlock()
	})
}

func TestASpendOutwaitsSlowReplicas(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		r.replicas[2].Stop()
		cfg := r.ownConfig()
		slow := r.valve(cfg.Shards[0].Replicas[0].Addr)
		cfg.Shards[0].Replicas[0].Addr = slow.addr
		r.gateway = r.connect(mtls.Gateway, cfg)
		// On a starved machine a link may be down just then, and the spend is not tried.
		for err := ledger.ErrNotTried; errors.Is(err, ledger.ErrNotTried); {
			r.spend(first, 1)
			slow.Lock()
			result := make(chan error, 1)
			r.gateway.Start(nil, first, newToken(), func(_ *link.Batch, err error) { result <- err })
			r.eventually("stopped sending spends", func() bool { return !r.gateway.Reachable() })
			slow.Unlock()
			if err = <-result; err != nil && !errors.Is(err, ledger.ErrNotTried) {
				t.Fatalf("the token was lost: %v", err)
			}
		}
	})
}

// Votes carry no IDs, so each must meet its own spend however many are under way.
func TestVotesMeetTheirSpends(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		spent := r.spend(first, 50)
		var b link.Batch
		var wg sync.WaitGroup
		for i := range 3 * core.MaxSpends {
			e, token, want := first, newToken(), error(nil)
			switch i % 7 {
			case 2:
				token, want = spent[i%len(spent)], problem.TokenSpent
			case 5:
				e, want = epoch(0, 0), problem.TokenExpired
			}
			wg.Add(1)
			r.gateway.Start(&b, e, token, func(_ *link.Batch, err error) {
				defer wg.Done()
				// A starved machine may time a replica out.
				if !errors.Is(err, want) && !errors.Is(err, problem.LedgerUnavailable) {
					t.Errorf("spend %d: got %v, want %v", i, err, want)
				}
			})
		}
		b.Flush()
		wg.Wait()
	})
}

const ledgerLink = "blindlot-link/1+ledger/4"

// expectNoAnswer sends the first replica messages on a link, and returns once the link has ended.
func (r *rig) expectNoAnswer(messages ...[]byte) {
	config := r.party.Identity(mtls.Gateway, "bad").ClientConfig(mtls.Peer{Role: mtls.Ledger})
	config.NextProtos = []string{ledgerLink}
	var l *link.Link
	l, err := link.Dial(simhost.Context(r.T), r.replicas[0].Config.Listen, config, link.Options{Notice: func(*link.Batch, []byte) {
		r.Errorf("%x was answered", messages)
		l.Abort()
	}})
	r.must(err)
	for _, message := range messages {
		l.Notify(nil, message)
	}
	l.Run()
}

func TestABadMessageEndsOnlyItsLink(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		greeting := core.Greeting(core.Three)
		for _, message := range [][]byte{{1, 0, 0, 9}, core.AppendSpends(nil, 4, nil)} { // garbage, and another shard's
			r.expectNoAnswer(greeting, message)
		}
		// The releases before 3c689641 have another name for the link, and a shorter greeting or none.
		r.expectNoAnswer(core.AppendSpends(nil, 0, nil), core.AppendSpends(nil, 0, nil))
		older := r.party.Identity(mtls.Gateway, "older").ClientConfig(mtls.Peer{Role: mtls.Ledger})
		older.NextProtos = []string{link.Protocol + "+ledger/3"}
		if _, err := link.Dial(simhost.Context(r.T), r.replicas[0].Config.Listen, older, link.Options{}); err == nil {
			t.Error("the replica took a link of another name")
		}
		r.replicas[1].Stop()
		r.spend(first, 1)
	})
}

// farFrom returns a gateway that reaches some replicas through valves.
func (r *rig) farFrom(replicas ...int) (gateway *ledger.Client, valves []*valve) {
	cfg := r.ownConfig()
	for _, i := range replicas {
		v := r.valve(cfg.Shards[0].Replicas[i].Addr)
		cfg.Shards[0].Replicas[i].Addr, valves = v.addr, append(valves, v)
	}
	return r.connect(mtls.Gateway, cfg), valves
}

// race has gateways spend one fresh token, while some valves open late and others later still.
// It returns how many are told that the token is spent.
func (r *rig) race(gateways []*ledger.Client, late, later []*valve) (refused int) {
	return r.raceIn(first, gateways, late, later)
}

func (r *rig) raceIn(e manifest.LedgerEpoch, gateways []*ledger.Client, late, later []*valve) (refused int) {
	for _, r.gateway = range gateways {
		r.spend(e, 3)
	}
	for _, v := range slices.Concat(late, later) {
		v.Lock()
	}
	token, results := newToken(), make(chan error, len(gateways))
	for _, gateway := range gateways {
		gateway.Start(nil, e, token, func(_ *link.Batch, err error) { results <- err })
	}
	for _, valves := range [][]*valve{late, later} {
		time.Sleep(100 * time.Millisecond)
		for _, v := range valves {
			v.Unlock()
		}
	}
	for range gateways {
		if errors.Is(<-results, problem.TokenSpent) {
			refused++
		}
	}
	return refused
}

// Each gateway is far from another replica, so that without an order each would win one of the two votes.
func TestOneOfTwoCopiesWinsWhileAReplicaIsDown(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		r.replicas[2].Stop()
		one, toFirst := r.farFrom(0)
		other, toSecond := r.farFrom(1)
		if r.race([]*ledger.Client{one, other}, slices.Concat(toFirst, toSecond), nil) == 2 {
			t.Error("the token was burnt")
		}
	})
}

func TestASplitVoteWaitsForTheThirdReplica(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		one, far := r.farFrom(0, 2)
		other, farToo := r.farFrom(1, 2)
		// On a starved machine the gateways may not agree on which replicas vote, so one race that has a winner is enough.
		for range 5 {
			if r.race([]*ledger.Client{one, other}, []*valve{far[0], farToo[0]}, []*valve{far[1], farToo[1]}) < 2 {
				return
			}
		}
		t.Error("every token was burnt")
	})
}

// journal/bugs/hedges-burn-a-token.md says why this and the next are left.
func TestKnownIssueASpendThatIsAnsweredVeryLateLosesItsToken(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		r.replicas[2].Stop()
		gateway, valves := r.farFrom(0)
		r.gateway = gateway
		r.eventually("showed the known issue", func() bool {
			r.spend(first, 1)
			valves[0].Lock()
			defer valves[0].Unlock()
			err := gateway.Spend(simhost.Context(t), first, newToken())
			return err != nil && !errors.Is(err, ledger.ErrNotTried)
		})
		t.Skip("expected to fail: the spend was given up with its token on the way to a replica")
	})
}

func TestKnownIssueThreeCopiesCanEachWinOneVote(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		var gateways []*ledger.Client
		var valves []*valve
		for near := range 3 {
			gateway, far := r.farFrom((near+1)%3, (near+2)%3)
			gateways, valves = append(gateways, gateway), append(valves, far...)
		}
		r.eventually("showed the known issue", func() bool { return r.race(gateways, valves, nil) == len(gateways) })
		t.Skip("expected to fail: three gateways were each told that a fresh token is spent")
	})
}

// The second replica falls silent too, and is so when the first says yes.
func TestASpendOutwaitsTwoSlowReplicasInTurn(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		r.replicas[2].Stop()
		var valves []*valve
		r.gateway, valves = r.farFrom(0, 1)
		for err := ledger.ErrNotTried; errors.Is(err, ledger.ErrNotTried); {
			r.spend(first, 1)
			valves[0].Lock()
			valves[1].Lock()
			result := make(chan error, 1)
			r.gateway.Start(nil, first, newToken(), func(_ *link.Batch, err error) { result <- err })
			time.Sleep(2 * time.Second)
			valves[0].Unlock()
			time.Sleep(100 * time.Millisecond)
			valves[1].Unlock()
			if err = <-result; err != nil && !errors.Is(err, ledger.ErrNotTried) {
				t.Fatalf("the token was lost: %v", err)
			}
		}
	})
}
