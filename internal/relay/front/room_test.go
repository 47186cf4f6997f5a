package front_test

import (
	"testing"
	"time"

	"github.com/quic-go/quic-go"

	"larchmere.example/blindlot/internal/relay/front"
)

func TestAHostThatHasFilledARelaysMemoryGivesWayToOthers(t *testing.T) {
	const sessions = 5
	simulate(t, func(t *testing.T, b *bed) {
		var held []*quic.Conn
		for range sessions {
			held = append(held, must(b.dial(t)))
		}
		time.Sleep(time.Second)
		if _, err := b.dial(t); err == nil {
			t.Error("the host got one more")
		}
		b.phone = b.net.Start("another")
		if status, _ := response(b.send(t, "GET /v1/view?size=7 HTTP/1.1\r\nHost: r\r\n\r\n")); status != 200 {
			t.Errorf("another phone got %d", status)
		}
		time.Sleep(time.Second)
		left := 0
		for _, conn := range held {
			if conn.Context().Err() == nil {
				left++
			}
		}
		if left != sessions-1 {
			t.Errorf("the host still has %d", left)
		}
	}, func(s *front.Server) { s.MaxSessions = sessions })
}
