package device

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"larchmere.example/blindlot/internal/phone/draw"
)

// counting is a lot that picks seats 0, 1, 2 and so on, so a seat's number says which draw it was.
type counting struct{ draws uint32 }

func (*counting) Live() int                            { return 1 << 30 }
func (*counting) Roster() int                          { return 1 << 30 }
func (*counting) Scarce(draw.Pick) bool                { return false }
func (*counting) Pool() draw.PoolID                    { return 0 }
func (*counting) Follow(p draw.Pick) (draw.Pick, bool) { return p, true }

func (c *counting) Pick() draw.Pick {
	c.draws++
	return draw.Pick{Seat: c.draws - 1}
}

// A server is a client that many chats share. With a nil storage it keeps all ties in state, and has no shelf.
type server struct {
	storage Storage
	state   *State
	lot     counting
	now     time.Time
}

func newServer(s Storage) *server { return &server{storage: s, state: NewState(), now: at} }

func (s *server) change(c draw.Content, change func(*draw.State)) error {
	if s.storage == nil {
		change(&s.state.Draws)
		return nil
	}
	return UpdateFor(context.Background(), s.storage, &c, func(st *State) error {
		change(&st.Draws)
		return nil
	})
}

func (s *server) ask(c draw.Content) (q draw.Seating, err error) {
	err = s.change(c, func(d *draw.State) {
		if q = d.Claim(c, s.now); q.Kind == draw.None {
			q, _ = d.Begin(c, &s.lot, s.now, s.now)
		}
	})
	return q, err
}

// turn asks a request and ends it, each in a change of its own, as the client does.
func (s *server) turn(c draw.Content, how draw.Ending) (draw.Seating, error) {
	q, err := s.ask(c)
	if err != nil || q.Kind == draw.None {
		return q, err
	}
	return q, s.change(c, func(d *draw.State) { d.End(q, how, s.now) })
}

func request(sender, name, words any) draw.Content {
	c := draw.Chat([][]byte{fmt.Append(nil, words)}, nil)
	return c.Named(fmt.Sprint(name)).From(sha256.Sum256(fmt.Append(nil, sender)))
}

// open gives one sender so many named chats. Every tenth has been stopped, and so has a second tie.
func (s *server) open(t testing.TB, from, to int) {
	for n := from; n < to; n++ {
		how := draw.Answered
		if n%10 == 0 {
			how = draw.Abandoned
		}
		if q, err := s.turn(request("", n, n), how); err != nil || q.Kind != draw.Free {
			t.Fatalf("chat %d got %+v, %v", n, q, err)
		}
	}
}

// A meteredStorage counts the bytes that pass through it.
type meteredStorage struct {
	Storage
	loaded, saved, saves int
}

func (m *meteredStorage) Load(name string) ([]byte, error) {
	data, err := m.Storage.Load(name)
	m.loaded += len(data)
	return data, err
}

func (m *meteredStorage) Save(name string, data []byte) error {
	m.saved += len(data)
	m.saves++
	return m.Storage.Save(name, data)
}

// BenchmarkTurn shows the same of 200,000 chats.
func TestAClientKeepsEveryOpenChatsSeatAtABoundedCost(t *testing.T) {
	const chats = 10_000
	metered := &meteredStorage{Storage: new(Memory)}
	s := newServer(metered)
	s.open(t, 0, chats)
	for n := 0; n < chats; n += 97 {
		metered.saved = 0
		if q, err := s.turn(request("", n, "and then?"), draw.Answered); err != nil || q.Kind != draw.Later || q.Seat != uint32(n) {
			t.Fatalf("chat %d went on as %+v, %v", n, q, err)
		}
		if metered.saved > 64<<10 {
			t.Fatalf("a turn of chat %d stored %d bytes", n, metered.saved)
		}
	}
}

