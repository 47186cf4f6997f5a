package simulation

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

var (
	seeds = flag.Int("seeds", 600, "how many stories to play")
	first = flag.Int("first", 0, "the first story's seed")
)

const stepsEach = 14

func TestNoPhoneIsStrandedWhileASoundSeatCouldAnswer(t *testing.T) {
	tokens()
	players := runtime.GOMAXPROCS(0)
	for player := range players {
		t.Run(fmt.Sprint("player ", player), func(t *testing.T) {
			t.Parallel()
			for seed := *first + player; seed < *first+*seeds; seed += players {
				if !keepsTheRules(t, seed) {
					defer t.Fail()
				}
			}
		})
	}
}

// Each of these stories is one in some 10,000. See journal/bugs/rare-strandings.md.
func TestStoriesWithMovedSeatsAndLateProbes(t *testing.T) {
	tokens()
	rare := []int{3012280, 3019204, 3024815, 3042563, 3058235, 3094160, 3099986, 5009140, 5013913, 5074548, 6047876, 7010427}
	for _, seed := range slices.Repeat(rare, 5) {
		if !keepsTheRules(t, seed) {
			defer t.Fail()
		}
	}
}

func TestKnownIssueAChatSpendsItsOnlyRedrawOnADeadSeatThatIsStillListed(t *testing.T) {
	strands(t, 9006862)
}

// Two regions of three fail behind relays that still answer.
func TestAChatKeepsItsOnlyRedrawForAPoolThatCanAnswer(t *testing.T) {
	tokens()
	for range 40 {
		if !keepsTheRules(t, 1280) {
			t.FailNow()
		}
	}
}

// strands plays a story without the rules' excuses, until its draws fall so that a chat is stranded.
func strands(t *testing.T, seed uint64) {
	tokens()
	const stranded = "an open chat is stranded after ten minutes"
	var broken string
	for try := 0; try < 400 && broken != stranded; try++ {
		synctest.Test(t, func(*testing.T) {
			s := newStory(seed)
			s.noExcuses = true
			s.play()
			broken = s.broken
		})
	}
	known.Issue(t, broken == stranded, "the rule broken is %q", broken)
}

func keepsTheRules(t *testing.T, seed int) bool {
	var s *story
	synctest.Test(t, func(*testing.T) {
		s = newStory(uint64(seed))
		s.play()
	})
	if s.broken != "" {
		// Printed at once, since a long run that times out loses its log.
		fmt.Printf("seed %d: %s\n%s\n", seed, s.broken, strings.Join(s.lines, "\n"))
	}
	return s.broken == ""
}

func homeOf(region string) pool.Tag { return pool.TagOf(region, regionNames[0]) }

// tokens has one for each region. The gateways take it again and again, which spares most stories the cost of RSA.
var tokens = sync.OnceValue(func() (each []device.Token) {
	for _, region := range regionNames {
		each = append(each, device.Token{Epoch: 1, Bytes: world.MintFor(homeOf(region)).Marshal()})
	}
	return each
})

// A story is one device's life in one fleet, whose lock guards it too.
type story struct {
	*fleet
	dice    *rand.Rand
	allowed []string // regions, best first
	config  *blindlot.Config
	storage blindlot.Storage
	client  *blindlot.Client

	chats        []*chat
	opened       int // chats, ever
	failures     int // of calls that the user did not stop
	draws        []client.Draw
	stopAtSeal   context.CancelFunc
	lines        []string
	broken       string // the first rule that was
	lacksTokens  bool   // as the present call began
	drained      bool   // every chat that goes on finds no tokens
	undisturbed  bool   // the present call has had a signal and a sign-in
	swapped      bool   // any models
	movedSeat    bool   // which changes the shifts
	everHadFault bool
	noExcuses    bool // one redraw must be enough, whatever pools a call enters and whatever seats it draws
}

// A chat is a named one that has had a seat.
type chat struct {
	name, model string
	seat        uint32
	moves       int
	began, used time.Time
}

