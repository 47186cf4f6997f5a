package transport

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/fronttest"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/wire/joint"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/refusal"
	"larchmere.example/blindlot/internal/wire/timing"
)

// sendsEarly shows that a question of that size reaches a relay from which the phone has heard nothing.
func (p *phone) sendsEarly(r *fronttest.Relay, size int) {
	p.t.Helper()
	p.tcpHangs.Store(true)
	p.deaf.Store(true)
	question := random(size)
	done := p.start(post(p.t.Context(), r.URL(outer.Path), bytes.NewReader(question), urgent))
	select {
	case e := <-r.Exchanges:
		p.deaf.Store(false)
		e.Send(nil, e.Body, true)
	case got := <-done:
		p.t.Fatalf("the question did not leave in the first flight: %v", got.err)
	}
	(<-done).want(p.t, question)
	p.tcpHangs.Store(false)
}

func TestNoDatagramIsTooLargeForTheSmallestIPv6Path(t *testing.T) {
	const leastMTU, headers = 1280, 40 + 8
	for p := range refusal.Begun + 1 {
		if size := datagramSizeFor(p, &net.UDPAddr{IP: net.IPv6loopback}); size+headers > leastMTU || size < 1200 {
			t.Errorf("the priority %q has datagrams of %d bytes", p, size)
		}
	}
}

func TestATicketFromTCPCarriesEarlyData(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		first, second := party.Start(t), party.Start(t)
		p := newPhone(t, party)
		p.getTicket(first)
		p.sendsEarly(second, 38_000)
		p.hangUp(1)
		p.sendsEarly(first, 3000) // with the ticket that QUIC left
	})
}

func TestAViewAndABundleFitTheReplyToOneFlight(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r, p := party.Start(t), newPhone(t, party)
		p.getTicket(r)
		p.tcpHangs.Store(true)
		p.oneFlight.Store(true)
		req := post(t.Context(), r.URL(outer.Path), bytes.NewReader(random(200)), urgent)
		req.Header.Set(joint.Field, joint.Ask{Size: 9, Root: 1}.String())
		done := p.start(req)
		bundle := random(3000)
		(<-r.Exchanges).Send(nil, bundle, true)
		(<-done).want(t, append(joint.AppendView(nil, fronttest.View(9)), bundle...))
	})
}

func TestAPushedViewFitsTheReplyToOneFlight(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r, p := party.Start(t), newPhone(t, party)
		p.tcpHangs.Store(true)
		p.oneFlight.Store(true)
		got := p.try(get(t.Context(), r.URL("/v1/view?size=9"), Options{Urgent: true, AcceptPush: true}))
		got.want(t, fronttest.View(0))
		if !Pushed(got.Response) {
			t.Error("the view does not say that it was pushed")
		}
	})
}

func TestAViewIsPushedOnlyToAPhoneThatGainsByIt(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r, p := party.Start(t), newPhone(t, party)
		p.tcpHangs.Store(true)
		for _, o := range []Options{urgent, {Urgent: true, AcceptPush: true}} { // the first leaves the second a ticket
			got := p.try(get(t.Context(), r.URL("/v1/view?size=9"), o))
			got.want(t, fronttest.View(9))
			if Pushed(got.Response) {
				t.Error("the view says that it was pushed")
			}
			p.hangUp(1)
		}
	})
}

func TestARefusedTicketCostsOnlyTime(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		restarted := *party
		restarted.Keys = fronttest.NewParty(t).Keys
		before, after := party.Start(t), restarted.Start(t)
		after.Echo(t)
		p := newPhone(t, party)
		for _, size := range []int{100, 30_000, 400_000} {
			question := random(size)
			p.NetworkChanged()
			p.tcpHangs.Store(false)
			p.getTicket(before)
			p.tcpHangs.Store(true)
			p.try(post(t.Context(), after.URL(outer.Path), bytes.NewReader(question), urgent)).want(t, question)
		}
	})
}

