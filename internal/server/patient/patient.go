// Package patient gets a server's own requests through a relay or an issuer that is overloaded.
package patient

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"syscall"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// A Transport is for callers that are few and must get through, such as monitors. It sends a request again
// several times a second while it is refused, or its connection is reset, until the request's context ends.
type Transport struct{ *http.Transport }

// RoundTrip implements http.RoundTripper.
func (p Transport) RoundTrip(req *http.Request) (*http.Response, error) {
	hasBody := req.Body != nil && req.Body != http.NoBody
	for {
		resp, cause := p.Transport.RoundTrip(req)
		refused := errors.Is(cause, syscall.ECONNRESET)
		if cause == nil {
			_, refused = refusal.Wait(resp)
		}
		if !refused || hasBody && req.GetBody == nil {
			return resp, cause
		}
		if cause == nil {
			cause = problem.Read(resp)
			_ = resp.Body.Close()
		}
		err := sleep.For(req.Context(), 50*time.Millisecond+rand.N(200*time.Millisecond))
		req = req.Clone(req.Context())
		if err == nil && hasBody {
			req.Body, err = req.GetBody()
		}
		if err != nil {
			return nil, errors.Join(cause, err)
		}
	}
}
