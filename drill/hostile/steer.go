package hostile

import (
	"context"
	"math/rand/v2"
	"net/http"
	"syscall"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/attest/attester"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/exchange/replies"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
)

// failHonest fails a request for any seat but the adversary's. Each device is
// given one kind of excuse, or all in turn, in case one wins a free draw.
func (k *attack) failHonest(o *opened) reply {
	if k.holds(o.seat) {
		return nil
	}
	refuse := func(code problem.Code) reply { return o.sealed(exchange.Refusal(code, true)) }
	excuses := []reply{
		refuse(problem.SeatUnavailable), refuse(problem.Busy), refuse(problem.LedgerUnavailable), refuse(problem.TokenSpent),
		o.sealed(replies.StaleKey([]byte("no bundle"), true)),
		func() (*http.Response, error) { return nil, syscall.ECONNRESET },
		func() (*http.Response, error) {
			return respond(o.req, http.StatusServiceUnavailable, problem.ContentType, outgoing.Body(problem.Overloaded)), nil
		},
	}
	if own := int(o.device % uint64(len(excuses)+3)); own < len(excuses) {
		return excuses[own]
	}
	return excuses[rand.IntN(len(excuses))]
}

// failSelectively is failHonest, except that a third of the devices get enough answers to keep
// their alarm quiet. The others soon space their draws, which would hide a free redraw.
func (k *attack) failSelectively(o *opened) reply {
	switch {
	case o.device%3 != 0:
		return k.failHonest(o)
	case k.holds(o.seat) || rand.IntN(4) == 0:
		return nil
	}
	return o.sealed(exchange.Refusal(problem.Busy, true))
}

// keysPerSeat is how many identities each compromised node makes for itself.
const keysPerSeat = 100

// duplicateIdentities answers for every honest seat with one of many keys that
// are quoted by a compromised seat's root key.
func (k *attack) duplicateIdentities(ctx context.Context) (tactic, error) {
	seen, err := k.look(ctx)
	if err != nil {
		return tactic{}, err
	}
	var forgers []func(attest.Seat) []byte
	for seat, rootKey := range k.seats {
		genuine, err := k.realBundle(ctx, seen.log.Manifest().Gateway.Epoch, seat)
		if err != nil {
			return tactic{}, err
		}
		for n := range keysPerSeat {
			key, err := envelope.GenerateKey()
			if err != nil {
				return tactic{}, err
			}
			k.forged.Store(key.ID(), "a compromised seat's quote")
			forgers = append(forgers, func(drawn attest.Seat) []byte {
				cert, quote := attest.CertificateOf(genuine), genuine.Quote
				quote.HPKEKey = key.Public()
				switch n % 4 {
				case 1: // the quote claims the seat that was drawn
					quote.Seat = drawn
				case 2: // so does the certificate, under its old signature
					quote.Seat, cert.Seat = drawn, drawn
				case 3: // or under an authority of the adversary's own
					own := attester.NewAuthoritySigner([32]byte{1})
					quote.Seat, cert = drawn, own.Enrol(own.Certify(cert.Fleet, drawn, cert.RootKey), cert.Chip)
				}
				return k.sign(rootKey, seat, cert, quote)
			})
		}
	}
	return offering(func(o *opened) []byte {
		if k.holds(o.seat) || len(forgers) == 0 {
			return nil
		}
		return forgers[rand.IntN(len(forgers))](o.seat)
	}), nil
}
