package gateway

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/serve"
)

const (
	// placesPath is where a gateway gives another the addresses of its nodes, as []api.Place in JSON.
	placesPath    = "/v1/places"
	maxPlacesSize = 8 << 20
	// placesPace is both the least time between two calls and the longest wait for one.
	placesPace = time.Second
)

// peerDirectories asks other gateways where the nodes are, while the controller cannot say.
type peerDirectories struct {
	client *http.Client
	list   func() []serve.Endpoint
	calls  int
	asked  time.Time
}

// ask returns the next peer's addresses, or none if it fails or the last was asked just now.
func (p *peerDirectories) ask(ctx context.Context) (places []api.Place) {
	peers := p.list()
	if len(peers) == 0 || time.Since(p.asked) < placesPace {
		return nil
	}
	p.calls, p.asked = p.calls+1, time.Now()
	ctx, cancel := context.WithTimeout(ctx, placesPace)
	defer cancel()
	resp, err := serve.Call(ctx, p.client, http.MethodGet, peers[p.calls%len(peers)].URL(placesPath), nil)
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	if json.NewDecoder(io.LimitReader(resp.Body, maxPlacesSize)).Decode(&places) != nil {
		return nil
	}
	return places
}

func (s *seats) servePlaces(w http.ResponseWriter, _ *http.Request) {
	var places []api.Place
	for number, seat := range *s.table.Load() {
		places = append(places, api.Place{Seat: number, Addr: seat.addr})
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(places) // the peer asks again
}
