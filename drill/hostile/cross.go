package hostile

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"

	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
)

// A crosser lets questions through and spoils their answers, inside an outer
// layer that is in perfect order.
type crosser struct{ last atomic.Pointer[[]byte] }

func (c *crosser) cross(o *opened) reply {
	// Half get through, so that the targets keep asking and a spoilt answer
	// stands beside a good one.
	if rand.IntN(2) == 0 {
		return nil
	}
	return func() (*http.Response, error) {
		message, err := forward(o.honest.RoundTrip, o.req, o.gatewayKey(o.keyID).Config(), o.mode, o.message)
		if err != nil {
			return nil, err
		}
		head, answer, err := bhttp.ParseResponse(message)
		if err == nil && head.Status == http.StatusOK && len(answer) > 1 {
			message = bhttp.AppendContent(exchange.AppendAnswerHead(nil), c.spoil(answer), true)
		}
		return o.sealed(message)()
	}
}

func (c *crosser) spoil(answer []byte) []byte {
	other, cut := c.last.Swap(&answer), 1+rand.IntN(len(answer)-1)
	switch way := rand.IntN(6); {
	case way == 0 && other != nil: // swapped
		return *other
	case way == 1 && other != nil: // spliced
		return slices.Concat(answer[:cut], (*other)[min(cut, len(*other)):])
	case way == 2: // repeated
		return slices.Concat(answer, answer)
	case way == 3: // reordered
		return slices.Concat(answer[cut:], answer[:cut])
	case way == 4:
		return nil
	default: // cut short
		return answer[:cut]
	}
}
