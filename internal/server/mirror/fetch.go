package mirror

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/singleflight"

	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// maxFetches bounds the load that monitors, or long absent phones, can put on the log.
	maxFetches = 4
	fetchTime  = 10 * time.Second
	// viewPatience is how long a view waits for tiles. A proxy in front takes a server that is silent for a second for dead.
	viewPatience = 600 * time.Millisecond
	// hedgeDelay is how long a replica has before the next is asked too.
	hedgeDelay = 250 * time.Millisecond
)

var (
	errNoTile    = problem.New(problem.Unavailable, "no log replica gave that part of the log")
	errNotStored = problem.New(problem.Unavailable, "this relay has not stored that part of the log yet")
)

// A lane carries the fetches of one kind of caller, so that no kind waits behind another.
type lane struct {
	// joined joins requests for the same tile, and slots has a place for each that may run at once.
	joined singleflight.Group
	slots  chan struct{}
}

// onDemand returns a reader that fetches the tiles that it lacks, as strangers' requests may make it.
// It waits for patience in all. A fetch goes on after that, and leaves its tile for whoever asks next.
func (m *Mirror) onDemand(e edge, l *lane, patience time.Duration) reader {
	deadline := time.Now().Add(patience)
	return reader{e, &m.tiles, func(t tlog.Tile, sound func([]byte) bool) ([]byte, error) {
		select {
		case fetched := <-l.joined.DoChan(tiles.Path(t), func() (any, error) { return m.fetch(l, t, sound) }):
			return fetched.Val.([]byte), fetched.Err
		case <-time.After(time.Until(deadline)):
			return nil, errNoTile
		}
	}}
}

// fetch returns the first copy of a tile or bundle that a replica gives and that is sound.
// A relay looks on its disk first, and for a phone nowhere else.
func (m *Mirror) fetch(l *lane, t tlog.Tile, sound func([]byte) bool) ([]byte, error) {
	ctx, cancel := context.WithTimeout(m.env.Background(), fetchTime)
	defer cancel()
	select {
	case l.slots <- struct{}{}:
		defer func() { <-l.slots }()
	case <-ctx.Done():
		return nil, errNoTile
	}
	if m.keepsHistory && t.L != tiles.Entries {
		if data := m.storedTile(t); sound(data) {
			return data, nil
		}
		if l == &m.forPhones {
			return nil, errNotStored
		}
	}
	return m.hedge(ctx, t, sound)
}

func (m *Mirror) hedge(ctx context.Context, t tlog.Tile, sound func([]byte) bool) ([]byte, error) {
	replicas := m.logs.Load().replicas
	results, order := make(chan []byte, len(replicas)), rand.Perm(len(replicas))
	for failed := 0; failed < len(replicas); {
		if len(order) > 0 {
			go func(replica tiles.Client) {
				data, _ := sourceAt(ctx, replica)(t) // nil on failure, which follow reports
				results <- data
			}(replicas[order[0]])
			order = order[1:]
		}
		select {
		case data := <-results:
			if sound(data) {
				return data, nil
			}
			failed++
		case <-time.After(hedgeDelay):
		}
	}
	return nil, errNoTile
}

func sourceAt(ctx context.Context, replica tiles.Client) source {
	return func(t tlog.Tile) ([]byte, error) {
		_, data, err := replica.Get(ctx, tiles.Path(t), tiles.MaxBundleSize)
		return data, err
	}
}
