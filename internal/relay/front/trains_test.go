package front

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const shortHeader, initialHeader, earlyHeader, handshakeHeader = 0x40, 0xc0, 0xd0, 0xe0

func datagramOf(port uint16, first byte, size int) *datagram {
	d := &datagram{from: netip.AddrPortFrom(netip.IPv6Loopback(), port), data: make([]byte, size)}
	copy(d.data, []byte{first})
	return d
}

func (t *trains) all() (ready []*datagram) {
	for d := t.next(); d != nil; d = t.next() {
		ready = append(ready, d)
	}
	return ready
}

func TestOnlyFullDatagramsOfARequestWait(t *testing.T) {
	var trains trains
	now := time.Unix(0, 0)
	for _, step := range []struct {
		what  string
		d     *datagram
		ready int
	}{
		{"a padded hello", datagramOf(1, initialHeader, 1280), 1},
		{"early data", datagramOf(1, earlyHeader, 1280), 0},
		{"another phone's acknowledgement", datagramOf(2, shortHeader, 28), 1},
		{"an empty datagram", datagramOf(2, 0, 0), 1},
		{"the handshake's end", datagramOf(1, handshakeHeader, 1280), 2},
		{"a question", datagramOf(1, shortHeader, 1280), 0},
		{"more of it", datagramOf(1, shortHeader, 1200), 0},
		{"its end", datagramOf(1, shortHeader, 1199), 3},
	} {
		trains.add(step.d, now)
		if got := len(trains.all()); got != step.ready {
			t.Errorf("%s let %d go, want %d", step.what, got, step.ready)
		}
	}
	if due := trains.expire(now); !due.IsZero() {
		t.Errorf("with nothing held, the reader would wake at %v", due)
	}
}

func TestEveryDatagramLeavesOnceInOrderAndInTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var trains trains
		now := time.Unix(0, 0)
		waiting := map[netip.AddrPort][]*datagram{}
		came := map[*datagram]time.Time{}
		settle := func() {
			due := trains.expire(now)
			for _, d := range trains.all() {
				if slices.Index(waiting[d.from], d) != 0 {
					t.Fatal("a datagram left twice or out of order")
				}
				waiting[d.from] = waiting[d.from][1:]
			}
			for _, held := range waiting {
				if len(held) >= maxTrain || len(held) > 0 && (!due.After(now) || due.Sub(came[held[0]]) > trainTime) {
					t.Fatalf("%d datagrams are held, and the reader wakes in %v", len(held), due.Sub(now))
				}
			}
		}
		for range rapid.IntRange(1, 200).Draw(t, "datagrams") {
			now = now.Add(rapid.SampledFrom([]time.Duration{0, 0, time.Millisecond / 4, trainTime / 2}).Draw(t, "gap"))
			d := datagramOf(rapid.Uint16Max(2).Draw(t, "phone"), shortHeader, rapid.SampledFrom([]int{1280, 1280, 1280, 1280, 30}).Draw(t, "size"))
			waiting[d.from] = append(waiting[d.from], d)
			came[d] = now
			trains.add(d, now)
			settle()
		}
		now = now.Add(trainTime)
		settle()
	})
}