// The next request then gets the number of the first one's stream. The first is left at ever later points of the handshake.
func TestLeavingARequestAsItsEarlyDataIsRefusedEndsNoOther(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		restarted := *party
		restarted.Keys = fronttest.NewParty(t).Keys
		before, after := party.Start(t), restarted.Start(t)
		after.Echo(t)
		p := newPhone(t, party)
		for yields := range 200 {
			p.NetworkChanged()
			p.getTicket(before)
			ctx, leave := context.WithCancel(t.Context())
			sent, question := make(chan struct{}), random(30_000)
			first := p.start(post(ctx, after.URL(outer.Path), bytes.NewReader(random(100)), Options{Urgent: true, Sent: func() { close(sent) }}))
			<-sent
			second := p.start(post(t.Context(), after.URL(outer.Path), bytes.NewReader(question), urgent))
			for range 20 * yields {
				runtime.Gosched()
			}
			leave()
			<-first
			(<-second).want(t, question)
		}
	})
}

func TestTCPTakesOverWhereUDPFails(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*phone, *fronttest.Relay){
		"blocked":           func(p *phone, _ *fronttest.Relay) { p.udpBlocked.Store(true) },
		"relay has no room": func(_ *phone, r *fronttest.Relay) { r.MaxSessions = -1 },
		"one way":           func(p *phone, _ *fronttest.Relay) { p.deaf.Store(true) },
		"port is closed":    func(_ *phone, r *fronttest.Relay) { r.TCPOnly = true },
	} {
		t.Run(name, func(t *testing.T) {
			simhost.Run(t, func(t *testing.T) {
				party := fronttest.NewParty(t)
				p := newPhone(t, party)
				r := party.Start(t, func(r *fronttest.Relay) { fail(p, r) })
				r.Echo(t)
				p.try(get(t.Context(), r.URL("/v1/view?size=9"), Options{Urgent: true, AcceptPush: true})).want(t, fronttest.View(9))
				for _, size := range []int{100, 400_000} {
					question := random(size)
					p.hangUp(1)
					p.ask(r, question).want(t, question)
				}
			})
		})
	}
}

func TestADeadRelayFailsAtOnceAndNothingHasLeft(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r, p := party.Start(t), newPhone(t, party)
		r.Stop()
		p.udpBlocked.Store(true) // so only TCP can tell
		for _, o := range []Options{{}, urgent} {
			got := p.try(post(t.Context(), r.URL(outer.Path), bytes.NewReader(random(10)), o))
			if !Unsent(got.err) {
				t.Errorf("with %+v: %v", o, got.err)
			}
		}
	})
}

func TestEarlyDataIsNotRepeatedWhenTCPTakesOver(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r, p := party.Start(t), newPhone(t, party)
		p.getTicket(r)
		p.deaf.Store(true)
		got := p.try(post(t.Context(), r.URL(outer.Path), bytes.NewReader(random(100)), urgent))
		if replaced, ok := errors.AsType[Replaced](got.err); !ok || !replaced.ByTCP || Unsent(got.err) {
			t.Fatalf("got %v", got.err)
		}
		<-r.Exchanges
		dials, question := p.tcpDials.Load(), random(100)
		done := p.start(post(t.Context(), r.URL(outer.Path), bytes.NewReader(question), Options{}))
		e := <-r.Exchanges
		e.Send(nil, e.Body, true)
		if (<-done).want(t, question); p.tcpDials.Load() != dials {
			t.Error("the caller's copy did not find the TCP connection ready")
		}
	})
}

func TestEarlyDataMayHaveLeft(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r, p := party.Start(t), newPhone(t, party)
		p.getTicket(r)
		r.Stop()
		p.udpBlocked.Store(true)
		ctx, cancel := context.WithCancel(t.Context())
		p.tcpHangs.Store(true)
		got := p.try(post(ctx, r.URL(outer.Path), bytes.NewReader(random(10)), Options{Urgent: true, Sent: cancel}))
		if got.err == nil || Unsent(got.err) {
			t.Errorf("got %v", got.err)
		}
	})
}

