package balance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

func every(int) bool { return true }

func only(server int) func(int) bool { return func(i int) bool { return i == server } }

func newSeat(servers int) *Balancer {
	b := New(servers, 64*servers)
	for i := range servers {
		b.Describe(i, Limits{Memory: 100_000, Context: 50_000, Chunk: 1000})
	}
	return b
}

// play ends a whole turn, and returns its server.
func play(b *Balancer, chat Chat, tokens int, usable func(int) bool) int {
	t := b.Enter(chat, tokens, usable)
	t.Leave(Usage{})
	return t.Server()
}

func TestALaterTurnStaysForAsLongAsItsCacheIsWorthTheWait(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(b *Balancer)
		tokens    int
		want      int
	}{
		"more answers are open at home":       {func(b *Balancer) { b.Enter(0, 40_000, only(0)).Read() }, 5100, 0},
		"a short turn beside a long prompt":   {func(b *Balancer) { b.Enter(0, 40_000, only(0)) }, 5100, 0},
		"a long turn behind a long prompt":    {func(b *Balancer) { b.Enter(0, 40_000, only(0)) }, 7000, 1},
		"a long turn behind a shorter prompt": {func(b *Balancer) { b.Enter(0, 6000, only(0)) }, 7000, 0},
		"no memory at home":                   {func(b *Balancer) { b.Enter(0, 10, only(0)).Read(); b.NoteMemory(0, 0.97) }, 5100, 1},
		"the cache has been written over": {func(b *Balancer) {
			b.Enter(0, 10, only(0)).Leave(Usage{Prompt: 10, Output: 100_001})
			b.Enter(0, 10, only(0)).Read()
		}, 5100, 1},
		"the cache has not quite been written over": {func(b *Balancer) {
			b.Enter(0, 10, only(0)).Leave(Usage{Prompt: 10, Output: 99_000})
			b.Enter(0, 10, only(0)).Read()
		}, 5100, 0},
		"home caches nothing": {func(b *Balancer) {
			b.Describe(0, Limits{Memory: 100_000, Forgets: true})
			b.Enter(0, 10, only(0)).Read()
		}, 5100, 1},
	} {
		b := newSeat(2)
		play(b, 1, 5000, only(0))
		c.meanwhile(b)
		if got := play(b, 1, c.tokens, every); got != c.want {
			t.Errorf("%s: the turn went to server %d", name, got)
		}
	}
}

func TestAChatLeavesItsServerOnlyForAFreeSlotAndFromAQueue(t *testing.T) {
	b, got := New(2, 32), ""
	for range 20 {
		turn := b.Enter(1, 100, every)
		turn.Read()
		got += fmt.Sprint(turn.Server())
	}
	if got != strings.Repeat("1", 17)+"000" {
		t.Error(got)
	}
}

func TestANewChatAvoidsABacklogAndAFullMemory(t *testing.T) {
	b := newSeat(3)
	b.Enter(0, 20_000, only(0))
	b.Enter(0, 10, only(1)).Read()
	b.NoteMemory(1, 0.8)
	for range 20 {
		b.Enter(0, 10, only(2)).Read()
	}
	if got := play(b, 1, 3000, every); got != 2 {
		t.Errorf("it went to server %d", got)
	}
	if b.Enter(1, 10, only(3)) != nil {
		t.Error("a turn went to a server that is not usable")
	}
}

// Two seats differ only in which other chats they have cached. A phone that could tell them apart would learn something of those.
func TestAChatsServersDoNotDependOnWhatOthersHaveCached(t *testing.T) {
	var routes [2][]int
	for world := range routes {
		b, random := newSeat(4), rand.New(rand.NewPCG(1, 2))
		for turn := range 500 {
			play(b, Chat(world*(100+turn)), 1+random.IntN(9000), every) // The first world's are of no chat.
			routes[world] = append(routes[world], play(b, Chat(1+random.IntN(20)), 1+random.IntN(9000), every))
		}
	}
	if !slices.Equal(routes[0], routes[1]) {
		t.Errorf("the routes differ: %v", routes)
	}
}

func TestLongPromptsAreReadOneAtATimeAndNoneStarves(t *testing.T) {
	b, now := newSeat(1), time.Unix(0, 0)
	var started []int
	queue := func(tokens int) *Turn {
		turn := b.Enter(0, tokens, every)
		turn.Queue(now, func() { started = append(started, tokens) })
		return turn
	}
	want := func(tokens ...int) {
		t.Helper()
		if !slices.Equal(started, tokens) {
			t.Fatalf("prompts of %v tokens have started, want %v", started, tokens)
		}
		started = nil
	}
	first, longest, cancelled, shorter := queue(9000), queue(40_000), queue(1500), queue(2000)
	queue(1000)
	want(9000, 1000)
	cancelled.Leave(Usage{})
	first.Read()
	want(2000)

	// Once the longest has waited for as long as it would take, no newer prompt passes it.
	now = now.Add(2 * time.Second)
	newer, newest := queue(1100), queue(1200)
	shorter.Leave(Usage{})
	want(40_000)

	// If it hangs, the next is hurried and takes its place.
	newer.Hurry()
	newer.Hurry()
	want(1100)
	longest.Leave(Usage{})
	want()
	newer.Read()
	want(1200)
	newest.Read()
	newest.Queue(now, func() { started = append(started, 0) }) // as for a second try
	want(0)
}

