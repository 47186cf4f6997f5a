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
	"strings"
	"time"
)

const (
	callTimeout  = 2 * time.Second
	maxPeerReply = 1 << 20
)

var errNotFound = errors.New("404 Not Found")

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
	resp, err := w.client.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(resp.Body, maxPeerReply))
	switch resp.StatusCode {
	case http.StatusOK:
		return reply, err
	case http.StatusNotFound:
		return nil, errNotFound
	}
	return nil, errors.New(resp.Status)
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
		Transport:     &http.Transport{TLSClientConfig: tlsConfig, TLSHandshakeTimeout: callTimeout, MaxIdleConnsPerHost: 4},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}, nil
}
