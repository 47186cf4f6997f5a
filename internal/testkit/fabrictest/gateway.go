package fabrictest

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/testkit/streamtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/stream"
	"larchmere.example/blindlot/internal/wire/token"
)

// A Request is what a gateway can see.
type Request struct {
	Relay  string // its host name
	Seat   uint32
	Sealed bool // a question, as opposed to a request for the bundle
}

// A Question is what a node can see.
type Question struct {
	Seat uint32
	Head bhttp.Request
	Body []byte
	// Reply is the head of the answer, which an engine may change before its first write.
	Reply bhttp.Response
}

// A Writer sends one sealed chunk of an answer.
type Writer func(content string) error

// Echo answers with the question.
func Echo(_ context.Context, q *Question, write Writer) error { return write(string(q.Body)) }

func (f *Fabric) gateway(req *http.Request) (*http.Response, error) {
	sealed, err := io.ReadAll(req.Body)
	if err != nil {
		return nil, err
	}
	mode, _ := outer.ModeOf(req.Header.Get("Content-Type"))
	opener := ohttp.NewRequestOpener(func(uint8) *ohttp.PrivateKey { return f.gatewayKey }, mode)
	head, content, err := bhttp.ParseRequest(must(opener.Append(nil, sealed, true)))
	if err != nil {
		return nil, err
	}
	outer := must(opener.Response())
	whole := func(reply []byte) (*http.Response, error) {
		return Reply(http.StatusOK, mode.ResponseType(), must(outer.Append(nil, reply, true))), nil
	}

	var to envelope.Header
	if head.Path == exchange.BundlePath {
		to.Seat = must(exchange.ParseSeat(content))
	} else {
		to = must(envelope.ParseHeader(content))
	}
	if f.Gateway != nil {
		if err := f.Gateway(Request{req.URL.Host, uint32(to.Seat), head.Path == exchange.AskPath}); err != nil {
			return whole(exchange.Refusal(err, true))
		}
	}
	key := f.key(to.Seat)
	if head.Path == exchange.BundlePath {
		return whole(exchange.BundleReply(f.bundle(to.Seat, key)))
	}
	if to.KeyID != key.ID() {
		return whole(exchange.StaleKeyReply(f.bundle(to.Seat, key), true))
	}
	t := must(token.ParseAuthorization(head.Header.Get("authorization")))
	if err := f.spend(t); err != nil {
		return whole(exchange.Refusal(err, false))
	}

	resp := Reply(http.StatusOK, mode.ResponseType(), nil)
	r, w := io.Pipe()
	resp.Body = r
	stop := context.AfterFunc(req.Context(), func() { w.CloseWithError(req.Context().Err()) })
	out := &pulser{Writer: w, begun: make(chan struct{})}
	if !f.NoPulse {
		go out.beat(req)
	}
	go func() {
		defer stop()
		defer out.begin()
		w.CloseWithError(f.node(req.Context(), to.Seat, key.Open(to.Seat, t.Digest()), content, streamtest.NewWriter(out, outer)))
	}()
	return resp, nil
}

// A pulser is a reply on its way through a relay, which sends pulses until it begins.
type pulser struct {
	io.Writer
	once  sync.Once
	begun chan struct{}
}

func (p *pulser) begin() { p.once.Do(func() { close(p.begun) }) }

func (p *pulser) Write(b []byte) (int, error) {
	p.begin()
	return p.Writer.Write(b)
}

func (p *pulser) beat(req *http.Request) {
	for {
		select {
		case <-p.begun:
			return
		case <-req.Context().Done():
			return
		case <-time.After(outer.PulseEvery):
			Pulse(req, false)
		}
	}
}

func (f *Fabric) node(ctx context.Context, seat attest.Seat, opener *envelope.RequestOpener, sealed []byte, out *streamtest.Writer) (err error) {
	q := &Question{Seat: uint32(seat), Reply: bhttp.Response{Status: http.StatusOK}}
	if q.Head, q.Body, err = bhttp.ParseRequest(must(opener.Append(nil, sealed, true))); err != nil {
		return err
	}
	var (
		answer *bhttp.Encoder
		layers = stream.Chain{must(opener.Response()), (&bhttp.Response{Status: http.StatusOK}).Encoder(bhttp.Indeterminate)}
	)
	seal := func(content string, end bool) []byte {
		if answer == nil {
			answer = q.Reply.Encoder(bhttp.Indeterminate)
		}
		return must(layers.Append(nil, must(answer.Append(nil, []byte(content), end)), end))
	}
	output := make(chan struct{})
	started := sync.OnceFunc(func() { close(output) })
	var pulse sync.WaitGroup
	pulse.Go(func() { // a node that is slow to start says so each second, unless it is out of service
		for state, _ := f.Log.Manifest().Seat(seat); state != manifest.Out; {
			select {
			case <-output:
				return
			case <-time.After(time.Second):
				_, _ = out.Write(must(layers.Append(nil, nil, false))) // the engine's own write will fail too
			}
		}
	})
	write := func(content string) error {
		started()
		pulse.Wait()
		_, err := out.Write(seal(content, false))
		return err
	}
	err = f.Engine(ctx, q, write)
	started()
	pulse.Wait()
	if err != nil {
		return io.EOF // the body ends cleanly, as a hostile relay would have it
	}
	return out.End(seal("", true))
}

func (f *Fabric) key(seat attest.Seat) *envelope.PrivateKey {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.keys[seat] == nil {
		f.keys[seat] = must(envelope.GenerateKey())
	}
	return f.keys[seat]
}

func (f *Fabric) bundle(seat attest.Seat, key *envelope.PrivateKey) []byte {
	v := f.view(0, 1)
	_, release := f.Log.Manifest().Seat(seat)
	quote := attest.Quote{
		Seat: seat, Measurement: release, HPKEKey: key.Public(), Checkpoint: v.Checkpoint,
		Expiry: time.Now().Add(30 * time.Minute).Truncate(time.Second),
	}
	if f.Forge != nil {
		return f.Forge(quote)
	}
	return f.Sign(quote)
}

func (f *Fabric) spend(t token.Token) error {
	if err := TokenKey().Public().Verify(t); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.spent[t.Digest()] && !f.NoLedger {
		return problem.TokenSpent
	}
	f.spent[t.Digest()] = true
	return nil
}
