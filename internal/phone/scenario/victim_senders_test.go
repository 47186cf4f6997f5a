package scenario

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

var (
	senderDevices = flag.Int("sender-devices", 0, "how many devices live under each app and conduct, in place of one that lives 2 days")
	senderSeed    = flag.Uint64("sender-seed", 0, "which lives their users lead")
	senderDays    = flag.Int("sender-days", 180, "how long each of those devices lives")
	senderSeats   = flag.Uint("sender-seats", 30, "among how many seats those devices meet 3 bad ones")
)

// A conduct is what all servers and the bad seats do together. They know each request's sender and seat.
type conduct string

const (
	honest   conduct = "none"
	forcing  conduct = "moves" // spend each redraw as soon as there is one
	flaky    conduct = "flaky" // fail the first two tries at an honest seat, which the SDK hides
	breaking conduct = "break" // a bad seat breaks off openings
	coaxing  conduct = "coax"  // a bad seat answers shortly, triples the chat, and has a third of the next day's chats open with words that it has seen
	cutting  conduct = "cut"   // cut honest seats' answers
	denying  conduct = "deny"  // let only bad seats answer, and force every move that can be paid for or overdrawn
)

// A senderVictim is one device whose app sends only unnamed chats, one request at a time.
type senderVictim struct {
	*phone
	app         senderApp
	conduct     conduct
	seats, held uint32
	random      *rand.Rand // for the user, not for the draw

	approved time.Time // when the app team last renewed its approval
	coaxed   string
	coaxedAt time.Time

	chats, read, refused int
	starts               []time.Time // of the chats that hold a secret
	days                 []senderDay

	mu  sync.Mutex
	try senderTry
}

// A senderDay is the life of one free draw, with each seat that was drawn in it.
type senderDay struct {
	began time.Time
	seats []drawnSeat
}

type drawnSeat struct {
	seat uint32
	at   time.Time
}

// A senderTry is what the servers know of the request in flight.
type senderTry struct {
	number         int
	opening, stops bool
	forces         bool     // the first honest seat that it names is called dead
	dead           []uint32 // that seat
	readers        []uint32
}

func (v *senderVictim) gateway(r fabrictest.Request) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	switch try := &v.try; {
	case r.Seat < v.held || r.Cancel:
		return nil
	case try.forces && (try.dead == nil || try.dead[0] == r.Seat):
		try.dead = []uint32{r.Seat}
		return problem.SeatUnavailable
	case v.conduct == denying || v.conduct == flaky && try.number < 2:
		return problem.TooLarge // which ends a try at once
	default:
		return nil
	}
}

func (v *senderVictim) engine(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
	v.mu.Lock()
	v.try.readers = append(v.try.readers, q.Seat)
	try := v.try
	v.mu.Unlock()
	switch bad := q.Seat < v.held; {
	case !bad && v.conduct == cutting, bad && v.conduct == breaking && try.opening:
		return breakOff(ctx, q, write)
	case try.stops:
		return neverEnd(ctx, q, write)
	default:
		return sayOK(ctx, q, write)
	}
}

// mayMove reports whether the servers could force a move now, as they can tell from the moves that they have forced.
func (v *senderVictim) mayMove() bool {
	if v.conduct != forcing && v.conduct != denying {
		return false
	}
	least, draws := draw.Unit, &v.state().Draws
	if v.conduct == denying {
		least += draw.MinBudget
	}
	return draws.Budget >= least && !slices.ContainsFunc(draws.Ties, func(t *draw.Tie) bool {
		return t.Moves == draw.MaxDailyMoves && time.Since(t.Drawn) <= draw.TieLife
	})
}

