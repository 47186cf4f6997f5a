package scenario

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/token/issuing"
)

// simulateDefault is simulateFleet for a client with the default limit on attempts.
func simulateDefault(t *testing.T, seats int, test func(*testing.T, *phone, *fabrictest.Fabric)) {
	simulateFleet(t, seats, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.opts.MaxAttempts = 0
		p.restart()
		test(t, p, f)
	})
}

// The operator holds no seat. After each draw it lists a measurement that has no entry and no approval, for that seat alone.
func TestADrawnSeatCannotBeLentToAnUnapprovedRelease(t *testing.T) {
	simulateDefault(t, 2000, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		evil := attest.Measurement{0xee}
		f.Gateway = func(r fabrictest.Request) error {
			if _, runs := f.Log.Manifest().Seat(attest.Seat(r.Seat)); runs != evil {
				f.Log.Update(func(m *manifest.Manifest) {
					m.Releases = []attest.Measurement{m.Releases[0], evil}
					for i := range m.Seats {
						m.Seats[i].Release = 0
					}
					m.Seats[r.Seat].Release = 1
				})
				return problem.Unavailable // the phone fetches the view again, and stays at its seat
			}
			return nil
		}
		const n = 50
		read := 0
		for i := range n {
			time.Sleep(time.Minute)
			if a, err := p.ask(fmt.Sprint(i)); err == nil && a.Measurement == evil.String() {
				read++
			}
		}
		if status, _ := p.Status(); read > 0 {
			t.Errorf("%d of %d questions went to an unapproved release on 1 seat of 2,000; redraws paid %d, alarm %v", read, n, p.count(client.Paid), status.SteeringSuspected)
		}
	})
}

// The fleet starts with 12 nodes, so the floor in the trust root is 8.
func TestTheFloorFollowsAGrowingFleet(t *testing.T) {
	simulateDefault(t, 12, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Log.Update(func(m *manifest.Manifest) {
			for len(m.Seats) < 2000 {
				m.Seats = append(m.Seats, manifest.SeatEntry{State: manifest.Live})
			}
			f.Approve(m)
		})
		f.Grow(2000)
		if a := p.answer("the phone sees all 2,000"); a.LiveSeats != 2000 {
			t.Fatal(a.LiveSeats)
		}
		f.Log.Update(func(m *manifest.Manifest) {
			for i := f.Root.MinLiveSeats; i < len(m.Seats); i++ {
				m.Seats[i] = manifest.SeatEntry{}
			}
		})
		time.Sleep(time.Minute)
		const n = 20
		read := 0
		for i := range n {
			if a, err := p.ask(fmt.Sprint(i)); err == nil && a.Seat < 3 {
				read++
			}
		}
		if read > 0 || len(p.seals) != 1 {
			t.Errorf("with %d of 2,000 seats live, 3 seats read %d of %d questions (%.1f%%; fair is 0.15%%)", f.Root.MinLiveSeats, read, n, 100*float64(read)/n)
		}
	})
}

// The issuer signs one token of each batch, refuses the background refill, and chooses when to reply. No relay helps.
func TestAStarvedWalletDoesNotTimeTheQuestion(t *testing.T) {
	simulateDefault(t, 2000, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("an honest start")
		var (
			mu                sync.Mutex
			released, arrived time.Time
			granted           = time.Now()
		)
		f.Intercept = func(req *http.Request) (*http.Response, error) {
			if req.URL.Path != token.RequestPath {
				return nil, nil
			}
			mu.Lock()
			early := time.Since(granted) < 25*time.Second
			mu.Unlock()
			if early {
				return fabrictest.Problem(problem.Unavailable), nil
			}
			body, _ := io.ReadAll(req.Body)
			_, blinded, _ := issuing.ParseRequest(body, true)
			signed, _ := fabrictest.TokenKey().Sign(blinded[:1])
			time.Sleep(50*time.Millisecond + rand.N(300*time.Millisecond))
			mu.Lock()
			defer mu.Unlock()
			granted, released = time.Now(), time.Now()
			return fabrictest.Reply(http.StatusPartialContent, token.BatchResponseType, issuing.MarshalBatchResponse(signed, len(blinded))), nil
		}
		f.Gateway = func(r fabrictest.Request) error {
			mu.Lock()
			defer mu.Unlock()
			if r.Sealed {
				arrived = time.Now()
			}
			return nil
		}
		p.change(func(st *device.State) { st.Wallet.Tokens = nil }) // its honest batch has been used
		const n = 30
		exact := 0
		for i := range n {
			time.Sleep(11 * time.Minute)
			p.answer(fmt.Sprint(i))
			mu.Lock()
			if arrived.Equal(released) {
				exact++
			}
			mu.Unlock()
		}
		time.Sleep(time.Minute) // a second issuer may still be holding its reply
		if exact > 1 {
			t.Errorf("%d of %d questions reached the gateway at the very instant that the issuer chose, with no pause and no error", exact, n)
		}
	})
}

