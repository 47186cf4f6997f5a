package main

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
)

// http2 is net/http at each hop, with a goroutine and a timer for each answer.
type http2 struct{}

var anyPeer = mtls.Peer{Role: mtls.Gateway}

func listenHTTP(id *mtls.Identity, h http.HandlerFunc) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	server := &http.Server{Handler: h, TLSConfig: id.ServerConfig(), HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 1 << 16}}
	go func() { must(0, server.ServeTLS(l, "", "")) }()
	return l.Addr().String()
}

func (http2) source(id *mtls.Identity) string {
	return listenHTTP(id, func(w http.ResponseWriter, r *http.Request) {
		must(io.Copy(io.Discard, r.Body))
		ticks, buf := time.Tick(pace), make([]byte, chunkSize)
		for range chunks - 1 {
			must(w.Write(chunk(buf)))
			w.(http.Flusher).Flush()
			<-ticks
		}
		must(w.Write(chunk(buf)))
	})
}

// poster returns a function that posts over one of n connections.
func poster(id *mtls.Identity, addr string, n int) func(body io.Reader, got func([]byte)) {
	conns := make([]*http.ClientConn, n)
	for i := range conns {
		conns[i] = must(id.Transport(anyPeer).NewClientConn(background, "https", addr))
	}
	return func(body io.Reader, got func([]byte)) {
		req := must(http.NewRequest(http.MethodPost, "https://"+addr, body))
		req.ContentLength = int64(len(question))
		resp, err := conns[rand.N(n)].RoundTrip(req)
		must(0, err)
		defer resp.Body.Close()
		for buf := make([]byte, 1<<10); ; {
			n, err := resp.Body.Read(buf)
			if n > 0 {
				got(buf[:n])
			}
			if err != nil {
				return
			}
		}
	}
}

func (http2) forwarder(id *mtls.Identity, source string) string {
	post := poster(id, source, sources)
	return listenHTTP(id, func(w http.ResponseWriter, r *http.Request) {
		post(r.Body, func(p []byte) {
			must(w.Write(p))
			w.(http.Flusher).Flush()
		})
	})
}

func (http2) asker(id *mtls.Identity, forwarder string) func(func([]byte)) {
	post := poster(id, forwarder, askerConns)
	return func(got func([]byte)) { post(bytes.NewReader(question), got) }
}
