package controller

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/server/serve"
)

func (c *controller) serveClock(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set(founding.Header, "1")
	_ = json.NewEncoder(w).Encode(c.env.Now()) // a caller that has gone asks again
}

// peerClocks returns the times of the other replicas that answer.
func peerClocks(ctx context.Context, cfg Config, client *http.Client) []time.Time {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	times := make([]time.Time, len(cfg.Peers))
	var asking sync.WaitGroup
	for i, peer := range cfg.Peers {
		if peer.Name != cfg.Name {
			asking.Go(func() { _ = serve.GetJSON(ctx, client, peer.URL(api.Prefix+"clock"), &times[i]) }) // no answer leaves it zero
		}
	}
	asking.Wait()
	return slices.DeleteFunc(times, time.Time.IsZero)
}

// firstTime dates a new log, which no witness has dated yet, by the median of a majority of the replicas'
// clocks. Of two middle ones it takes the earlier: a key that seems old is replaced, but a promise cannot be shortened.
func (l *leader) firstTime(ctx context.Context) (now time.Time, agreed bool) {
	times := append(l.peerClocks(ctx), l.env.Now())
	slices.SortFunc(times, time.Time.Compare)
	return times[(len(times)-1)/2], 2*len(times) > len(l.cfg.Peers)
}
