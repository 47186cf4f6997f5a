package blindlot

import (
	"context"
	"net"
	"testing"
	"time"
)

// The kernel of a paused server still takes connections, which is all that a new client can measure.
func TestANewClientDoubtsAServerThatOnlyConnects(t *testing.T) {
	t.Parallel()
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer paused.Close()
	answered, among := false, new(rotation)
	among.step.Store(1)
	race[bool]{
		among: among, urls: []string{"paused", "sound"}, slow: time.Hour, allow: allowance{slack: relaySlack},
		fetch: func(ctx context.Context, url string) (bool, error) {
			if url == "sound" {
				return true, nil
			}
			if conn, err := dialer.DialContext(ctx, "tcp", paused.Addr().String()); err == nil {
				defer conn.Close()
			}
			<-ctx.Done()
			return false, ctx.Err()
		},
		judge: func(_ server, got bool, _ error) verdict {
			if answered = answered || got; got {
				return best
			}
			return useless
		},
	}.run(t.Context())
	if !answered {
		t.Error("the second server was never asked")
	}
}
