package tickets

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/wire/handshake"
)

type clock struct{ ahead atomic.Int64 }

func (c *clock) now() time.Time       { return time.Unix(1_800_000_000, c.ahead.Load()) }
func (c *clock) pass(d time.Duration) { c.ahead.Add(int64(d)) }

// issued returns the ticket of one real handshake.
func issued(t testing.TB, keys *Keys) (ticket []byte) {
	t.Helper()
	certPEM, keyPEM, _ := mtlstest.New(t).IssuePublic([]string{"relay"}, time.Hour)
	cert, _ := tls.X509KeyPair(certPEM, keyPEM)
	config := &tls.Config{Certificates: []tls.Certificate{cert}, WrapSession: func(cs tls.ConnectionState, s *tls.SessionState) (_ []byte, err error) {
		ticket, err = keys.issue(cs, s)
		return ticket, err
	}}
	near, far := net.Pipe()
	defer near.Close()
	go tls.Client(far, &tls.Config{InsecureSkipVerify: true, ClientSessionCache: tls.NewLRUClientSessionCache(1)}).Read(make([]byte, 1))
	if err := tls.Server(near, config).Handshake(); err != nil {
		t.Fatal(err)
	}
	return ticket
}

func takes(keys *Keys, ticket []byte) bool {
	session, _ := keys.take(ticket, tls.ConnectionState{})
	return session != nil
}

func TestATicketServesOnceAndForHalfAnHour(t *testing.T) {
	var c clock
	keys := New(c.now)
	if handshake.IsTicket(issued(t, keys)) {
		t.Error("a relay with no key issued a ticket")
	}
	c.pass(periodLength - time.Second)
	keys.Rotate()
	once, inTime, late := issued(t, keys), issued(t, keys), issued(t, keys)
	if !takes(keys, once) || takes(keys, once) {
		t.Error("a ticket must serve exactly once")
	}
	for range 30 {
		c.pass(time.Minute)
		keys.Rotate()
	}
	if !takes(keys, inTime) {
		t.Error("a ticket ended early")
	}
	first := keys.exchange(nil)[0]
	c.pass(time.Second)
	if takes(keys, late) {
		t.Error("a ticket outlived its time")
	}
	keys.Rotate()
	if held := keys.exchange([]key{first}); len(held) != 5 || bytes.Equal(held[0].Secret, first.Secret) {
		t.Errorf("%d keys are held, or an expired one came back", len(held))
	}
}

func TestNoWrongClockLetsARelayTakeATicketAgain(t *testing.T) {
	var right, wrong clock
	right.pass(5 * time.Minute)
	wrong.pass(5 * time.Minute)
	peer, relay := New(right.now), New(wrong.now)
	peer.Rotate()
	meet := func() { peer.exchange(relay.exchange(peer.exchange(nil))) }
	for name, forget := range map[string]func(){
		"an hour ahead for a moment": func() {
			wrong.pass(time.Hour)
			relay.Rotate()
			wrong.pass(-time.Hour)
			relay.Rotate()
		},
		"a restart a minute behind": func() {
			wrong.pass(-time.Minute)
			relay = New(wrong.now)
			wrong.pass(time.Minute)
		},
	} {
		meet()
		right.pass(2 * time.Second)
		wrong.pass(2 * time.Second)
		tickets := [][]byte{issued(t, peer), issued(t, relay)}
		if !takes(relay, tickets[0]) || !takes(relay, tickets[1]) {
			t.Fatalf("before %s, a new ticket was refused", name)
		}
		forget()
		meet()
		if takes(relay, tickets[0]) || takes(relay, tickets[1]) {
			t.Errorf("after %s, a ticket was taken again", name)
		}
	}
}

func FuzzTake(f *testing.F) {
	keys := New(new(clock).now)
	keys.Rotate()
	genuine := issued(f, keys)
	f.Add(genuine[:len(genuine)-1])
	f.Add(genuine[:headSize])
	f.Fuzz(func(t *testing.T, ticket []byte) {
		if takes(keys, ticket) && !bytes.Equal(ticket, genuine) {
			t.Errorf("took %x", ticket)
		}
	})
}

