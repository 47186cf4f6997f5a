package world_test

import (
	"fmt"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// A larger reply could wait for QUIC's window to open, or for the phone's address to be proven. Both kinds of chip have replies of one size.
func TestEvidenceAddsNoRoundTrip(t *testing.T) {
	for name, kind := range map[string]evidence.Kind{"a sealed key": 0, "a chip": evidence.TDX} {
		t.Run(name, func(t *testing.T) {
			simulateChatter(t, world.Config{Hardware: kind}, simnet.Path{Delay: trip / 2}, func(c *chatter, w *world.World) {
				// An extension that phones skip makes the view about as large as that of 2,000 seats in nine pools.
				w.Log.Update(func(m *manifest.Manifest) { m.Extensions = manifest.Extensions{200: make([]byte, 3600)} })
				w.SpreadLog()
				// A first contact, and then new chats on the open connection and on a new one.
				for i, chat := range []struct{ idle, trips time.Duration }{{0, 4}, {time.Second, 2}, {time.Minute, 2}} {
					time.Sleep(chat.idle)
					began := time.Now()
					c.open(fmt.Sprint("chat ", i))
					if took := time.Since(began); took >= (chat.trips+1)*trip {
						c.t.Errorf("chat %d took %v", i, took)
					}
				}
			})
		})
	}
}
