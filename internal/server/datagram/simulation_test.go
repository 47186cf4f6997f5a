package datagram

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	ms   = time.Millisecond
	step = 10 * ms
	pace = 150 * ms
)

// A path says what becomes of datagrams. The link takes 1 ms, and loses nothing.
type path struct {
	loss      func(now time.Duration) float64
	duplicate float64
	jitter    time.Duration
}

func steady(loss float64) func(time.Duration) float64 {
	return func(time.Duration) float64 { return loss }
}

type stream struct {
	number   uint32
	start    uint32 // the offset of the first byte
	response Response[*stream]
	sent     []byte
	sentAt   map[int]time.Duration // by the length of sent with that chunk
	got      []byte
	ended    bool
}

// A simulation joins a node and a gateway on one clock, which moves by milliseconds.
type simulation struct {
	*testing.T
	path
	random *rand.Rand
	now    time.Duration
	events map[time.Duration][]func()

	sender   *Sender
	opener   *Opener
	socket   [][]byte
	receiver Receiver[*stream]
	streams  []*stream

	chunks, byDatagram, requests int
	lastByDatagram               time.Duration
	delays                       []time.Duration
}

// simulate starts an answer every 100 ms for that long, and checks that each arrives whole.
func simulate(t *testing.T, seed uint64, length time.Duration, p path) *simulation {
	s := &simulation{T: t, path: p, random: rand.New(rand.NewPCG(seed, 0)), events: map[time.Duration][]func(){}}
	s.opener, _ = NewOpener(session("link"))
	s.sender, _ = NewSender(session("link"), Invitation{}, func(run []byte) {
		for datagram := range slices.Chunk(run, MaxSize) {
			s.transmit(datagram)
		}
	})
	for ; s.now < length+2*Keep; s.now += ms {
		if s.now < length && s.now%(10*step) == 0 {
			s.begin()
		}
		for _, event := range s.events[s.now] {
			event()
		}
		delete(s.events, s.now)
		s.sender.Flush()
		if s.now%step == 4*ms {
			s.gatewayTick()
		}
	}
	for _, a := range s.streams {
		if !a.ended || !bytes.Equal(a.got, a.sent) {
			t.Fatalf("seed %d: stream %d has %d of %d bytes, and has ended: %v", seed, a.number, len(a.got), len(a.sent), a.ended)
		}
	}
	if s.receiver.Len() > 0 {
		t.Fatalf("seed %d: the gateway still watches %d responses", seed, s.receiver.Len())
	}
	return s
}

func (s *simulation) after(d time.Duration, f func()) {
	s.events[s.now+d] = append(s.events[s.now+d], f)
}

func (s *simulation) transmit(p []byte) {
	for again := s.random.Float64() >= s.loss(s.now); again; again = s.random.Float64() < s.duplicate {
		p := slices.Clone(p)
		s.after(ms+time.Duration(s.random.Int64N(int64(s.jitter/ms)+1))*ms, func() { s.socket = append(s.socket, p) })
	}
}

// begin starts a response with an ordinary frame. Every other one is about to pass 4 GiB.
func (s *simulation) begin() {
	a := &stream{number: uint32(len(s.streams)), start: 300, sentAt: map[int]time.Duration{}}
	a.response.Owner = a
	if a.number%2 == 1 {
		a.response.have = math.MaxUint32 - 1000
		a.start += a.response.have
	}
	s.streams = append(s.streams, a)
	s.receiver.Count(&a.response, 300, false, s.now)
	s.after(time.Duration(1+s.random.IntN(15))*step, func() { s.chunk(a, s.random.IntN(20)) })
}

func (s *simulation) chunk(a *stream, left int) {
	size := []int{275, 275, 275, 275, 275, 275, 275, 531, 1043, 2067}[s.random.IntN(10)]
	p := Piece{Offset: a.start + uint32(len(a.sent)), Next: pace, Last: left == 0, Data: bytes.Repeat([]byte{byte(s.random.Uint32())}, size)}
	a.sent = append(a.sent, p.Data...)
	a.sentAt[len(a.sent)] = s.now
	s.chunks++
	if s.sender.Add(a.number, p, s.now) {
		s.byDatagram, s.lastByDatagram = s.byDatagram+1, s.now
	} else {
		s.overLink(a, p)
	}
	if left > 0 {
		s.after(pace, func() { s.chunk(a, left-1) })
	}
}