// Whatever requests come, a device with a shelf seats them as one does that keeps every tie at hand.
// No shared request moves here: a chat on the shelf stays where it is if another chat moves their request and has it answered.
func TestTheShelfChangesNoSeat(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		plain, shelving, fillers := newServer(nil), newServer(new(Memory)), 0
		if err := shelving.storage.Save(StateRecord, plain.state.Marshal()); err != nil {
			t.Fatal(err)
		}
		both := func(c draw.Content, how draw.Ending, moves bool) {
			var got [2]string
			for i, s := range []*server{plain, shelving} {
				q, err := s.ask(c)
				if q.Kind != draw.None {
					err = errors.Join(err, s.change(c, func(d *draw.State) {
						if moves && q.Kind != draw.Retry {
							q, _ = d.Move(q, &s.lot, 0, s.now)
						}
						d.End(q, how, s.now)
					}))
				}
				got[i] = fmt.Sprint(q.Seat, q.Kind, q.Continues, err)
			}
			if got[0] != got[1] {
				t.Fatalf("it got %s without a shelf, and %s with one", got[0], got[1])
			}
		}
		few := rapid.IntRange(0, 2)
		pushes := 0
		t.Repeat(map[string]func(*rapid.T){
			"ask": func(t *rapid.T) {
				c := request(few.Draw(t, "sender")/2, rapid.SampledFrom([]string{"", "a", "b", "c"}).Draw(t, "name"), few.Draw(t, "words")/2)
				both(c, draw.Ending(rapid.IntRange(0, int(draw.Settled)).Draw(t, "how")), few.Draw(t, "moves") == 0)
			},
			"push all onto the shelf": func(t *rapid.T) {
				if pushes++; pushes > 3 {
					t.Skip()
				}
				for range draw.KeptIdle {
					fillers++
					both(request("", fillers, -fillers), draw.Answered, false)
				}
			},
			"wait": func(t *rapid.T) {
				plain.now = plain.now.Add(rapid.SampledFrom([]time.Duration{time.Minute, 11 * time.Minute, 2 * time.Hour, 13 * time.Hour}).Draw(t, "for"))
				shelving.now = plain.now
				fillers++
				both(request("", fillers, -fillers), draw.Answered, false) // which verifies a view
			},
		})
	})
}

// onOnePage shows a device the same record for every page, so that a few chats fill the shelf.
type onOnePage struct{ Memory }

func samePage(name string) string {
	if strings.HasPrefix(name, pagePrefix) {
		return pagePrefix
	}
	return name
}

func (o *onOnePage) Load(name string) ([]byte, error)    { return o.Memory.Load(samePage(name)) }
func (o *onOnePage) Save(name string, data []byte) error { return o.Memory.Save(samePage(name), data) }

func TestAFullShelfRefusesNewChatsOfThoseWhoFilledItAndForgetsNone(t *testing.T) {
	s := newServer(new(onOnePage))
	fill := func(sender string) (opened int) {
		for ; ; opened++ {
			q, err := s.turn(request(sender, fmt.Sprint(sender, opened), opened), draw.Answered)
			if err != nil || q.Kind == draw.None && !q.Crowded || opened > 2*draw.PageSize {
				t.Fatalf("chat %d got %+v, %v", opened, q, err)
			}
			if q.Crowded {
				return opened
			}
		}
	}
	anns, bobs := fill("ann"), fill("bob")
	if most := draw.PageSize/2 + draw.KeptIdle; anns < draw.PageSize/2 || anns > most || bobs < draw.KeptIdle {
		t.Errorf("the first sender opened %d chats, and the second %d", anns, bobs)
	}
	if q, err := s.turn(request("ann", "", "Hi"), draw.Answered); err != nil || q.Kind != draw.Free {
		t.Errorf("an unnamed chat got %+v, %v", q, err)
	}
	for n := range anns {
		if q, err := s.turn(request("ann", fmt.Sprint("ann", n), "and then?"), draw.Answered); err != nil || q.Kind != draw.Later || q.Seat != uint32(n) {
			t.Fatalf("chat %d went on as %+v, %v", n, q, err)
		}
	}
	s.now = s.now.Add(2 * draw.TieIdle)
	s.change(request("", "", ""), func(d *draw.State) { d.Verified(&s.lot, s.now, s.now) })
	if q, err := s.turn(request("ann", "after the others have ended", "Hi"), draw.Answered); err != nil || q.Kind != draw.Free {
		t.Errorf("got %+v, %v", q, err)
	}
}

