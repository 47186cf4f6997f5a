package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"

	"golang.org/x/net/proxy"
)

// dialTCP returns a socket that reaches a server, through its proxy if it has one.
func (t *Transport) dialTCP(ctx context.Context, to target) (net.Conn, error) {
	if to.proxy == nil {
		return t.config.Dial(ctx, "tcp", to.addr)
	}
	socket, err := t.dialProxy(ctx, to)
	if err != nil {
		return nil, fmt.Errorf("through the proxy at %s: %w", to.proxy.Host, err)
	}
	return socket, nil
}

func (t *Transport) dialProxy(ctx context.Context, to target) (net.Conn, error) {
	if to.proxy.Scheme != "http" && to.proxy.Scheme != "https" {
		socks, err := proxy.FromURL(to.proxy, dialFunc(t.config.Dial))
		if err != nil {
			return nil, err
		}
		return socks.(proxy.ContextDialer).DialContext(ctx, "tcp", to.addr)
	}
	socket, err := t.config.Dial(ctx, "tcp", addrOf(to.proxy))
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	tunnel := socket
	if to.proxy.Scheme == "https" {
		tunnel = tls.Client(socket, &tls.Config{ServerName: to.proxy.Hostname(), MinVersion: tls.VersionTLS12})
	}
	if err := askForTunnel(tunnel, to); err != nil {
		_ = socket.Close()
		return nil, err
	}
	return tunnel, nil
}

func askForTunnel(conn net.Conn, to target) error {
	req := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: to.addr}, Host: to.addr, Header: http.Header{"User-Agent": {UserAgent}}}
	if user := to.proxy.User; user != nil {
		password, _ := user.Password()
		req.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := req.Write(conn); err != nil {
		return err
	}
	// The buffer can be dropped afterwards, because a TLS server does not speak first.
	resp, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxHead)), req) //nolint:bodyclose // its body is the tunnel
	if err != nil {
		return err
	}
	if resp.StatusCode/100 != 2 {
		return fmt.Errorf("it refused a tunnel, with status %d", resp.StatusCode)
	}
	return nil
}

type dialFunc func(ctx context.Context, network, addr string) (net.Conn, error)

func (d dialFunc) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	return d(ctx, network, addr)
}

func (d dialFunc) Dial(network, addr string) (net.Conn, error) {
	return d(context.Background(), network, addr)
}
