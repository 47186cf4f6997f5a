package witness

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/sign"
)

// Witnesses ask each other GET /latest?nonce=N. The report is a signature over
// the nonce and the stored note, followed by that note. The nonce keeps whoever
// carries the report from replaying an old one.

const (
	nonceSize   = 26 // of rand.Text
	askTimeout  = 2 * time.Second
	firstRetry  = 25 * time.Millisecond
	latestRetry = time.Second
)

type reportKind struct{}

func (reportKind) Purpose() string { return "blindlot witness report v1\n" }

// serveLatest answers while the witness is starting too, or a cluster that
// restarts as a whole would wait for ever. A witness with no state does not
// answer: it must not count as one that has seen nothing.
func (w *witness) serveLatest(rw http.ResponseWriter, r *http.Request) {
	nonce := r.URL.Query().Get("nonce")
	w.mu.Lock()
	stored := w.stored
	w.mu.Unlock()
	switch {
	case len(nonce) != nonceSize:
		http.Error(rw, fmt.Sprintf("the nonce must have %d characters", nonceSize), http.StatusBadRequest)
	case stored == nil:
		http.Error(rw, "this witness has no state yet", http.StatusServiceUnavailable)
	default:
		signature := w.reporter.Sign(w.cfg.Origin, append([]byte(nonce), stored.note...))
		rw.Header().Set("Content-Type", "application/octet-stream")
		_, _ = rw.Write(append(signature[:], stored.note...))
	}
}

// catchUp returns once most of the other witnesses have reported. Any checkpoint
// that a quorum cosigned is then among the heads, or a prefix of one.
func (w *witness) catchUp(ctx context.Context, client *http.Client) {
	peers := slices.DeleteFunc(slices.Clone(w.cfg.Peers), func(p Peer) bool { return p.Key.Public() == w.signer.Key().Public() })
	reports := make(chan head, len(peers))
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, p := range peers {
		asking.Go(func() {
			if h, ok := w.keepAsking(ctx, client, p); ok {
				reports <- h
			}
		})
	}
	var heard []head
	for len(peers) > 0 && len(heard) <= len(peers)/2 {
		select {
		case h := <-reports:
			heard = append(heard, h)
		case <-ctx.Done():
			return
		}
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stored != nil {
		w.addHead(*w.stored)
	}
	for _, h := range heard {
		w.addHead(h)
	}
	if len(w.heads) > 1 && w.heads[0].Size == 0 {
		w.heads = w.heads[1:] // everything extends an empty log
	}
	if w.heads == nil {
		w.env.Log.Error("no state and no peer to learn it from; a witness of a new log must be created first")
	}
}

func (w *witness) keepAsking(ctx context.Context, client *http.Client, p Peer) (head, bool) {
	warned := false
	for wait := firstRetry; ; wait = min(wait*3/2, latestRetry) {
		h, err := w.ask(ctx, client, p)
		if err == nil {
			return h, true
		}
		if wait == latestRetry && !warned && ctx.Err() == nil {
			w.env.Log.Warn("waiting for a peer", "peer", p.Key.Name(), "error", err)
			warned = true
		}
		if sleep.For(ctx, wait) != nil {
			return head{}, false
		}
	}
}

func (w *witness) ask(ctx context.Context, client *http.Client, p Peer) (head, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	nonce := rand.Text()[:nonceSize]
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(p.URL, "/")+"/latest?nonce="+nonce, nil)
	if err != nil {
		return head{}, err
	}
	resp, err := client.Do(req)
	if err != nil {
		return head{}, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return head{}, errors.New(resp.Status)
	}
	report, err := io.ReadAll(io.LimitReader(resp.Body, maxRequestSize))
	if err != nil {
		return head{}, err
	}
	return w.parseReport(p.Key, nonce, report)
}

func (w *witness) parseReport(from checkpoint.WitnessKey, nonce string, report []byte) (head, error) {
	var signature sign.Signature
	note := report[copy(signature[:], report):]
	if !sign.Key[reportKind](from.Public()).Verify(w.cfg.Origin, append([]byte(nonce), note...), signature) {
		return head{}, errors.New("the report is not signed by the peer's key")
	}
	if len(note) == 0 {
		return head{}, nil
	}
	n, err := checkpoint.ParseNote(note)
	if err != nil {
		return head{}, err
	}
	// Without this, one hostile witness could stop the rest with a made-up head.
	h, ok := w.signedHead(n, note)
	if !ok {
		return head{}, errors.New("the peer's checkpoint is not signed by a known key of the log")
	}
	return h, nil
}

func peerClient(cfg Config) (*http.Client, error) {
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS13}
	if cfg.PeerRoots != "" {
		pem, err := os.ReadFile(string(cfg.PeerRoots))
		if err != nil {
			return nil, err
		}
		if tlsConfig.RootCAs = x509.NewCertPool(); !tlsConfig.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s holds no certificate", cfg.PeerRoots)
		}
	}
	return &http.Client{
		Transport:     &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}, nil
}