func (s *simulation) overLink(a *stream, p Piece) {
	p, _ = ParsePiece(p.Append(nil))
	s.after(ms, func() { s.take(a, p) })
}

func (s *simulation) take(a *stream, p Piece) {
	err := s.receiver.Take(&a.response, p, s.now, func(data []byte, last bool) {
		if a.ended {
			s.Fatalf("stream %d goes on after its end", a.number)
		}
		a.got, a.ended = append(a.got, data...), last
		s.delays = append(s.delays, s.now-a.sentAt[len(a.got)])
	})
	if err != nil {
		s.Fatal(err)
	}
}

func (s *simulation) gatewayTick() {
	for _, p := range s.socket {
		entries, _ := s.opener.Open(p)
		if entries.IsProbe() {
			s.after(ms, s.sender.Confirm)
		}
		for number, piece, ok := entries.Next(); ok; number, piece, ok = entries.Next() {
			s.receiver.NoteDatagram(&s.streams[number].response, piece)
			s.take(s.streams[number], piece)
		}
	}
	s.socket = nil
	s.receiver.Overdue(s.now, func(a *stream, missing Range) {
		s.requests++
		s.after(ms, func() { s.sender.Resend(a.number, missing, s.now, func(p Piece) { s.overLink(a, p) }) })
	})
}

// late counts the chunks that missed the gateway's first tick after they were made.
func (s *simulation) late() (n int) {
	for _, d := range s.delays {
		if d > 4*ms {
			n++
		}
	}
	return n
}

func TestASoundPathNeedsNoRequest(t *testing.T) {
	for seed := range uint64(3) {
		s := simulate(t, seed, 10*time.Second, path{loss: steady(0)})
		if s.requests > 0 || s.late() > 0 || s.byDatagram < s.chunks*8/10 {
			t.Errorf("seed %d: %d requests; of %d chunks, %d were late and %d went as datagrams", seed, s.requests, s.chunks, s.late(), s.byDatagram)
		}
	}
}

func TestEveryAnswerIsWholeOnAnyPath(t *testing.T) {
	for seed := range uint64(120) {
		loss := []float64{0.001, 0.02, 0.1, 0.5, 0.9}[seed%5]
		simulate(t, seed, 6*time.Second, path{loss: steady(loss), duplicate: 0.1, jitter: []time.Duration{0, 5 * ms, 40 * ms, 900 * ms}[seed%4]})
	}
}

func TestALostChunkIsTwoStepsLate(t *testing.T) {
	s := simulate(t, 1, time.Minute, path{loss: steady(0.01)})
	slices.Sort(s.delays)
	late := s.delays[len(s.delays)-s.late():]
	// Nothing says when the chunk after an ordinary frame is due, so that one waits for the next, or for a heartbeat's time.
	if len(late) < 20 || late[len(late)*3/4] > 2*step || late[len(late)-1] > 2*pace+2*step || s.byDatagram < s.chunks*8/10 {
		t.Errorf("%d of %d chunks went as datagrams, and the late ones took %v", s.byDatagram, s.chunks, late)
	}
}

func TestABlockedPathDelaysNoChunk(t *testing.T) {
	s := simulate(t, 1, time.Minute, path{loss: steady(1)})
	if s.byDatagram > 0 || s.late() > 0 || s.requests > 0 {
		t.Errorf("%d chunks went as datagrams, %d were late, and the gateway asked %d times", s.byDatagram, s.late(), s.requests)
	}
}

func TestANodeFallsBackWhileDatagramsStayAwayAndThenReturns(t *testing.T) {
	cut := func(now time.Duration) float64 {
		if now > 5*time.Second && now < 25*time.Second {
			return 1
		}
		return 0
	}
	s := simulate(t, 3, 40*time.Second, path{loss: cut})
	if s.late() == 0 || s.late() > 20 || s.lastByDatagram < 40*time.Second {
		t.Errorf("%d chunks were late, and the last datagram left at %v", s.late(), s.lastByDatagram)
	}
}

func TestAPathThatOnlyJittersSoonNeedsFewRequests(t *testing.T) {
	s := simulate(t, 1, 3*time.Minute, path{loss: steady(0), jitter: 30 * ms})
	if s.requests > s.chunks/100 || s.byDatagram < s.chunks*7/10 {
		t.Errorf("%d requests; of %d chunks, %d went as datagrams", s.requests, s.chunks, s.byDatagram)
	}
}