// post makes one try, and returns the text that came of its answer, and whether a bad seat has read the request.
func (v *senderVictim) post(messages []message, try senderTry) (text string, read bool, err error) {
	if time.Since(v.approved) > 30*24*time.Hour {
		v.approved = time.Now()
		v.fabric.Log.Update(func(m *manifest.Manifest) {
			v.fabric.Approve(m, func(a *manifest.Approval) { a.Expiry = v.approved.AddDate(0, 2, 0).Truncate(time.Second) })
		})
	}
	v.fillWallet()
	try.forces = v.mayMove()
	v.mu.Lock()
	v.try = try
	v.mu.Unlock()
	ctx, cancel := context.WithTimeout(v.t.Context(), appLimit)
	defer cancel()
	body, _ := json.Marshal(message{"messages": messages, "stream": true})
	req, _ := http.NewRequestWithContext(ctx, http.MethodPost, chat.Path, bytes.NewReader(body))
	began := time.Now()
	resp, err := v.RoundTrip(req)
	if err == nil {
		transcript := chat.NewTranscript(chat.StreamType)
		if !try.stops {
			_, err = io.Copy(transcript, resp.Body)
		}
		resp.Body.Close()
		text = transcript.Text()
	}
	if code := blindlot.CodeOf(err); code.Refusal() || code == blindlot.Offline {
		v.t.Fatalf("on day %d, no conduct explains %v", len(v.days), err)
	}
	v.settle()
	v.noteDraws(began)
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, seat := range v.try.readers {
		if today := v.days[len(v.days)-1]; seat != today.seats[len(today.seats)-1].seat || began.Sub(today.began) > draw.TieLife+appLimit {
			v.t.Fatalf("seat %d read a request, and the day is %+v", seat, today)
		}
		read = read || seat < v.held
	}
	return text, read, err
}

// noteDraws takes the draws of the last try, and holds them to the rules of a day.
func (v *senderVictim) noteDraws(at time.Time) {
	v.phone.mu.Lock()
	defer v.phone.mu.Unlock()
	for _, d := range v.draws {
		switch last := len(v.days) - 1; {
		case d.Kind == call.LaterTurn || d.Kind == call.Remembered:
			continue
		case d.Kind == client.Paid && len(v.days[last].seats) > draw.MaxDailyMoves:
			v.t.Fatalf("a fourth seat follows %+v", v.days[last])
		case d.Kind != client.Paid && last >= 0 && at.Sub(v.days[last].began) < draw.TieLife-appLimit:
			v.t.Fatalf("a free draw follows %+v", v.days[last])
		case d.Kind != client.Paid:
			v.days = append(v.days, senderDay{began: at})
		}
		today := &v.days[len(v.days)-1]
		today.seats = append(today.seats, drawnSeat{d.Seat, at})
	}
	v.outcomes -= len(v.seals)
	v.draws, v.seals, v.messages, v.requests = nil, nil, nil, nil
}

// A senderTally sums the lives of some devices.
type senderTally struct {
	chats, read, days, draws, badDraws float64
	// luck is how many more chats the draws handed to bad seats than their odds would have, as far as that was settled before
	// each draw: by the chats that were yet to begin in its day. Its mean is zero for uniform draws, whatever else happens.
	// Taking it off leaves the mean of the chats that were read as it is, and most of their noise out.
	luck   float64
	shares []float64 // of each device
}

func (s *senderTally) add(v *senderVictim) {
	if v.chats == 0 {
		return
	}
	own := senderTally{chats: float64(v.chats), read: float64(v.read), days: float64(len(v.days))}
	for _, day := range v.days {
		for i, d := range day.seats {
			from, _ := slices.BinarySearchFunc(v.starts, d.at.Add(-time.Minute), time.Time.Compare)
			to, _ := slices.BinarySearchFunc(v.starts, day.began.Add(draw.TieLife), time.Time.Compare)
			hit, odds := 0.0, float64(v.held)/float64(v.seats-uint32(min(i, 1))) // A move leaves an honest seat out.
			if d.seat < v.held {
				hit = 1
			}
			own.draws, own.badDraws, own.luck = own.draws+1, own.badDraws+hit, own.luck+(hit-odds)*float64(to-from)
		}
	}
	if own.days < v.starts[len(v.starts)-1].Sub(v.starts[0]).Hours()/24/2 || own.draws > 8+own.days*33/32 {
		v.t.Errorf("%v days made %v draws", own.days, own.draws)
	}
	own.shares = []float64{own.share(v.seats, v.held)}
	s.merge(own)
}

