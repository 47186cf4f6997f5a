package issuer

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/token/issuing"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed of the simulation")
	schedules = flag.Uint64("schedules", 6, "how many schedules the simulation plays")
)

func TestMain(m *testing.M) { world.Main(m) }

// A simAccount keeps the record of what its devices were told.
type simAccount struct {
	id account.ID

	mu sync.Mutex
	// quota is that of its present class, and largest the most that it has asked under.
	quota, largest int
	tokens         int
}

// ask has one device ask one issuer for n tokens, and checks the answer against all earlier ones.
func (f *simFleet) ask(a *simAccount, issuer *simServer, n int) error {
	s := issuer.running()
	if s == nil {
		return problem.Unavailable
	}
	a.mu.Lock()
	quota := a.quota
	a.largest = max(a.largest, quota)
	a.mu.Unlock()
	o := must(s.resolveNow([]issuing.Run{{Key: publicKey(2).ID().Truncated(), Blinded: make([]token.Block, n)}}))
	for i := range n {
		o.jobs[0].blinded[i][1] = 1
	}
	o.who = account.Account{ID: a.id, DailyQuota: uint32(quota)}
	signatures, _, err := s.sign(s.env.Background(), o)
	if err != nil {
		time.Sleep(time.Nanosecond) // the replies of the same instant are recorded first
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, signature := range signatures {
		if signature != nil {
			a.tokens++
		}
	}
	if a.tokens > a.largest || errors.Is(err, problem.QuotaExceeded) && a.tokens < quota {
		f.t.Errorf("account %s has had %d tokens at a quota of %d, at most %d: %v", a.id, a.tokens, quota, a.largest, err)
	}
	return err
}

// use has an account's devices ask several issuers at once, a few times, and perhaps change class in between.
func (f *simFleet) use(a *simAccount, random *rand.Rand) {
	classes := []int{3, 10, 16, 20, 37}
	var devices sync.WaitGroup
	defer devices.Wait()
	for round := range 1 + random.IntN(3) {
		if a.mu.Lock(); round == 0 || random.IntN(3) == 0 {
			a.quota = classes[random.IntN(len(classes))]
		}
		a.mu.Unlock()
		for _, i := range random.Perm(len(f.issuers) + 2)[:1+random.IntN(5)] {
			n := []int{1, 2, 2, 5, 18}[random.IntN(5)]
			devices.Go(func() { _ = f.ask(a, f.issuers[i%len(f.issuers)], n) })
		}
		time.Sleep(upTo(random, 8*time.Second))
	}
}

func upTo(random *rand.Rand, d time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(d)))
}

// join sets the path between two servers. Each pair has a delay of its own, so that issuers meet the replicas in different orders.
func (f *simFleet) join(a, b *simServer, cut bool, random *rand.Rand) {
	f.net.SetPath(a.Name, b.Name, simnet.Path{Delay: upTo(random, 3*time.Millisecond), Jitter: time.Millisecond, Cut: cut})
}

// disturb cuts one path of a server for a while, or all of them, which to the others is a pause.
// What was sent meanwhile arrives late, or is lost with its connection.
func (f *simFleet) disturb(random *rand.Rand) {
	all := f.all()
	random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	victim, others, reset := all[0], all[1:[]int{2, 3, len(all)}[random.IntN(3)]], random.IntN(3) == 0
	for _, cut := range []bool{true, false} {
		for _, other := range others {
			if !cut && reset {
				f.net.Reset(victim.Name, other.Name)
			}
			f.join(victim, other, cut, random)
		}
		if cut {
			time.Sleep(upTo(random, []time.Duration{100 * time.Millisecond, 3 * time.Second, 20 * time.Second}[random.IntN(3)]))
		}
	}
}

func (f *simFleet) restart(random *rand.Rand) {
	s := f.issuers[random.IntN(len(f.issuers))]
	if random.IntN(3) == 0 {
		s = f.replicas[random.IntN(len(f.replicas))]
	}
	s.stop()
	time.Sleep(upTo(random, time.Second))
	f.start(s)
}

// A seed fixes the requests and the faults. The issuers' own draws and the order of goroutines stay random.
func TestSimulatedIssuersSignExactlyTheQuota(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*schedules; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { playSchedule(t, seed, 3) })
			if seed%3 == 0 {
				synctest.Test(t, func(t *testing.T) { playSchedule(t, seed, 6) })
			}
		})
	}
}

func playSchedule(t *testing.T, seed uint64, issuers int) {
	f, random := newSimFleet(t, seed, issuers, 3+2*int(seed%2)), rand.New(rand.NewPCG(seed, 0))
	fork := func() *rand.Rand { return rand.New(rand.NewPCG(seed, random.Uint64())) }
	for _, a := range f.all() {
		for _, b := range f.all() {
			f.join(a, b, false, random)
		}
	}
	time.Sleep(2 * time.Second)
	var accounts []*simAccount
	var story sync.WaitGroup
	for range 12 {
		for range 6 {
			a, own := &simAccount{id: account.ID(fmt.Sprint(len(accounts)))}, fork()
			accounts = append(accounts, a)
			story.Go(func() { f.use(a, own) })
		}
		// The faults strike while those claims and transfers are under way.
		for range random.IntN(3) {
			time.Sleep(upTo(random, 12*time.Millisecond))
			own := fork()
			story.Go(func() { f.disturb(own) })
		}
		if random.IntN(2) == 0 {
			time.Sleep(upTo(random, 12*time.Millisecond))
			f.restart(random)
		}
		time.Sleep(upTo(random, 5*time.Second))
	}
	story.Wait()
	time.Sleep(15 * time.Second)

	// With all mended, any one issuer must find the rest of each quota, and then prove that it has ended.
	for _, a := range accounts {
		a.quota = max(a.quota, a.largest)
		issuer, err := f.issuers[random.IntN(len(f.issuers))], error(nil)
		for tries := 0; !errors.Is(err, problem.QuotaExceeded) && tries < 10; tries++ {
			err = f.ask(a, issuer, a.quota)
		}
		if !errors.Is(err, problem.QuotaExceeded) || a.tokens != a.quota {
			t.Fatalf("account %s ends with %d tokens of %d: %v", a.id, a.tokens, a.quota, err)
		}
	}
}