func TestAShelfThatIsFullOfUnansweredQuestionsRefusesNewOnesAndForgetsNone(t *testing.T) {
	s := newServer(new(onOnePage))
	ask := func(n int) draw.Seating {
		q, err := s.turn(draw.Single("/v1/ask", fmt.Append(nil, n)).From(sha256.Sum256(nil)), draw.Abandoned)
		if err != nil || n > 2*draw.PageSize {
			t.Fatalf("question %d got %+v, %v", n, q, err)
		}
		return q
	}
	asked := 0
	for !ask(asked).Crowded {
		asked++
	}
	for n := range max(asked, draw.PageSize/2) {
		if q := ask(n); q.Kind != draw.Retry || q.Seat != uint32(n) {
			t.Fatalf("the retry of question %d got %+v", n, q)
		}
	}
}

func TestACrashAtAnySaveLosesNoChatsSeat(t *testing.T) {
	const chats = 3 * draw.KeptIdle
	memory := new(Memory)
	s := newServer(memory)
	s.open(t, 0, chats)
	for n := range 4 * chats {
		s.storage = &dying{memory, n % 4}
		s.turn(request("", n*7%chats, fmt.Sprint("turn ", n)), draw.Ending(n%3))
	}
	s.storage = memory
	for n := range chats {
		if q, err := s.turn(request("", n, "and then?"), draw.Answered); err != nil || q.Kind != draw.Later || q.Seat != uint32(n) {
			t.Fatalf("chat %d went on as %+v, %v", n, q, err)
		}
	}
}

func TestChatsOnTheShelfOutliveARestartAndADamagedPageCostsTheBudget(t *testing.T) {
	folder := t.TempDir()
	s := newServer(nil)
	reopen := func() {
		var err error
		if s.storage, err = OpenDir(folder); err != nil {
			t.Fatal(err)
		}
	}
	reopen()
	s.open(t, 0, 2*draw.KeptIdle)
	reopen()
	if q, err := s.turn(request("", 1, "and then?"), draw.Answered); err != nil || q.Kind != draw.Later || q.Seat != 1 {
		t.Fatalf("got %+v, %v", q, err)
	}
	pages, _ := filepath.Glob(filepath.Join(folder, pagePrefix+"*"))
	for _, page := range pages {
		os.WriteFile(page, []byte("damaged"), 0o600)
	}
	_, err := s.turn(request("", 2, "and then?"), draw.Answered)
	if st, readErr := Read(t.Context(), s.storage); err != nil || readErr != nil || st.Draws.Budget >= draw.Unit {
		t.Errorf("got %+v, %v, %v", st, err, readErr)
	}
}

// BenchmarkTurn measures a later turn's two changes of the state, in a folder that has just been opened again.
// The chats take turns, so all but the fewest come from the shelf, and push another onto it.
func BenchmarkTurn(b *testing.B) {
	for _, chats := range []int{1, 50, 1000, 20_000, 200_000} {
		b.Run(fmt.Sprint(chats, " chats"), func(b *testing.B) {
			memory, folder := new(Memory), b.TempDir()
			s := newServer(memory)
			s.open(b, 0, chats)
			dir, err := OpenDir(folder)
			for name, data := range memory.records {
				err = errors.Join(err, dir.Save(name, data))
			}
			clear(memory.records) // so that collecting garbage costs what it would after a restart
			dir, openErr := OpenDir(folder)
			if err := errors.Join(err, openErr); err != nil {
				b.Fatal(err)
			}
			metered, turns, began := &meteredStorage{Storage: dir}, 0, cpuTime()
			for s.storage = metered; b.Loop(); turns++ {
				n := turns * 7919 % chats
				if q, err := s.turn(request("", n, fmt.Sprint("turn ", turns)), draw.Answered); err != nil || q.Seat != uint32(n) {
					b.Fatalf("chat %d went on as %+v, %v", n, q, err)
				}
			}
			b.ReportMetric(float64(cpuTime()-began)/float64(turns), "cpu-ns/op")
			b.ReportMetric(float64(metered.saved)/float64(turns), "saved-B/op")
			b.ReportMetric(float64(metered.loaded)/float64(turns), "loaded-B/op")
			b.ReportMetric(float64(metered.saves)/float64(turns), "saves/op")
		})
	}
}

func cpuTime() time.Duration {
	var usage unix.Rusage
	unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
