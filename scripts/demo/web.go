package main

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/verify/trustroot"
)

// webLimit ends a demo that was forgotten.
const webLimit = 12 * time.Hour

// runWeb serves the chat page, whose files are in site, for a cluster that it starts with args.
func (d demo) runWeb(ctx context.Context, site string, args []string) error {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer l.Close()
	serve := func(ctx context.Context) error { return d.servePage(ctx, l, site) }
	return d.withCluster(ctx, webLimit, serve, append(args, "--origin", "http://"+l.Addr().String())...)
}

func (d demo) servePage(ctx context.Context, l net.Listener, site string) error {
	device, err := os.ReadFile(d.path("cluster/device.json"))
	var root trustroot.Root
	if err == nil {
		err = json.Unmarshal(device, &root)
	}
	if err != nil {
		return err
	}
	servers := slices.Concat(root.Relays, root.Issuers)
	pins, err := pinsOf(servers, &tls.Config{RootCAs: root.CertPool()})
	if err != nil {
		return err
	}
	fmt.Printf(`
Your usual browser does not trust this cluster's certificates. This opens the page in a new profile that trusts just those keys:

  chromium --user-data-dir=%s --ignore-certificate-errors-spki-list=%s http://%s/

Chrome and Edge take the same flags. Press Ctrl-C to stop.
`, d.path("browser"), strings.Join(pins, ","), l.Addr())

	policy := "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
		"connect-src 'self' " + strings.Join(servers, " ")
	files := http.FileServer(http.Dir(site))
	mux := http.NewServeMux()
	mux.HandleFunc("GET /device.json", func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, d.path("cluster/device.json")) })
	mux.HandleFunc("GET /", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		files.ServeHTTP(w, r)
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(l); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// pinsOf returns the digest of each server's public key, as Chromium takes it.
func pinsOf(servers []string, config *tls.Config) (pins []string, err error) {
	for _, server := range servers {
		conn, err := tls.Dial("tcp", strings.TrimPrefix(server, "https://"), config)
		if err != nil {
			return nil, err
		}
		digest := sha256.Sum256(conn.ConnectionState().PeerCertificates[0].RawSubjectPublicKeyInfo)
		pins = append(pins, base64.StdEncoding.EncodeToString(digest[:]))
		conn.Close()
	}
	return pins, nil
}