func TestATicketEndsWithItsUseTheNetworkOrItsTime(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r, p := party.Start(t), newPhone(t, party)
		has := p.hasTicket
		p.getTicket(r)
		if !has("127.0.0.1") || has("relay.example") {
			t.Error("a ticket is for the hosts that its issuer's certificate names")
		}
		p.slept.Add(int64(timing.TicketLife))
		if has("127.0.0.1") {
			t.Error("a ticket outlived its time")
		}

		p.getTicket(r)
		p.NetworkChanged()
		if has("127.0.0.1") {
			t.Error("a ticket outlived its network")
		}

		// This connection uses the ticket, and its next comes after the network has changed.
		p.getTicket(r)
		p.tcpHangs.Store(true)
		p.deaf.Store(true)
		done := p.start(post(t.Context(), r.URL(outer.Path), bytes.NewReader(random(10)), urgent))
		e := <-r.Exchanges
		if has("127.0.0.1") {
			t.Error("a ticket outlived its use")
		}
		p.NetworkChanged()
		p.deaf.Store(false)
		answer := random(100_000)
		e.Send(nil, answer, true)
		(<-done).want(t, answer)
		if has("127.0.0.1") || p.Connected(r.URL("")) {
			t.Error("the old network left a ticket or a connection")
		}
	})
}

func TestATicketDoesNotFollowADeviceToAnotherAddress(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r, p := party.Start(t), newPhone(t, party)
		p.getTicket(r)
		p.getTicket(r)
		p.config.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			socket, err := p.dial(ctx, network, addr)
			return moved{socket}, err
		}
		p.tcpHangs.Store(true)
		p.try(get(t.Context(), r.URL("/v1/view"), urgent)).want(t, fronttest.View(0))
		p.Transport.mu.Lock()
		defer p.Transport.mu.Unlock()
		old := slices.ContainsFunc(p.Transport.tickets, func(k *Ticket) bool { return k.from.IsLoopback() })
		if old || p.conns[0].quic.conn.ConnectionState().TLS.DidResume {
			t.Error("a ticket from the old address was used or kept")
		}
	})
}

// moved is a socket on another network.
type moved struct{ net.Conn }

func (moved) LocalAddr() net.Addr { return &net.UDPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func TestAReplayedFirstFlightIsNotForwarded(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r, p := party.Start(t), newPhone(t, party)
		p.getTicket(r)
		// The peer has the same keys, and its own record of used tickets.
		other := *party
		other.Keys = party.Keys.Clone()
		peer := other.Start(t)
		p.sendsEarly(r, 100)
		p.hangUp(1)
		r.Stop()
		again := party.Start(t, func(n *fronttest.Relay) { n.Addr = r.Addr; n.SetHost(r.Addr) })

		flight := p.sentSoFar()[:4]
		for _, to := range []*fronttest.Relay{again, peer} {
			socket, err := to.Socket("udp")
			if err != nil {
				t.Fatal(err)
			}
			defer socket.Close()
			for _, datagram := range flight {
				socket.Write(datagram)
			}
			// The relay repeats its reply only after a wait, by when it has acted on all that it will.
			for first := time.Now(); time.Since(first) < 100*time.Millisecond; {
				socket.SetReadDeadline(time.Now().Add(2 * time.Second))
				socket.Read(make([]byte, 1500))
			}
			if len(to.Exchanges) > 0 {
				t.Error("a relay forwarded the copy")
			}
		}
	})
}

func TestOverloadIsAStandardRefusal(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		for _, tcp := range []bool{false, true} {
			r := party.Start(t, func(r *fronttest.Relay) { r.TCPOnly = tcp })
			r.Busy.Store(true)
			p := newPhone(t, party)
			p.tcpHangs.Store(!tcp)
			got := p.try(get(t.Context(), r.URL("/v1/view"), Options{Urgent: true, AcceptPush: true}))
			if got.err != nil {
				t.Fatal(got.err)
			}
			if wait, refused := refusal.Wait(got.Response); !refused || wait != 7*time.Second || Pushed(got.Response) == tcp {
				t.Errorf("over TCP %v: %v", tcp, got.Response)
			}
		}
	})
}

func TestARelayShortOfCPUNamesItsWaitBeforeAnyHandshake(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r := party.Start(t)
		r.Starved.Store(true)
		for _, o := range []Options{{QUIC: true}, urgent, {Urgent: true, AcceptPush: true}} {
			p := newPhone(t, party)
			if !o.AcceptPush {
				p.getTicket(r)
			}
			p.tcpHangs.Store(true)
			if got := p.try(get(t.Context(), r.URL("/v1/view"), o)); !errors.Is(got.err, refusal.Handshake(7)) {
				t.Errorf("with %+v: %v", o, got.err)
			}
		}
	})
}

