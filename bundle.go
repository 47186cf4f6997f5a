package blindlot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/problem"
)

// admit verifies the bundle of the question's seat, fetching it if need be.
//
// A bundle serves one question. A node that gave each device a key of its own could otherwise
// tell when the same device came back.
func (q *question) admit(snap *snapshot) (err error) {
	c := q.client
	if q.recipient != nil {
		q.recipient, err = snap.Renew(q.recipient, c.now())
	} else {
		bundle := q.newBundle
		if q.newBundle = nil; bundle == nil {
			if bundle, err = c.fetchBundle(q.ctx, snap, q.pick.Seat); err != nil {
				return err
			}
		}
		q.recipient, err = snap.Admit(attest.Seat(q.pick.Seat), bundle, c.now())
	}
	if err != nil {
		c.relays.leave(c.relays.current(snap.Root().Relays)) // its gateway may be serving an old bundle
		return c.sealFault(err)
	}
	return nil
}

// sealFault is the fault for a seat that cannot be sealed to.
func (c *Client) sealFault(err error) *fault {
	if errors.Is(err, view.Malformed) || errors.Is(err, problem.Malformed) {
		return blamed(blameSeat, UntrustedNode, err)
	}
	return c.refusal(err)
}

// fetchBundle gets a seat's bundle, unverified, inside Oblivious HTTP so that no relay learns the seat.
func (c *Client) fetchBundle(ctx context.Context, snap *snapshot, seat uint32) (bundle []byte, failure error) {
	race[[]byte]{
		among: &c.relays, urls: snap.Root().Relays, slow: c.relayPatience(), allow: c.allow(ctx, relaySlack), reconnect: c.NetworkChanged,
		fetch: func(ctx context.Context, url string) ([]byte, error) { return c.askBundle(ctx, url, snap, seat) },
		judge: func(s server, got []byte, err error) verdict {
			if err == nil {
				c.relays.at.Store(s.at)
				bundle, failure = got, nil
				return best
			}
			if faultOf(err).blame == blameSeat {
				c.relays.at.Store(c.relays.after(s))
				failure = err
				return best // the plan decides whether another relay is worth asking
			}
			failure = worse(failure, err)
			return useless
		},
	}.run(ctx)
	return bundle, failure
}

func (c *Client) askBundle(ctx context.Context, relay string, snap *snapshot, seat uint32) ([]byte, error) {
	outer, err := snap.toGateway(ohttp.Plain)
	if err != nil {
		return nil, err
	}
	request, err := outer.Append(make([]byte, 0, 128), exchange.BundleRequest(attest.Seat(seat)), true)
	if err != nil {
		return nil, err
	}
	resp, err := c.do(ctx, relay+exchange.OHTTPPath, http.Header{"Content-Type": {ohttp.Plain.RequestType()}}, bytes.NewReader(request))
	if err != nil {
		return nil, offline(err)
	}
	defer resp.Body.Close()
	if f := checkReply(resp, ohttp.Plain); f != nil {
		return nil, f
	}
	sealed, err := readBody(resp, 2*exchange.ReplySize)
	if err != nil {
		return nil, err
	}
	var (
		head    bhttp.Response
		content []byte
	)
	reply, err := outer.Response().Append(nil, sealed, true)
	if err == nil {
		head, content, err = bhttp.ParseResponse(reply)
	}
	switch {
	case err != nil:
		return nil, blamed(blamePath, Unavailable, fmt.Errorf("the gateway's reply: %w", err))
	case head.Status != http.StatusOK || len(content) == 0:
		return nil, refused(problem.Parse(head.Status, content))
	default:
		return content, nil
	}
}
