package witness

import (
	"bytes"
	"context"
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

	"larchmere.example/blindlot/internal/server/dial"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/checkpoint"
)

const (
	callTimeout  = 2 * time.Second
	maxPeerReply = 1 << 20
)

// A circle is the other witnesses, and the means to call them.
type circle struct {
	peers  []Peer
	client *http.Client
	quorum Quorum
	// depositors also has former peers, of whom nothing is asked.
	depositors []depositor
}

func (w *witness) peers() []Peer { return w.circle.Load().peers }

func hasKey(peers []Peer, key checkpoint.WitnessKey) bool {
	return slices.ContainsFunc(peers, func(p Peer) bool { return p.Key == key })
}

// meet takes a config's peers, which may include this witness. Nothing may be catching up or cosigning.
func (w *witness) meet(cfg Config, client *http.Client) {
	peers := slices.DeleteFunc(slices.Clone(cfg.Peers), func(p Peer) bool { return p.Key.Public() == w.signer.Key().Public() })
	var earlier []depositor
	if last := w.circle.Load(); last != nil {
		earlier = last.depositors
	}
	w.circle.Store(&circle{peers, client, cfg.Quorum, depositorsWith(peers, earlier, w.env.Now())})
	// The new ones have yet to be given this run's deposit. That carries its incarnation, so the claim stands:
	// another would need more peers than a running witness does.
	w.quorums, w.deposited = quorumsOf(len(peers)), checkpoint.Tree{}
}

// followPeers catches up, and takes each change of the peers until ctx ends. A witness that still waits then asks the new ones.
func (w *witness) followPeers(ctx context.Context) {
	start := func() (stop func()) {
		catching, cancel := context.WithCancel(ctx)
		var running sync.WaitGroup
		running.Go(func() { w.catchUp(catching) })
		return func() { cancel(); running.Wait() }
	}
	stop := start()
	named := func(c Config) serve.Outsiders {
		return serve.Outsiders{Peers: []any{c.Peers, c.Quorum}, Roots: c.PeerRoots}
	}
	serve.FollowOutsiders(ctx, w.env, w.cfg, named, func(next Config) error {
		client, err := peerClient(next)
		if err != nil {
			return err
		}
		if err := w.cosigning.lock(ctx); err != nil {
			return err
		}
		defer w.cosigning.unlock()
		stop()
		w.circle.Load().client.CloseIdleConnections()
		w.meet(next, client)
		w.storeDepositors()
		stop = start()
		return nil
	})
	stop()
}

// call makes one request to a peer, and returns the body of a reply with status 200.
func (w *witness) call(ctx context.Context, p Peer, method, path string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(p.URL, "/")+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	// Every call may be repeated. This says so to net/http, which then tries again if the
	// connection that it kept turns out to be closed.
	req.Header["Idempotency-Key"] = nil
	resp, err := w.circle.Load().client.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(resp.Body, maxPeerReply))
	if resp.StatusCode != http.StatusOK {
		return nil, errors.New(resp.Status)
	}
	return reply, err
}

// peerClient speaks HTTP/1.1, so that a request that times out takes its connection with it.
func peerClient(cfg Config) (*http.Client, error) {
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS13}
	if cfg.PeerRoots != "" {
		pem, err := os.ReadFile(string(cfg.PeerRoots))
		if err != nil {
			return nil, err
		}
		tlsConfig.RootCAs = x509.NewCertPool()
		if !tlsConfig.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s holds no certificate", cfg.PeerRoots)
		}
	}
	return &http.Client{
		Transport:     &http.Transport{DialContext: dial.Context, TLSClientConfig: tlsConfig, TLSHandshakeTimeout: callTimeout, MaxIdleConnsPerHost: 4},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}, nil
}
