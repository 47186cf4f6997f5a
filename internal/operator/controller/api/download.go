package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/server/session"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// ReleasesPath followed by a measurement is where a platform gives other platforms a binary.
const ReleasesPath = "/v1/releases/"

// A download may take any time, but not stall for stallPatience within any stallUnit bytes.
const (
	stallPatience = 20 * time.Second
	stallUnit     = 256 << 10
)

// readyHeader tells a caller on a session to ask for the binary again, on a connection of its own.
const readyHeader = "Blindlot-Binary-Ready"

var errReady = errors.New("the binary does not fit in a session")

// Wanted asks the controller where a platform of some zone can get a release.
type Wanted struct {
	Release attest.Measurement `json:"release"`
	Zone    string             `json:"zone"`
}

// A Source answers Wanted.
type Source struct {
	// Addr is that of a platform that has the release, if one is free.
	Addr string `json:"addr,omitempty"`
	// Retry is the time over which platforms should spread their next try.
	Retry config.Duration `json:"retry"`
}

// SendBinary answers a request with the file at path, if uploads has room. A server that
// shared its link among all who ask would finish for none of them, and a queue would outlast their patience.
// Over a session it only says whether it would, so that a platform that is refused has cost no handshake.
func SendBinary(w http.ResponseWriter, r *http.Request, path string, uploads *Uploads) {
	f, err := os.Open(path)
	if err != nil {
		respond.Problem(w, problem.New(problem.NotFound, "this server does not hold that binary"))
		return
	}
	defer f.Close()
	if session.Carries(r) && uploads.promise() {
		w.Header().Set(readyHeader, "1")
		return
	}
	if session.Carries(r) || !uploads.begin() {
		respond.Problem(w, problem.New(problem.Overloaded, "this server is sending other binaries"))
		return
	}
	defer uploads.end()
	for err == nil { // the caller checks the digest, so a failure needs no report
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(stallPatience))
		_, err = io.CopyN(w, f, stallUnit)
	}
}

// Download passes a release's binary to store. It takes it from another platform if it can, so
// that a fleet's capacity to spread a release doubles as it goes, and waits while all who have it are busy.
func (c *Client) Download(ctx context.Context, wanted Wanted, digest Digest, store func(io.Reader) error) error {
	for {
		source, _ := callNext[Source](ctx, c, "source", wanted, readPatience) // without one, the log's replicas serve
		if source.Addr != "" {
			err := download(ctx, c.platforms, serve.Endpoint{Addr: source.Addr}.URL(ReleasesPath+wanted.Release.String()), digest, store)
			c.platforms.CloseIdleConnections()
			if err == nil {
				return nil
			}
		}
		err := c.Binary(ctx, digest, store)
		if !errors.Is(err, problem.Overloaded) {
			return err
		}
		if err := sleep.For(ctx, rand.N(max(time.Duration(source.Retry), LeastInterval))); err != nil {
			return err
		}
	}
}

// Binary passes a published binary to store, from the first replica that has it whole. It asks the
// followers in a random order and the leader last, and stops at one that is busy.
func (c *Client) Binary(ctx context.Context, digest Digest, store func(io.Reader) error) error {
	var errs []error
	leader, order := c.leader.Load(), slices.Clone(c.known.all())
	last := len(order) - 1
	order[leader], order[last] = order[last], order[leader]
	rand.Shuffle(last, func(i, j int) { order[i], order[j] = order[j], order[i] })
	for _, at := range order {
		err := download(ctx, c.http, at.URL(Prefix+binaryPath(digest)), digest, store)
		if errors.Is(err, errReady) && c.binaries != nil {
			err = download(ctx, c.binaries, at.URL(Prefix+binaryPath(digest)), digest, store)
			c.binaries.CloseIdleConnections()
		}
		if err == nil || errors.Is(err, problem.Overloaded) {
			return err
		}
		errs = append(errs, err)
	}
	return fmt.Errorf("no log replica gave binary %x: %w", digest, errors.Join(errs...))
}

// download gives store a reader that fails at its end if the bytes are wrong.
func download(ctx context.Context, client *http.Client, url string, digest Digest, store func(io.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stall := time.AfterFunc(stallPatience, cancel)
	defer stall.Stop()
	resp, err := serve.Call(ctx, client, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.Header.Get(readyHeader) != "" {
		return errReady
	}
	return store(Checked(progress{resp.Body, stall}, digest))
}

// A progress puts off a timer whenever it is read.
type progress struct {
	io.Reader
	stall *time.Timer
}

func (p progress) Read(b []byte) (int, error) {
	p.stall.Reset(stallPatience)
	return p.Reader.Read(b)
}