func TestAnAdmittedPhoneKeepsItsPlaceWhenQUICIsRefused(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r, p := party.Start(t, func(r *fronttest.Relay) { r.MaxSessions = -1 }), newPhone(t, party)
		r.Echo(t)
		p.try(get(t.Context(), r.URL("/v1/view"), Options{})).want(t, fronttest.View(0))
		p.tcpHangs.Store(true)
		question := random(4 * tcpFlight)
		p.ask(r, question).want(t, question)
	})
}

func TestARelayDropsAPhoneThatAcknowledgesNothing(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r, p := party.Start(t), newPhone(t, party)
		p.tcpHangs.Store(true)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		p.start(post(ctx, r.URL(outer.Path), bytes.NewReader(random(10)), urgent))
		e := <-r.Exchanges
		p.udpBlocked.Store(true)
		for chunks := 0; ; chunks++ {
			e.Send(nil, random(100), false)
			select {
			case <-e.Gone:
				return
			case <-time.After(150 * time.Millisecond):
			}
			if chunks == 100 { // half the time after which QUIC itself would give up
				t.Fatal("the relay is still sending")
			}
		}
	})
}

func TestACancelEndsOnlyItsOwnStream(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r, p := party.Start(t), newPhone(t, party)
		p.tcpHangs.Store(true)
		ctx, cancel := context.WithCancel(t.Context())
		cancelled := p.start(post(ctx, r.URL(outer.Path), bytes.NewReader(random(10)), urgent))
		first := <-r.Exchanges
		kept := p.start(post(t.Context(), r.URL(outer.Path), bytes.NewReader(random(10)), urgent))
		second := <-r.Exchanges
		cancel()
		<-first.Gone
		second.Send(nil, second.Body, true)
		(<-kept).want(t, second.Body)
		if got := <-cancelled; got.err == nil || p.udpDials.Load() != 1 {
			t.Errorf("%v, after %d dials", got.err, p.udpDials.Load())
		}
	})
}

func TestAStoppingRelayFinishesItsAnswers(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r, p := party.Start(t), newPhone(t, party)
		p.tcpHangs.Store(true)
		done := p.start(post(t.Context(), r.URL(outer.Path), bytes.NewReader(random(10)), urgent))
		e := <-r.Exchanges
		go r.Stop()
		eventually(t, func() bool {
			socket, err := r.Socket("tcp")
			if err == nil {
				socket.Close()
			}
			return err != nil
		})
		answer := random(1 << 20)
		e.Send(nil, answer, true)
		(<-done).want(t, answer)
	})
}

func TestQUICIsUsedOnlyWhereItSavesATrip(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r := party.Start(t)
		r.Echo(t)
		for name, c := range map[string]struct {
			connected bool
			size      int
			options   Options
			quic      bool
		}{
			"time to spare":              {size: 100},
			"urgent":                     {size: 100, options: urgent, quic: true},
			"urgent and connected":       {connected: true, size: 100, options: urgent},
			"beyond TCP's first window":  {connected: true, size: 30_000, options: urgent, quic: true},
			"the connection is in doubt": {connected: true, size: 100, options: Options{Urgent: true, Fresh: true}, quic: true},
		} {
			p := newPhone(t, party)
			if c.connected {
				p.Connect(t.Context(), r.URL(""))
				eventually(t, func() bool { return p.tickets() == 1 })
			}
			question := random(c.size)
			p.try(post(t.Context(), r.URL(outer.Path), bytes.NewReader(question), c.options)).want(t, question)
			if used := p.udpDials.Load() > 0; used != c.quic {
				t.Errorf("%s: QUIC was used: %v", name, used)
			}
		}
	})
}

