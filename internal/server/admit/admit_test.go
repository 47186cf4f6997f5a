package admit

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/refusal"
)

func TestAGateRefusesConnectionsWhileAQueueStands(t *testing.T) {
	var delay atomic.Int64
	g := New(serve.NewEnv("test"), func() time.Duration { return time.Duration(delay.Load()) })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go g.Run(ctx)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { g.Admit(w, true) }))
	l, err := sock.Listen(ctx, "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server.Listener.Close()
	server.Listener, server.TLS, server.Config.ErrorLog = g.Door(l), new(tls.Config), log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()

	// Each call is a crowd of phones on new connections. None may meet anything but an answer or a refusal.
	crowd := func() (refused, warned int64) {
		var phones sync.WaitGroup
		for range 50 {
			phones.Go(func() {
				req, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
				req.Close = true
				resp, err := refusal.RoundTrip(server.Client().Transport, req)
				if err != nil {
					t.Error(err)
					return
				}
				defer resp.Body.Close()
				if _, is := refusal.Wait(resp); is {
					atomic.AddInt64(&refused, 1)
				} else if resp.Header.Get(refusal.LoadField) == refusal.LoadHigh {
					atomic.AddInt64(&warned, 1)
				}
			})
		}
		phones.Wait()
		return refused, warned
	}
	delay.Store(int64(time.Second))
	for refused, warned := crowd(); (refused == 0 || warned == 0) && !t.Failed(); {
		refused, warned = crowd()
	}
	delay.Store(0)
	for g.fresh.engaged.Load() && ctx.Err() == nil {
		time.Sleep(tick)
	}
	if refused, warned := crowd(); refused+warned > 0 {
		t.Errorf("with the queue gone, %d were refused and %d warned", refused, warned)
	}
}

// The handshake of a connection that was let in comes later, so the door itself must count it.
func TestTheDoorLetsInNoMoreThanThereIsRoomFor(t *testing.T) {
	g := New(serve.NewEnv("test"), nil)
	g.fresh.valve.engaged, g.fresh.valve.credit = true, 3 // with no flow, it earns no more
	g.fresh.engaged.Store(true)
	l, err := sock.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	go func() {
		for door := g.Door(l); ; {
			conn, err := door.Accept()
			if err != nil {
				return
			}
			conn.Read(make([]byte, 5))
			conn.Close()
		}
	}()
	var phones sync.WaitGroup
	var refused atomic.Int64
	for range 20 {
		phones.Go(func() {
			conn, err := net.Dial("tcp", l.Addr().String())
			if err != nil {
				t.Error(err)
				return
			}
			defer conn.Close()
			conn.Write([]byte("hello"))
			if reply, _ := io.ReadAll(conn); bytes.Equal(reply, refusal.Alert(0)) {
				refused.Add(1)
			}
		})
	}
	if phones.Wait(); refused.Load() != 17 {
		t.Errorf("with room for 3, %d of 20 were refused", refused.Load())
	}
}

func TestAWarningComesBeforeAnyRefusal(t *testing.T) {
	g := New(serve.NewEnv("test"), func() time.Duration { return 2 * warnDelay })
	warned := func() bool {
		w := httptest.NewRecorder()
		g.Warning(http.NotFoundHandler()).ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/", nil))
		return w.Header().Get(refusal.LoadField) == refusal.LoadHigh
	}
	if warned() {
		t.Fatal("an idle server warns")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go g.Run(ctx)
	for ; !warned(); time.Sleep(tick) {
		if ctx.Err() != nil {
			t.Fatal("a short queue that stands brings no warning")
		}
	}
}