func TestNewChatsAreTurnedAwayBeforeOpenOnes(t *testing.T) {
	b := newSeat(2)
	play(b, 1, 100, every)
	open := openMany(b, 0, 17)
	openMany(b, 1, 17)
	for share, want := range map[float64][2]bool{0.8: {false, false}, 0.88: {true, false}, 0.95: {true, true}} {
		b.NoteMemory(0, share)
		b.NoteMemory(1, share)
		if got := [2]bool{b.Crowded(every), b.TurnsAway(2, every)}; got != want || b.TurnsAway(1, every) {
			t.Errorf("at %v of the memory, crowded and turning a new chat away: %v", share, got)
		}
	}
	b.NoteMemory(0, 1)
	for _, turn := range open {
		turn.Leave(Usage{}) // No poll follows on an idle server.
	}
	openMany(b, 0, 17)
	if b.Enter(0, 1<<30, only(0)); b.Crowded(only(0)) {
		t.Error("a server is crowded by one prompt that it will refuse")
	}
	unknown := New(1, 1)
	if unknown.Enter(0, 1<<30, every); unknown.Crowded(every) || unknown.TurnsAway(2, every) {
		t.Error("a server whose memory is unknown is crowded")
	}
}

func TestEndedTurnsLeaveNothingBehind(t *testing.T) {
	b, random := newSeat(3), rand.New(rand.NewPCG(1, 2))
	var open []*Turn
	queued, started := map[*Turn]bool{}, map[*Turn]int{}
	for step := 0; step < 20_000 || len(open) > 0; step++ {
		if step < 20_000 && (len(open) == 0 || random.IntN(4) == 0) {
			open = append(open, b.Enter(Chat(random.IntN(30)), 1+random.IntN(5000), every))
		}
		i := random.IntN(len(open))
		switch turn := open[i]; random.IntN(8) {
		case 0, 1, 2:
			if !queued[turn] {
				queued[turn] = true
				turn.Queue(time.Unix(int64(step), 0), func() { started[turn]++ })
			}
		case 3:
			turn.Hurry()
		case 4:
			turn.Read()
			b.NoteMemory(turn.Server(), random.Float64())
		default:
			turn.Leave(Usage{Prompt: random.IntN(5000), Output: random.IntN(900)})
			if open = slices.Delete(open, i, i+1); started[turn] > 1 {
				t.Fatal("a prompt started twice")
			}
		}
		for _, s := range b.servers {
			if len(s.held) > 0 && s.reading == nil {
				t.Fatal("prompts are held behind none")
			}
		}
	}
	for _, s := range b.servers {
		if s.open != 0 || s.short != 0 || s.long != 0 || s.used != 0 || s.gauge != 0 || s.unread != 0 || s.reading != nil || len(s.held) > 0 {
			t.Errorf("an idle server has %+v", s)
		}
	}
}

func TestAFloodOfChatsPutsOutOnlyTheOldestHomes(t *testing.T) {
	b := New(2, 32)
	const flood = 3 * maxHomes
	for chat := range Chat(flood) {
		play(b, 1+chat, 1, only(1))
	}
	if recent, oldest := play(b, flood-maxHomes+2, 1, every), play(b, 1, 1, every); recent != 1 || oldest != 0 || len(b.homes)+len(b.formerHomes) > 2*maxHomes {
		t.Errorf("a recent chat went to server %d and the oldest to %d, with %d known", recent, oldest, len(b.homes)+len(b.formerHomes))
	}
}

// openMany leaves so many short turns open on a server.
func openMany(b *Balancer, server, count int) (open []*Turn) {
	for range count {
		turn := b.Enter(0, 1, only(server))
		turn.Read()
		open = append(open, turn)
	}
	return open
}

func TestNoUserClosesASeatToOthers(t *testing.T) {
	for name, play := range map[string]func(b *Balancer){
		// The node polls no idle server, so only a turn could correct that word, and none would be let in.
		"the gauge comes just after the last turn has left": func(b *Balancer) {
			b.Enter(0, 50_000, every).Leave(Usage{})
			b.NoteMemory(0, 0.95)
			openMany(b, 0, 20)
		},
		"long prompts are held, or are mostly padding": func(b *Balancer) {
			openMany(b, 0, 20)
			b.Enter(0, 50_000, every)
			b.Enter(0, 50_000, every)
			b.NoteMemory(0, 0.01)
		},
		"a prompt is nearly read, and takes half of the memory": func(b *Balancer) {
			openMany(b, 0, 20)
			b.Enter(0, 50_000, every)
			b.NoteMemory(0, 0.49)
		},
		"two long chats fill the memory": func(b *Balancer) {
			b.Enter(0, 48_000, every).Read()
			b.Enter(0, 48_000, every).Read()
			b.NoteMemory(0, 0.96)
		},
	} {
		b := newSeat(1)
		if play(b); b.Crowded(every) || b.TurnsAway(2, every) {
			t.Errorf("%s: crowded: %t, and turning a new chat away: %t", name, b.Crowded(every), b.TurnsAway(2, every))
		}
	}
}
