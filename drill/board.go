package drill

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"syscall"
	"time"

	"larchmere.example/blindlot/drill/control"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/timing"
)

// A board is where a host shows facts to the run's other processes, over HTTP:
//
//	GET /clock         the time
//	GET /fact/NAME     a fact, as soon as it holds
//	GET /notes/SHARE   what this host's nodes opened of a share's questions, once the run is over
//	GET /control       a connection to the control's forwarder
type board struct {
	host  *Host
	notes *notebook

	mu    sync.Mutex
	facts map[string]*fact

	// These are set before factFinished is posted.
	start time.Time
	found []record.Record // what the host itself knows of the promises
}

type fact struct {
	holds chan struct{}
	value any
}

const (
	factReady    = "ready"
	factStart    = "start"
	factOldView  = "old-view" // the one that stale phones remember
	factFinished = "finished"
	factLeft     = "left" // its shares need the deployment no longer
)

func factAcknowledged(event int) string { return fmt.Sprint("acknowledged-", event) }

func factLoads(event int) string { return fmt.Sprint("loads-", event) }

func factTargets(event int) string { return fmt.Sprint("targets-", event) }

func newBoard(host *Host, notes string) *board {
	return &board{host: host, notes: &notebook{dir: notes}, facts: map[string]*fact{}}
}

func (b *board) fact(name string) *fact {
	if b.facts[name] == nil {
		b.facts[name] = &fact{holds: make(chan struct{})}
	}
	return b.facts[name]
}

// post makes a fact hold. Only its first value counts.
func (b *board) post(name string, value any) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if f := b.fact(name); f.value == nil {
		f.value = value
		close(f.holds)
	}
}

func (b *board) await(ctx context.Context, name string) bool {
	_, ok := b.read(ctx, name)
	return ok
}

func (b *board) read(ctx context.Context, name string) (value any, ok bool) {
	b.mu.Lock()
	f := b.fact(name)
	b.mu.Unlock()
	select {
	case <-f.holds:
		return f.value, true
	case <-ctx.Done():
		return nil, false
	}
}

// finish lets shares have their notes, with times counted from start. Share 0 also gets found.
func (b *board) finish(start time.Time, found []record.Record) {
	b.start, b.found = start, found
	b.post(factFinished, true)
}

func (b *board) serve(l net.Listener, forwarder http.Handler) (stop func()) {
	mux := http.NewServeMux()
	mux.Handle("GET "+control.Path, forwarder)
	mux.HandleFunc("GET /clock", func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(time.Now()) })
	mux.HandleFunc("GET /fact/{name}", func(w http.ResponseWriter, r *http.Request) {
		if value, ok := b.read(r.Context(), r.PathValue("name")); ok {
			_ = json.NewEncoder(w).Encode(value)
		}
	})
	mux.HandleFunc("GET /notes/{share}", func(w http.ResponseWriter, r *http.Request) {
		share, err := strconv.Atoi(r.PathValue("share"))
		if err != nil || !b.await(r.Context(), factFinished) || b.writeNotes(w, share) != nil {
			panic(http.ErrAbortHandler) // so that some notes are never taken for all
		}
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}
	go server.Serve(l) //nolint:errcheck // it ends by being closed
	return func() { _ = server.Close() }
}

func (b *board) writeNotes(w io.Writer, share int) error {
	notes, err := b.notes.of(share, b.host, b.start)
	if err != nil {
		return err
	}
	found := []byte(record.Header)
	for _, r := range b.found {
		if share == 0 {
			found = record.Append(found, r)
		}
	}
	_, err = (&net.Buffers{found, notes}).WriteTo(w)
	return err
}

// A peer is the address of a host's board.
type peer string

// boards reaches them directly, whatever proxy the environment names.
var boards = &http.Client{Transport: &http.Transport{DialContext: (&net.Dialer{Timeout: 5 * time.Second}).DialContext}}

func (p peer) call(ctx context.Context, method, path string, read func(io.Reader) error) error {
	return fetch(ctx, boards, method, "http://"+string(p)+path, read)
}

func fetch(ctx context.Context, client *http.Client, method, url string, read func(io.Reader) error) error {
	req, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return err
	}
	resp, err := client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", url, resp.Status)
	}
	return read(resp.Body)
}

func into(v any) func(io.Reader) error {
	return func(r io.Reader) error {
		data, err := io.ReadAll(r)
		return errors.Join(err, json.Unmarshal(data, v))
	}
}

// await reads a fact once it holds. The host may not have started yet.
func (p peer) await(ctx context.Context, name string, value any) error {
	for {
		err := p.call(ctx, http.MethodGet, "/fact/"+name, into(value))
		if err == nil || timing.Sleep(ctx, time.Now().Add(200*time.Millisecond)) != nil {
			return err
		}
	}
}

// awaitLeaving returns once the host's shares need the deployment no longer, or the host has ended.
func (p peer) awaitLeaving(ctx context.Context) error {
	const silences = 4 // a failure may be a dial's whole time-out
	for failures := 1; ; failures++ {
		err := p.call(ctx, http.MethodGet, "/fact/"+factLeft, discard)
		if err == nil || errors.Is(err, syscall.ECONNREFUSED) {
			return nil
		}
		if failures == silences || timing.Sleep(ctx, time.Now().Add(200*time.Millisecond)) != nil {
			return err
		}
	}
}

// ahead estimates how far the host's clock is ahead of this one's. It is wrong by at most half
// of the quickest of a few round trips.
func (p peer) ahead(ctx context.Context) (ahead time.Duration, err error) {
	quickest := time.Hour
	for range 8 {
		var theirs time.Time
		sent := time.Now()
		if err := p.call(ctx, http.MethodGet, "/clock", into(&theirs)); err != nil {
			return 0, err
		}
		if trip := time.Since(sent); trip < quickest {
			quickest, ahead = trip, theirs.Sub(sent.Add(trip/2))
		}
	}
	return ahead, nil
}