func TestAGuardedRequestStopsAtAWithdrawal(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r := party.Start(t)
		r.Withdrawal.Store(8)
		h2 := &http.Transport{DialContext: simhost.Dialer(t), TLSClientConfig: tlsConfig(party.Roots), ForceAttemptHTTP2: true}
		h2.TLSClientConfig.NextProtos = []string{"h2"}
		for name, via := range map[string]http.RoundTripper{"ours": newPhone(t, party), "net/http": standard(t, party), "HTTP/2": h2} {
			for size, want := range map[uint64]int{8: http.StatusPreconditionFailed, 9: http.StatusOK} {
				ask := joint.Ask{Size: size, Root: 1, Guard: true}
				req := post(t.Context(), r.URL(ask.Path()), bytes.NewReader([]byte("turn")), urgent)
				req.Header.Set(joint.Field, ask.String())
				if want == http.StatusOK {
					go func() { (<-r.Exchanges).Send(nil, []byte("answer"), true) }()
				}
				resp, err := via.RoundTrip(req)
				if err != nil {
					t.Fatal(err)
				}
				view, err := joint.TakeView(resp, outer.Chunked.ResponseType())
				rest, _ := io.ReadAll(resp.Body)
				resp.Body.Close()
				forwarded := string(rest) == "answer" || len(r.Exchanges) > 0
				if err != nil || resp.StatusCode != want || !bytes.Equal(view, fronttest.View(size)) || resp.Header.Get("Age") != "2" || forwarded != (want == http.StatusOK) {
					t.Errorf("%s, size %d: status %d, %d bytes of view, then %q: %v", name, size, resp.StatusCode, len(view), rest, err)
				}
			}
		}
		got := newPhone(t, party).try(post(t.Context(), r.URL(joint.GuardedPath), bytes.NewReader([]byte("turn")), urgent))
		if got.err != nil || got.StatusCode != http.StatusBadRequest {
			t.Errorf("a guarded request that names no view: %+v", got)
		}
	})
}

func TestALastingAnswerStaysOnQUICAndLosesNothing(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r := party.Start(t)
		for _, end := range []string{"whole", "cut", "cancelled"} {
			p := newPhone(t, party)
			p.getTicket(r)
			p.tcpHangs.Store(true)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			done := p.start(post(ctx, r.URL(outer.Path), bytes.NewReader(random(10)), urgent))
			e := <-r.Exchanges
			var answer []byte
			send := func(last bool) {
				chunk := random(1 + len(answer)%700)
				answer = append(answer, chunk...)
				e.Send(nil, chunk, last)
			}
			eventually(t, func() bool {
				send(false)
				return len(answer) > 20_000 && p.Connected(r.URL(""))
			})
			switch end {
			case "whole":
				send(true)
				(<-done).want(t, answer)
				if !p.Connected(r.URL("")) {
					t.Error("no connection is left for the next turn")
				}
			case "cut":
				e.Reset(nil, problem.New(problem.Unavailable, "cut"))
				if got := <-done; got.err == nil || !bytes.Equal(got.body, answer) {
					t.Errorf("a cut answer gave %d of %d bytes, and %v", len(got.body), len(answer), got.err)
				}
			default:
				cancel()
				<-e.Gone
			}
		}
	})
}

func TestARequestWithTimeToSpareOffersNoTicket(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r, p := party.Start(t), newPhone(t, party)
		p.getTicket(r)
		p.tcpHangs.Store(true)
		p.try(get(t.Context(), r.URL("/v1/view?size=9"), Options{QUIC: true, AcceptPush: true})).want(t, fronttest.View(9))
		eventually(t, func() bool { return p.tickets() == 2 })
		p.Transport.mu.Lock()
		defer p.Transport.mu.Unlock()
		if p.conns[0].quic.conn.ConnectionState().TLS.DidResume {
			t.Error("the relay can link the two visits")
		}
	})
}

func TestOnlyTheNewestTicketsAreKept(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r, p := party.Start(t), newPhone(t, party)
		p.mu.Lock()
		for range maxTickets {
			p.Transport.tickets = append(p.Transport.tickets, &Ticket{issuer: new(x509.Certificate), issued: p.now()})
		}
		p.mu.Unlock()
		if err := p.Connect(t.Context(), r.URL("")); err != nil {
			t.Fatal(err)
		}
		if eventually(t, func() bool { return p.hasTicket("127.0.0.1") }); p.tickets() != maxTickets {
			t.Errorf("%d tickets are kept", p.tickets())
		}
	})
}
