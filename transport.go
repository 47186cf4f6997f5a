package blindlot

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"larchmere.example/blindlot/internal/phone/http1"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// Limits on the connections that are kept between requests.
const (
	maxIdle  = 32
	idleTime = 30 * time.Second
)

var dialer = net.Dialer{Timeout: raceLimit, KeepAlive: -1}

// NewTransport returns a transport with the default one's settings, for an app that must change how it dials.
// It follows no proxy setting, and sends nothing that tells one device from another. It costs more CPU than the default.
func (c *Config) NewTransport() *http.Transport {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	return &http.Transport{
		DialContext:         dialer.DialContext,
		TLSClientConfig:     tlsConfig(c.tlsRoots()),
		TLSHandshakeTimeout: raceLimit,
		Protocols:           protocols,
		DisableCompression:  true,
		WriteBufferSize:     16 << 10, // one TLS record
		MaxIdleConnsPerHost: maxIdle / 2,
		IdleConnTimeout:     idleTime,
	}
}

// newTransport returns the default transport under a trust root, which is c's or a successor.
func (c *Config) newTransport(root *trustroot.Root) *http1.Transport {
	authorities := c.tlsRoots
	if root.TLSRoots != c.root.TLSRoots {
		authorities = root.CertPool
	}
	return &http1.Transport{Dial: dialer.DialContext, TLS: tlsConfig(authorities()), ConnectTime: 2 * raceLimit, IdleTime: idleTime, MaxIdle: maxIdle}
}

// TLS only wraps Oblivious HTTP here, and the inner layer is the one that must last for decades, so the
// handshake is the cheapest. Sessions are not resumed: that would let a relay link visits across networks.
func tlsConfig(authorities *x509.CertPool) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.CurveP256},
		RootCAs: authorities, DynamicRecordSizingDisabled: true,
	}
}

// NetworkChanged drops idle connections. An app that is told of a new network, or that wakes from sleep,
// can call it to save the next question finding out that they are dead.
func (c *Client) NetworkChanged() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.early != nil {
		c.early.drop()
		c.early = nil
	}
	if c.transport != nil {
		c.transport.Retire()
		c.transport = nil
	}
}

// follow notes the trust root in force, whose successor may name other authorities for TLS.
func (c *Client) follow(root *trustroot.Root) {
	c.mu.Lock()
	changed := root.TLSRoots != c.root.TLSRoots
	c.root = root
	c.mu.Unlock()
	if changed {
		c.NetworkChanged()
	}
}

func (c *Client) roundTripper() http.RoundTripper {
	if c.opts.Transport != nil {
		return c.opts.Transport
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.transport == nil {
		c.transport = c.config.newTransport(c.root)
	}
	return c.transport
}

// do makes a POST, or a GET if there is no body. It follows no redirect.
func (c *Client) do(ctx context.Context, url string, header http.Header, body io.Reader) (*http.Response, error) {
	resp, err := send(ctx, c.roundTripper(), url, header, body)
	if err == nil {
		c.noteLoad(resp)
	}
	return resp, err
}

func send(ctx context.Context, via http.RoundTripper, url string, header http.Header, body io.Reader) (*http.Response, error) {
	method := http.MethodPost
	if body == nil {
		method = http.MethodGet
	} else {
		askReceipt(ctx, header)
	}
	req, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	header["User-Agent"] = []string{""}
	req.Header = header
	return refusal.RoundTrip(via, req)
}

// neverSent reports whether a request failed for want of a connection.
func neverSent(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "dial"
}

// offline is the fault for a request that got no reply.
func offline(err error) *fault { return blamed(blameLink, Offline, err) }

// readBody returns a successful reply's bounded body, and closes it.
func readBody(resp *http.Response, limit int) ([]byte, error) {
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK && resp.StatusCode != http.StatusPartialContent {
		return nil, unexpected(resp)
	}
	body, err := readAll(io.LimitReader(resp.Body, int64(limit)+1), min(resp.ContentLength, int64(limit)))
	if err != nil {
		return nil, offline(err)
	}
	if len(body) > limit {
		return nil, blamed(blamePath, Unavailable, fmt.Errorf("a reply is over %d bytes", limit))
	}
	return body, nil
}

// readAll is io.ReadAll for about as many bytes as expected, which may be negative.
func readAll(r io.Reader, expected int64) ([]byte, error) {
	b := bytes.NewBuffer(make([]byte, 0, max(expected, 0)+bytes.MinRead))
	_, err := b.ReadFrom(r)
	return b.Bytes(), err
}

// checkReply returns the fault in a relay's reply, unless it is an encapsulated response.
func checkReply(resp *http.Response, mode ohttp.Mode) *fault {
	if resp.StatusCode != http.StatusOK || resp.Header.Get("Content-Type") != mode.ResponseType() {
		return unexpected(resp)
	}
	return nil
}

func unexpected(resp *http.Response) *fault {
	if resp.StatusCode < http.StatusBadRequest || resp.StatusCode == http.StatusNetworkAuthenticationRequired {
		return offline(fmt.Errorf("something other than the service answered, with status %d: perhaps a captive portal", resp.StatusCode))
	}
	f := refused(problem.Read(resp))
	if f.blame == blameSeat || f.blame == blameBusy {
		f.blame = blamePath // outside the encapsulation, nobody knows the seat
	}
	f.retryAfter, _ = refusal.Wait(resp)
	return f
}

// public turns the failure of a call that is not a question into the error for the app.
func public(ctx context.Context, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(ctx.Err(), context.Canceled):
		return &Error{Canceled, ctx.Err()}
	default:
		return faultOf(err).err
	}
}