func newStory(seed uint64) *story {
	dice := rand.New(rand.NewPCG(seed, 0))
	s := &story{fleet: newFleet(dice), dice: dice, storage: blindlot.MemoryStorage(), stopAtSeal: func() {}}
	root := must(json.Marshal(s.Root))
	config := fmt.Appendf(root[:len(root)-1], `,"account_token":%q}`, world.Account)
	if s.allowed = slices.Clone(s.regions); dice.IntN(2) == 0 {
		dice.Shuffle(len(s.allowed), func(i, j int) { s.allowed[i], s.allowed[j] = s.allowed[j], s.allowed[i] })
		s.allowed = s.allowed[:max(1, len(s.allowed)-pick(dice, 0, 0, 0, 1))]
		config = world.Allow(config, s.allowed...)
	}
	s.config = must(blindlot.ParseConfig(config))
	for _, p := range s.table.Pools {
		s.note("pool %s serves %s, shifts %v", p.Name, p.Models, p.Shifts != nil)
	}
	s.note("the app allows %s, and a trip takes %v", s.allowed, s.trip)
	return s
}

func (s *story) note(format string, args ...any) {
	s.lines = append(s.lines, s.now().UTC().Format("15:04:05.000 ")+fmt.Sprintf(format, args...))
}

// await lets the servers work while the story waits for something.
func (s *story) await(wait func()) {
	s.mu.Unlock()
	defer s.mu.Lock()
	wait()
	synctest.Wait()
}

// pause is time in which the app is awake. It outlasts what a call leaves in the background, and a view that may be drawn from.
func (s *story) pause() { s.await(func() { time.Sleep(6 * time.Second) }) }

func (s *story) play() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.restart()
	if s.dice.IntN(4) == 0 {
		s.spendRedraws()
	}
	if s.dice.IntN(4) > 0 {
		s.openChat()
	}
	for step := 0; step < stepsEach && s.broken == ""; step++ {
		pick(s.dice,
			s.openChat, s.openChat, s.openChat, s.goOn, s.goOn, s.goOn, s.prepareAndWait, s.restart, s.sleep, s.sleep,
			s.failRegion, s.failRegion, s.failRegion, s.mendRegion, s.mendRegion, s.mendRegion, s.loseSeat,
			pick(s.dice, s.moveSeat, s.moveSeat, s.swapModels, s.coldStart, s.spendRedraws, s.pressAndStop),
		)()
	}
	if s.broken == "" && s.dice.IntN(8) == 0 {
		s.failIssuers()
	}
	s.checkBounds()
	s.await(func() {
		s.client.Close()
		time.Sleep(time.Minute)
	})
}

func (s *story) restart() {
	if s.client != nil {
		s.note("the app restarts")
		s.await(func() { s.client.Close() })
	}
	locked := func(do func()) {
		s.mu.Lock()
		defer s.mu.Unlock()
		do()
	}
	opts := blindlot.Options{Storage: slowStorage{s.storage}, Transport: s.fleet}
	opts.Now = func() (now time.Time) {
		locked(func() { now = s.now() })
		return now
	}
	opts.AccountToken = func(ctx context.Context) (string, error) {
		var down time.Duration
		var hangs bool
		if locked(func() { down, hangs = time.Until(s.noSignIn), s.signInHangs }); down > 0 && !hangs {
			return "", errors.New("the sign-in service is down")
		}
		return world.Account, sleep.For(ctx, down)
	}
	watcher := &client.Watcher{
		Draw: func(_ context.Context, d client.Draw) {
			locked(func() {
				s.draws = append(s.draws, d)
				s.note("  draw %+v", d)
			})
		},
		Seal: func(context.Context, client.Seal) { locked(func() { s.stopAtSeal() }) },
	}
	construct := client.NewWatched.(func(*blindlot.Config, blindlot.Options, *client.Watcher) (*blindlot.Client, error))
	s.client = must(construct(s.config, opts, watcher))
}

// A slowStorage lets replies and probes come between a call's decision and its record of that.
type slowStorage struct{ blindlot.Storage }

func (s slowStorage) Lock() error {
	time.Sleep(rand.N(2 * time.Millisecond))
	return s.Storage.Lock()
}

func (s *story) change(change func(*device.State)) {
	s.await(func() {
		device.Update(context.Background(), s.storage, func(st *device.State) error {
			change(st)
			return nil
		})
	})
}

func (s *story) spendRedraws() {
	s.note("the device has no redraws")
	s.change(func(st *device.State) { st.Draws.Restored() })
}

func (s *story) sleep() {
	s.pause()
	s.slept += pick(s.dice, 0, 40*time.Second, 3*time.Minute, 12*time.Minute, 35*time.Minute, 2*time.Hour, 11*time.Hour)
}

// model returns one that an allowed region serves.
func (s *story) model() string {
	return pick(s.dice, slices.DeleteFunc(slices.Clone(s.table.Pools), func(p pool.Pool) bool { return !slices.Contains(s.allowed, p.Region) })...).Models[0]
}

