package light

import (
	"context"
	"net/http"
	"strings"

	"larchmere.example/blindlot/drill/light/lean"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/wallet"
	"larchmere.example/blindlot/internal/wire/token"
)

// A Visit posts a request for tokens to the issuers, with the client's hedges, repeats and errors. It must not be called on the loop.
type Visit func(ctx context.Context, via *lean.Transport, header http.Header, body []byte) (reply []byte, err error)

// visit is the phone's Visit.
func (p *Phone) visit(ctx context.Context, via *lean.Transport, header http.Header, body []byte) (reply []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, wallet.VisitLimit)
	defer cancel()
	var fields strings.Builder
	_ = header.Write(&fields) // a Builder does not fail
	err = p.await(ctx, func(r *run, done func(error)) *call.Update {
		r.transport, r.batch = via, lean.Request{Path: token.RequestPath, Fields: fields.String(), Body: body}
		r.call = p.device.Begin(p.now(), r, question.Call{Goal: question.Issue, Size: len(body) + len(header.Get("Authorization"))})
		r.done = func(err error) {
			reply = r.signed
			done(r.call.VisitError(err))
		}
		return r.call.Load()
	})
	return reply, err
}