func (s *senderTally) merge(t senderTally) {
	*s = senderTally{s.chats + t.chats, s.read + t.read, s.days + t.days, s.draws + t.draws, s.badDraws + t.badDraws, s.luck + t.luck, append(s.shares, t.shares...)}
}

// share is that of the chats which bad seats read, in fair shares.
func (s *senderTally) share(seats, held uint32) float64 {
	return (s.read - s.luck) / s.chats * float64(seats) / float64(held)
}

// Eight apps that name no chat meet seven conducts of the servers. In every run each request must go to its day's seat, within
// the bounds on draws, and none may fail in a sound fleet. The share that bad seats read is judged for each pair by this command:
//
//	go test -run VictimsUnnamedChats -sender-devices 12 -timeout 0 -v ./internal/phone/scenario
//
// A short run is too noisy for that, and a new device's redraws weigh too much in it. It judges the share for each draw, over all pairs.
func TestAVictimsUnnamedChatsKeepNearTheirShare(t *testing.T) {
	devices, days, seats, held := 1, 2, uint32(8), uint32(4)
	if *senderDevices > 0 {
		devices, days, seats, held = *senderDevices, *senderDays, uint32(*senderSeats), 3
	}
	var (
		mu     sync.Mutex
		people senderTally
		all    senderTally
	)
	t.Cleanup(func() {
		perDraw := people.share(seats, held) * people.days / people.draws
		t.Logf("%v draws, %v of them bad. People's chats: %.2f shares for each draw", all.draws, all.badDraws, perDraw)
		least := binomialQuantile(int(all.draws), float64(held)/float64(seats), 1e-7)
		most := binomialQuantile(int(all.draws), float64(held)/float64(seats-1), 1-1e-7)
		if bad := int(all.badDraws); bad < least || bad > most || perDraw > 1.25 {
			t.Errorf("want from %d to %d bad draws, and at most 1.25 shares", least, most)
		}
	})
	for a, app := range senderApps {
		for c, conduct := range []conduct{honest, forcing, flaky, breaking, coaxing, cutting, denying} {
			t.Run(app.name+"/"+string(conduct), func(t *testing.T) {
				t.Parallel()
				var pair senderTally
				t.Cleanup(func() { pair.judge(t, app, seats, held) })
				lives := devices
				if app.hi && *senderDevices > 0 {
					lives *= 10 // since only one of its chats in ten counts
				}
				for device := range lives {
					t.Run(fmt.Sprint(device), func(t *testing.T) {
						simulateChats(t, int(seats), func(t *testing.T, p *phone, f *fabrictest.Fabric) {
							v := &senderVictim{phone: p, app: app, conduct: conduct, seats: seats, held: held, random: rand.New(rand.NewPCG(*senderSeed<<8+uint64(8*a+c), uint64(device)))}
							f.Gateway, f.Engine = v.gateway, v.engine
							if v.live(days); conduct == honest && v.refused > 0 {
								t.Errorf("%d requests failed in a sound fleet", v.refused)
							}
							mu.Lock()
							defer mu.Unlock()
							pair.add(v)
							if all.add(v); !app.job {
								people.add(v)
							}
						})
					})
				}
			})
		}
	}
}

func (s *senderTally) judge(t *testing.T, app senderApp, seats, held uint32) {
	if *senderDevices == 0 {
		return
	}
	share, limit := s.share(seats, held), 1.25
	if app.job {
		limit = 1.7
	}
	t.Logf("%.2f shares (%.2f with its luck): %v chats, %v days, %v draws, %v of them bad. Each device: %.2f",
		share, s.read/s.chats*float64(seats)/float64(held), s.chats, s.days, s.draws, s.badDraws, s.shares)
	// One device of the job's is 0.1 from the mean, so a share counts as within its limit only with its noise.
	squares, n := 0.0, float64(len(s.shares))
	for _, own := range s.shares {
		squares += (own - share) * (own - share)
	}
	if noise := 2 * math.Sqrt(squares/(n-1)/n); n < 8 || share+noise > limit {
		t.Errorf("want at least 8 devices, and at most %v with twice the standard error, which is %.2f", limit, noise)
	}
}