// prepareAndWait leaves a draw pinned for a chat that opens hours later.
func (s *story) prepareAndWait() {
	ctx := blindlot.WithModel(context.Background(), s.model())
	s.note("the app prepares, and refreshes")
	s.stock(true)
	s.await(func() {
		s.client.PrepareContext(ctx)
		time.Sleep(time.Second)
		s.client.Refresh(ctx)
		time.Sleep(20 * time.Second)
	})
	s.slept += time.Duration(s.dice.IntN(24*60)) * time.Minute
	s.openChat()
}

func (s *story) failRegion() {
	s.pause()
	region, c, closed := pick(s.dice, append(s.allowed[:1:1], s.regions...)...), pick(s.dice, faults...), s.dice.IntN(3) == 0
	if c == noGateways {
		c = pick(s.dice, noGateways, onlyViews)
	}
	s.note("%s is %s, closed %v", region, c, closed)
	if s.conditions[region], s.everHadFault = c, true; closed {
		s.setSeats(manifest.Out, s.seatsIn(region)...)
	}
}

// failIssuers has most regions' fail together, as when they lose the identity provider, and a chat go on with no tokens.
func (s *story) failIssuers() {
	s.pause()
	for _, region := range s.regions {
		s.conditions[region] = pick(s.dice, well, issuersRefusing, issuersSilent)
		s.note("%s is %s", region, s.conditions[region])
	}
	s.everHadFault, s.drained = true, true
	s.goOn()
}

// coldStart has a region's nodes down, and as many of them evicted as the floor allows.
func (s *story) coldStart() {
	s.pause()
	seat := s.someSeat()
	p := s.poolOf(seat)
	s.note("%s starts cold", p.Region)
	s.conditions[p.Region], s.everHadFault = deadNodes, true
	for _, seat := range append([]attest.Seat{attest.Seat(seat)}, p.Roster.Seats()...) {
		if s.spare(p, s.now()) > 0 {
			s.setSeats(manifest.Out, seat)
		}
	}
}

func (s *story) mendRegion() {
	s.pause()
	region := pick(s.dice, s.regions...)
	s.note("%s is well", region)
	s.conditions[region] = well
	s.setSeats(manifest.Live, s.seatsIn(region)...)
	for _, seat := range s.seatsIn(region) {
		delete(s.dead, uint32(seat))
	}
}

// someSeat returns the newest chat's, if there is one.
func (s *story) someSeat() uint32 {
	seat := s.dice.Uint32N(uint32(poolSeats * len(s.table.Pools)))
	if len(s.chats) > 0 {
		seat = s.chats[len(s.chats)-1].seat
	}
	return seat
}

func (s *story) loseSeat() {
	s.pause()
	seat, evicted := s.someSeat(), s.dice.IntN(2) == 0
	s.note("seat %d dies, evicted %v", seat, evicted)
	if s.dead[seat], s.everHadFault = true, true; evicted {
		s.setSeats(manifest.Out, attest.Seat(seat))
	}
}

func (s *story) moveSeat() {
	s.pause()
	seat, to := attest.Seat(s.someSeat()), s.dice.IntN(len(s.table.Pools))
	from := s.table.Pools.Of(seat)
	if from == to || s.table.Pools[from].Roster.Len() < poolSeats {
		return
	}
	s.note("seat %d moves to pool %s", seat, s.table.Pools[to].Name)
	s.everHadFault, s.movedSeat = true, true
	s.approve(func(pools pool.List) {
		pools[from].Roster = pools[from].Roster.Without(manifest.NewRoster(seat))
		pools[to].Roster = manifest.NewRoster(append(pools[to].Roster.Seats(), seat)...)
	})
}

// swapModels has two pools exchange theirs. Ties belong to a first choice, so if that changes a model's chats are new ones to the phone.
func (s *story) swapModels() {
	s.pause()
	a, b := s.dice.IntN(len(s.table.Pools)), s.dice.IntN(len(s.table.Pools))
	s.note("pools %s and %s swap models", s.table.Pools[a].Name, s.table.Pools[b].Name)
	was := map[string]string{"chat": s.firstChoice("chat"), "vision": s.firstChoice("vision")}
	s.approve(func(pools pool.List) { pools[a].Models, pools[b].Models = pools[b].Models, pools[a].Models })
	s.chats = slices.DeleteFunc(s.chats, func(c *chat) bool { return s.firstChoice(c.model) != was[c.model] })
	s.everHadFault, s.swapped = true, true
}
