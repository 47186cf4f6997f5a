// Added to every program of both peers.
package main

import (
	"bytes"
	"crypto/sha256"
	"log/slog"
	"net/http"
)

// Logs are off, and idle connections are kept. Both favour the peer.
func init() {
	slog.SetLogLoggerLevel(slog.LevelError)
	transport := http.DefaultTransport.(*http.Transport)
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost, transport.Proxy = 0, 4096, nil
}

func answer(question []byte) []byte {
	digest := sha256.Sum256(question)
	return bytes.Repeat(digest[:], 32)
}

// fullDuplex keeps a proxy from cutting a reply that begins before it has read the request's end.
func fullDuplex(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.NewResponseController(w).EnableFullDuplex()
		next.ServeHTTP(w, r)
	})
}