func TestRelaysAgreeOnKeysAndOneThatRestartsGetsThem(t *testing.T) {
	var c clock
	authority := mtlstest.New(t)
	a := serve.Endpoint{Name: "relay-a", Addr: mtlstest.FreeAddr(t)}
	b := serve.Endpoint{Name: "relay-b", Addr: mtlstest.FreeAddr(t)}
	identity := func(role mtls.Role, name string) *mtls.Identity { return authority.Identity(role, name) }
	party := func(self, peer serve.Endpoint) *Party {
		return NewParty(New(c.now), identity(mtls.Relay, self.Name), []serve.Endpoint{peer}, t.TempDir(), serve.NewEnv(self.Name))
	}
	exchange := func(p *Party, with serve.Endpoint) {
		for p.exchange(t.Context(), with) != nil {
			time.Sleep(time.Millisecond)
		}
	}

	// Each starts while it cannot reach the other.
	first, second := party(a, b), party(b, a)
	first.Start(t.Context())
	c.pass(time.Second)
	second.Start(t.Context())
	c.pass(time.Second)
	early := issued(t, first.keys)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go serve.HTTP(ctx, b.Addr, second.id.ServerConfig(), second.Handler())
	exchange(first, b)
	if !takes(second.keys, issued(t, first.keys)) || !takes(first.keys, issued(t, second.keys)) {
		t.Error("the relays do not take each other's tickets")
	}

	if takes(second.keys, early) || !takes(first.keys, early) {
		t.Error("a ticket from before they met must serve at the relay that made the first key, and only there")
	}

	kept, taken := issued(t, first.keys), issued(t, first.keys)
	if !takes(first.keys, taken) {
		t.Error("a relay refused its own ticket")
	}
	restarted := party(a, b)
	restarted.Start(t.Context())
	exchange(restarted, b) // in case the machine was too busy for Start
	if takes(restarted.keys, taken) {
		t.Error("a restarted relay took a ticket again")
	}
	if !takes(restarted.keys, issued(t, restarted.keys)) {
		t.Error("a restarted relay refused its own new ticket")
	}
	c.pass(time.Second)
	if !takes(restarted.keys, issued(t, second.keys)) || !takes(second.keys, kept) || !takes(second.keys, issued(t, restarted.keys)) {
		t.Error("a restarted relay lost its keys")
	}

	for _, caller := range []*mtls.Identity{identity(mtls.Gateway, a.Name), identity(mtls.Relay, "removed")} {
		req, _ := http.NewRequestWithContext(ctx, http.MethodPost, b.URL(keysPath), bytes.NewReader([]byte("[]")))
		resp, err := caller.HTTPClient(mtls.Relay).Do(req)
		if err != nil {
			t.Fatal(err)
		}
		resp.Body.Close()
		if resp.StatusCode != http.StatusForbidden {
			t.Errorf("a stranger got status %d", resp.StatusCode)
		}
	}
}

func TestAFullRecordRefusesNewTicketsAndForgetsNoUsedOne(t *testing.T) {
	var c clock
	keys := New(c.now)
	keys.Rotate()
	used, fresh := issued(t, keys), issued(t, keys)
	if !takes(keys, used) {
		t.Fatal("the first ticket was refused")
	}
	for _, held := range keys.held {
		if len(held.used) > 0 {
			for id := range uint64(maxUsed) {
				keys.useOnce(held, keys.last, id)
			}
			if len(held.used) != maxUsed {
				t.Errorf("%d tickets are remembered", len(held.used))
			}
		}
	}
	if takes(keys, used) || takes(keys, fresh) {
		t.Error("a full record took a ticket")
	}
	c.pass(periodLength)
	if keys.Rotate(); !takes(keys, issued(t, keys)) {
		t.Error("a ticket of the next period was refused")
	}
}