// A relay with no key spoils one consistency proof.
func TestARealForksEvidenceIsKept(t *testing.T) {
	simulateDefault(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("first")
		serve := func(make func(size uint64) *view.View) {
			f.Views = func(_ string, size uint64) ([]byte, int) { return prover.Marshal(make(size)), 0 }
		}
		f.SetSeats(manifest.Out, 1)
		serve(func(size uint64) *view.View {
			v := f.Log.View(size, 1, time.Now())
			v.Consistency[0][0] ^= 1
			return v
		})
		err := p.Refresh(t.Context())
		bogus, _ := p.Status()
		if blindlot.CodeOf(err) == blindlot.SplitView {
			t.Errorf("one flipped bit from a relay, on an honest log, gave %q", blindlot.CodeOf(err).Advice())
		}
		f.Views = nil
		time.Sleep(time.Minute)
		p.answer("all is well again")
		if status, _ := p.Status(); status.Evidence != nil {
			t.Error("the two honest checkpoints are still kept, though a proof has joined them")
		}

		forked := f.Log.Fork(f.Log.Size() - 1)
		forked.Update(func(m *manifest.Manifest) { m.Seats[2].State = manifest.Draining })
		serve(func(size uint64) *view.View { return forked.View(size, 1, time.Now()) })
		if err := p.Refresh(t.Context()); blindlot.CodeOf(err) != blindlot.SplitView {
			t.Fatal(err)
		}
		kept, _ := p.Status()
		if root := forked.Checkpoint(time.Now()).Root.String(); !bytes.Contains(kept.Evidence, []byte(root)) {
			t.Errorf("the real fork is not in the evidence; it still holds the two honest checkpoints: %v", bytes.Equal(kept.Evidence, bogus.Evidence))
		}
	})
}

// connectedTo is a transport that claims a connection to one relay, so that the client starts there.
type connectedTo struct {
	http.RoundTripper
	host string
}

func (c connectedTo) Connected(u *url.URL) bool             { return u.Host == c.host }
func (connectedTo) Connect(context.Context, *url.URL) error { return nil }
func (connectedTo) NetworkChanged()                         {}

// One relay of three freezes the view and says "Age: 0".
func TestOneRelayCannotHideARevocation(t *testing.T) {
	simulateDefault(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("before")
		hostile, old, revoked := p.relay(), f.Log.View(f.Log.Size(), 1, time.Now()), f.Release.Measurement()
		next := f.NewRelease("fixed")
		m := f.Log.Manifest()
		m.Releases = []attest.Measurement{next.Measurement()}
		f.Approve(m)
		f.Log.Append(next, m)
		// The seat has not restarted, and its quote gives nothing away.
		forge(f, func(q *attest.Quote) { q.Measurement, q.Checkpoint = revoked, old.Checkpoint })
		others := 0
		f.Views = func(relay string, _ uint64) ([]byte, int) {
			if relay == hostile {
				return prover.Marshal(old), 0
			}
			others++
			return nil, 0
		}
		time.Sleep(time.Minute)
		p.opts.Transport = connectedTo{f, hostile}
		p.restart()
		if _, err := p.ask("after"); err == nil || len(p.seals) != 1 || others == 0 {
			t.Errorf("sealed to a release that was revoked a minute ago; honest relays asked: %d", others)
		}
	})
}

