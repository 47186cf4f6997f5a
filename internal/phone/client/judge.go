package client

import (
	"net/http"
	"time"

	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/problem"
)

// These give the client's judgement of a failure to another driver of a [question.Machine], so that the two cannot drift apart.

// LinkFault judges a request that got no reply, or whose reply broke off.
func LinkFault(err error, now time.Time) question.Fault { return linkFault(err, now) }

// RelayFault judges a reply from outside the encapsulation.
func RelayFault(resp *http.Response) question.Fault { return relayFault(resp) }

// GatewayFault judges a refusal inside Oblivious HTTP.
func GatewayFault(need question.Need, head *bhttp.Response, content []byte) question.Fault {
	return gatewayFault(need, head, content)
}

// NodeFault judges a problem that the node sealed.
func NodeFault(p *problem.Error) question.Fault { return nodeFault(p) }
