package transport

import (
	"bytes"
	"testing"

	"larchmere.example/blindlot/internal/testkit/fronttest"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/wire/outer"
)

// A photo is written in 26 pieces, each of which ends in a short datagram. Only the last of them ends a flight.
func TestOnlyTheEndOfAPhotoIsSentTwice(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r, p := party.Start(t), newPhone(t, party)
		r.Echo(t)
		p.tcpHangs.Store(true)
		p.try(get(t.Context(), r.URL("/v1/view?size=9"), urgent)).want(t, fronttest.View(9))
		before, photo := len(p.sentSoFar()), random(400_000)
		p.try(post(t.Context(), r.URL(outer.Path), bytes.NewReader(photo), urgent)).want(t, photo)
		sent, copies := p.sentSoFar()[before:], 0
		for i := 1; i < len(sent); i++ {
			if bytes.Equal(sent[i-1], sent[i]) && len(sent[i]) > 100 { // smaller ones acknowledge the reply
				copies++
			}
		}
		if copies < 1 || copies > 2 {
			t.Errorf("%d datagrams of the photo were sent twice", copies)
		}
	})
}