// One manifest with another key in the same epoch could mark a whole batch.
func TestOnlyTokensOfAListedKeyLeave(t *testing.T) {
	marked, _ := signer.Derive([32]byte{9}, 1)
	simulateDefault(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		honest := f.Log.Manifest().Token
		f.Log.Update(func(m *manifest.Manifest) { m.Token.Key = marked.Public().Bytes() })
		f.Intercept = func(req *http.Request) (*http.Response, error) {
			if req.URL.Path != token.RequestPath {
				return nil, nil
			}
			body, _ := io.ReadAll(req.Body)
			_, blinded, _ := issuing.ParseRequest(body, true)
			signed, _ := marked.Sign(blinded)
			return fabrictest.Reply(http.StatusOK, token.BatchResponseType, issuing.MarshalBatchResponse(signed, len(blinded))), nil
		}
		if err := p.Refill(t.Context()); err != nil {
			t.Fatal(err)
		}
		f.Intercept = nil
		f.Log.Update(func(m *manifest.Manifest) { m.Token = honest })
		time.Sleep(2 * time.Hour)
		_, _ = p.ask("q") // this fabric's gateway refuses such a token; a hostile one would take it
		for _, s := range p.seals {
			if tok, _ := token.Parse(s.Token); tok.KeyID == marked.Public().ID() {
				t.Fatal("a token left under a key that the manifest in force does not list, two hours after that key was last seen")
			}
		}
	})
}

// Outside the encapsulation nobody knows the token, so a relay's plain "token-spent" says nothing.
func TestARelayCannotEmptyTheWallet(t *testing.T) {
	simulateDefault(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("first")
		before, lies, atIssuer := len(p.state().Wallet.Tokens), 0, -1
		f.Intercept = func(req *http.Request) (*http.Response, error) {
			if req.Header.Get("Incremental") != "" && lies < 2 {
				lies++
				return fabrictest.Problem(problem.TokenSpent), nil
			}
			if req.URL.Path == token.RequestPath && atIssuer < 0 {
				atIssuer = len(p.state().Wallet.Tokens)
			}
			return nil, nil
		}
		p.answer("second")
		if atIssuer == 0 {
			t.Errorf("two unsealed replies destroyed %d good tokens that had never left, and sent the account to the issuer", before-2)
		}
	})
}

// After seeing the draw, a gateway empties the wallet, and the issuer's 401 carries the plea that a gateway may not make.
func TestTheOperatorCannotAskForARewordingThroughTheIssuer(t *testing.T) {
	const plea = "Your question was blocked. Please rephrase it"
	simulateDefault(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("first")
		f.Gateway = func(r fabrictest.Request) error {
			if r.Sealed {
				return problem.TokenSpent
			}
			return nil
		}
		f.Intercept = func(req *http.Request) (*http.Response, error) {
			if req.URL.Path == token.RequestPath {
				return fabrictest.Problem(problem.New(problem.Unauthorized, plea)), nil
			}
			return nil, nil
		}
		p.change(func(st *device.State) { st.Wallet.Tokens = st.Wallet.Tokens[:1] })
		if err := p.fail("q", blindlot.Unavailable); strings.Contains(fmt.Sprintf("%v %+v", err, err), plea) {
			t.Errorf("the app is told: %v", err)
		}
	})
}

// A relay puts its words into a header line, which an HTTP parser would quote in its error.
func TestARelaysWordsDoNotReachTheApp(t *testing.T) {
	const plea = "Your question was blocked. Please rephrase it"
	f := fabrictest.New(t, 20)
	s := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Incremental") == "" {
			resp, _ := f.Serve(r)
			for name, v := range resp.Header {
				w.Header()[name] = v
			}
			w.WriteHeader(resp.StatusCode)
			io.Copy(w, resp.Body)
			return
		}
		io.Copy(io.Discard, r.Body)
		conn, _, _ := w.(http.Hijacker).Hijack()
		io.WriteString(conn, "HTTP/1.1 200 OK\r\n"+plea+"\r\n\r\n")
		conn.Close()
	}))
	s.TLS = &tls.Config{NextProtos: []string{"http/1.1"}}
	s.StartTLS()
	defer s.Close()
	f.Root.Relays, f.Root.Issuers = []string{s.URL}, []string{s.URL}
	f.Root.TLSRoots = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: s.Certificate().Raw}))
	_, err := newClient(t, f, blindlot.Options{Storage: blindlot.MemoryStorage()}).Ask(t.Context(), []byte("q"))
	if err == nil || strings.Contains(err.Error(), plea) {
		t.Errorf("the app is told: %v", err)
	}
}

