package loop

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/relay/quic"
)

// A queuedSocket holds datagrams that came a microsecond apart. Each has its number after its first byte.
// Like a real one, it reuses its buffers.
type queuedSocket struct {
	socket
	next, count int
	size        int
	isHello     func(number int) bool
	batch       [backlogBatch]datagram
}

func arrivalOf(number int) int64 { return int64(time.Duration(1+number) * time.Microsecond) }
func numberOf(d datagram) int    { return int(binary.BigEndian.Uint32(d.data[1:])) }

func (s *queuedSocket) read() ([]datagram, bool, error) {
	n := min(len(s.batch), s.count-s.next)
	for i := range n {
		d := &s.batch[i]
		d.data, d.arrived = append(d.data[:0], make([]byte, s.size)...), arrivalOf(s.next)
		if binary.BigEndian.PutUint32(d.data[1:], uint32(s.next)); s.isHello(s.next) {
			d.data[0] = longHeaderBit
		}
		s.next++
	}
	return s.batch[:n], n == len(s.batch), nil
}

func TestAHelloOvertakesABacklogAndIsJudgedByItsWait(t *testing.T) {
	const queue = 3000
	var b backlog
	s, handled := &queuedSocket{count: queue, size: 40, isHello: func(n int) bool { return n == queue }}, 0
	for s.next < queue {
		datagrams, _, _ := b.read(s, int64(time.Second))
		handled += len(datagrams)
	}
	s.count++
	datagrams, more, _ := b.read(s, int64(time.Second))
	if d := datagrams[0]; handled > queue/2 || numberOf(d) != queue || d.arrived != arrivalOf(handled) || !more {
		t.Errorf("after %d datagrams came number %d, with the time %d", handled, numberOf(d), d.arrived)
	}
}

func TestALoopThatIsNotBehindKeepsTheOrderOfItsSocket(t *testing.T) {
	var b backlog
	s := &queuedSocket{count: 100, size: 40, isHello: func(n int) bool { return n%7 == 6 }}
	for want := 0; want < s.count; {
		datagrams, _, _ := b.read(s, int64(backlogAfter))
		for _, d := range datagrams {
			if numberOf(d) != want {
				t.Fatalf("got number %d, want %d", numberOf(d), want)
			}
			want++
		}
	}
}

func TestABacklogIsBoundedAndGivesEachDatagramOnceInTheOrderOfItsKind(t *testing.T) {
	for _, c := range []struct {
		count, size int
		hellos      float64
	}{{20_000, 40, 0}, {20_003, 40, 0.1}, {6000, quic.MaxDatagram, 0.1}, {1600, 40, 0.5}, {1601, 40, 0.95}, {160, 40, 1}} {
		var b backlog
		r := rand.New(rand.NewPCG(1, 0))
		s := &queuedSocket{count: c.count, size: c.size, isHello: func(int) bool { return r.Float64() < c.hellos }}
		got, next := 0, map[bool]int{}
		for more := true; more; {
			var datagrams []datagram
			owed := min(len(b.kept), backlogBatch)
			datagrams, more, _ = b.read(s, int64(time.Second))
			for _, d := range datagrams {
				if numberOf(d) < next[d.isOpening()] || len(d.data) != c.size {
					t.Fatalf("%+v: number %d is out of order or cut", c, numberOf(d))
				}
				if next[d.isOpening()] = numberOf(d) + 1; !d.isOpening() {
					owed--
				}
			}
			if got += len(datagrams); owed > 0 || len(b.kept) > maxBacklog || b.bytes > maxBacklogBytes {
				t.Fatalf("%+v: %d datagrams are kept, in %d bytes, and %d were passed over", c, len(b.kept), b.bytes, owed)
			}
		}
		if got != c.count || b.bytes != 0 {
			t.Errorf("%+v: %d came, and %d bytes are left", c, got, b.bytes)
		}
	}
}
