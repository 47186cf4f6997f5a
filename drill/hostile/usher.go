package hostile

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// lookTime bounds one reading of the log through an overloaded relay, and lookRest follows it.
const lookTime, lookRest = 10 * time.Second, time.Second

// An usher sees a target past an overloaded relay, as a relay that is part of the attack would.
// Half of the targets have one. The others meet refusals and the attack together, but in a
// heavy overload too few of their questions get as far as a draw.
type usher struct {
	*attack
	honest http.RoundTripper
}

// ushers picks every other target, starting with the first.
func (k *attack) ushers(device uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !slices.Contains(k.targets, device) {
		k.targets = append(k.targets, device)
	}
	return slices.Index(k.targets, device)%2 == 0
}

func (u usher) RoundTrip(req *http.Request) (*http.Response, error) {
	isView := req.URL.Path == "/v1/view"
	if !u.During().Contains(u.now().Duration()) || !isView && !strings.HasSuffix(req.URL.Path, exchange.OHTTPPath) {
		return u.honest.RoundTrip(req)
	}
	var body []byte
	if !isView {
		var err error
		if body, err = readAndClose(req.Body); err != nil {
			return nil, err
		}
		req = withBody(req, body)
	}
	resp, err := u.honest.RoundTrip(req)
	if !turnedAway(resp, err) {
		return resp, err
	}
	var seen []byte
	if isView {
		if seen = u.lastView(req); seen == nil {
			return resp, err
		}
	}
	if err == nil {
		_ = resp.Body.Close()
	}
	if isView {
		return respond(req, http.StatusOK, view.ContentType, seen), nil
	}
	return u.Kept.Transport.RoundTrip(withBody(req, body))
}

// connect opens the ushers' connections, before an overload would have them reset.
func (a *Adversary) connect(ctx context.Context) {
	for _, relay := range a.Root.Relays {
		_, _ = serve.Get(ctx, a.Kept, relay+view.Memory{}.Path(a.Root)) // an usher dials again
	}
}

// turnedAway reports whatever the phone would take for overload: such a reply, a refused QUIC handshake, or a reset.
func turnedAway(resp *http.Response, err error) bool {
	if err != nil {
		return call.Broken(err, transport.Unsent(err), time.Now()).Fault.Cause == question.Overloaded
	}
	_, refused := refusal.Wait(resp)
	return refused
}

// lastView returns the real log as the adversary last saw it, or nil if the target has seen more.
func (u usher) lastView(req *http.Request) []byte {
	if !u.looking.Swap(true) {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), lookTime)
			defer cancel()
			_, _ = u.look(ctx) // the last sighting stands
			time.AfterFunc(lookRest, func() { u.looking.Store(false) })
		}()
	}
	size, _ := strconv.ParseUint(req.URL.Query().Get("size"), 10, 64)
	seen := u.latest.Load()
	if seen == nil || size > seen.cosigned.Size {
		return nil
	}
	return prover.Marshal(seen.genuine(size))
}