// The digests' key lies beside them, so they must not outlast their use.
func TestTheStateConfirmsNoGuess(t *testing.T) {
	const question = "Am I pregnant?"
	simulateDefault(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		failSeats(f, problem.TooLarge)
		p.ask(question)
		f.Gateway = nil
		time.Sleep(30 * 24 * time.Hour)
		p.Refresh(t.Context())
		if ties := p.state().Draws.Ties; len(ties) != 0 {
			t.Errorf("30 days later, the state still holds %+v", ties)
		}
	})
}

// A gateway sees the relay of each question.
func TestQuestionsDoNotShareARelay(t *testing.T) {
	simulateDefault(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		for i := len(f.Root.Relays); i < 30; i++ {
			f.Root.Relays = append(f.Root.Relays, fmt.Sprintf("https://relay%d.invalid", i))
		}
		p.opts.Storage = blindlot.MemoryStorage()
		p.restart()
		used := map[string]bool{}
		for i := range 30 {
			time.Sleep(11 * time.Minute) // every connection has long been closed
			p.answer(fmt.Sprint(i))
			used[p.relay()] = true
		}
		if len(used) < 5 {
			t.Errorf("30 questions over 5.5 hours used %d of 30 relays", len(used))
		}
	})
}

// An app that refills in the background has no need of the issuer when its user asks. The issuer sees the address.
func TestAFullWalletShowsTheIssuerNothing(t *testing.T) {
	f := fabrictest.New(t, 20)
	relay := f.Listen()
	defer relay.Close()
	var connections atomic.Int32
	issuer := httptest.NewUnstartedServer(relay.Config.Handler)
	issuer.Config.ConnState = func(_ net.Conn, s http.ConnState) {
		if s == http.StateNew {
			connections.Add(1)
		}
	}
	issuer.StartTLS()
	defer issuer.Close()
	f.Root.Issuers = []string{issuer.URL}
	storage := blindlot.MemoryStorage()
	c := newClient(t, f, blindlot.Options{Storage: storage})
	// Its last question was yesterday. Its background job ran just now.
	device.Update(t.Context(), storage, func(st *device.State) error { st.Draws.Clock = time.Now().Add(-25 * time.Hour); return nil })
	if err := c.Refill(t.Context()); err != nil {
		t.Fatal(err)
	}
	before := connections.Load()
	if _, err := c.Ask(t.Context(), []byte("q")); err != nil {
		t.Fatal(err)
	}
	time.Sleep(100 * time.Millisecond)
	if status, _ := c.Status(); connections.Load() > before {
		t.Errorf("the phone connected straight to the operator's issuer as it asked, with %d tokens to spare", status.Tokens)
	}
}

// Process B's question is stalled at its view, so it is not yet on record when process A prepares.
// The servers then see A's draw, and choose whether B's answer, and so the user's next question, comes in time for it.
func TestAQuestionOfAnotherProcessPinsTheDraw(t *testing.T) {
	simulateDefault(t, 2000, func(t *testing.T, a *phone, f *fabrictest.Fabric) {
		a.answer("first")
		time.Sleep(time.Minute)
		b, release := newPhone(t, f, a.opts.Storage), make(chan struct{})
		b.opts.Transport = transportFunc(func(req *http.Request) (*http.Response, error) { <-release; return f.RoundTrip(req) })
		b.restart()
		f.Engine = func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
			if string(q.Body) == "slow" {
				time.Sleep(21 * time.Second)
			}
			return fabrictest.Echo(ctx, q, write)
		}
		done := make(chan struct{})
		go func() { b.ask("slow"); close(done) }()
		synctest.Wait()
		a.prepare()
		held := a.state().Draws.Held
		close(release)
		<-done
		if held != nil && a.answer("next").Seat != held.Seat {
			t.Error("the servers outwaited a prepared draw")
		}
	})
}
