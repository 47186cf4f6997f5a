// Package proxy serves OpenAI's API on loopback or a Unix socket, in front of the client.
//
// It runs on the user's own machine and sees questions in the clear. It spends the user's tokens and draws, so it
// answers only that user's programs, and no web page of another origin.
package proxy

import (
	"io"
	"net/http"
	"path"
	"strconv"
	"sync"

	"larchmere.example/blindlot/internal/phone/openai"
	"larchmere.example/blindlot/internal/wire/chat"
)

// Garbage is how many bytes the proxy's process should let gather. Little is live in it, so by default
// every few photos would start a collection.
const Garbage = 32 << 20

// A Client is what the proxy needs of a *blindlot.Client.
type Client interface {
	http.RoundTripper
	Prepare()
}

// Options may be left out.
type Options struct {
	// Key admits whoever sends it as the API key. It comes from LoadKey.
	Key string
	// Account is told of JWTs that the owner's programs send as their API key.
	Account *Account
	// Notices takes a line, once, if a sender's requests have to queue.
	Notices io.Writer
}

type proxy struct {
	Options
	client   Client
	receipts receipts
	advised  sync.Once
}

// Handler returns the API.
func Handler(c Client, opts Options) http.Handler { return &proxy{Options: opts, client: c} }

func (p *proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	if !overUnixSocket(r) && foreign(r) {
		writeError(w, http.StatusForbidden, "forbidden", "The proxy does not answer web pages of other origins.")
		return
	}
	if !p.fromOwner(r) {
		writeError(w, http.StatusUnauthorized, "not-owner",
			"The proxy serves only the user who started it. Use the contents of "+KeyFile+", in its state folder, as the API key.")
		return
	}
	p.Account.offer(apiKey(r))
	folder, last := path.Split(path.Clean("/" + r.URL.Path))
	switch route := openai.RouteOf(r); {
	case route != openai.NoRoute, isTranscription(r):
		p.ask(w, r)
	case r.Method == http.MethodPost && last == "prepare":
		p.client.Prepare()
		w.WriteHeader(http.StatusNoContent)
	case r.Method == http.MethodGet && path.Base(folder) == "receipts":
		p.receipts.serve(w, last)
	default:
		writeError(w, http.StatusNotFound, "not-found", "The proxy serves "+openai.Routes+", besides POST /v1/audio/transcriptions, POST /v1/prepare and GET /v1/receipts/ID.")
	}
}

// foreign reports whether a browser sent r for another origin's page.
// The check of Host stops a page whose own name has been made to resolve to loopback.
func foreign(r *http.Request) bool {
	origin, site := r.Header.Get("Origin"), r.Header.Get("Sec-Fetch-Site")
	return !loopback(r.Host) ||
		origin != "" && origin != "http://"+r.Host ||
		site != "" && site != "same-origin" && site != "none"
}

func writeError(w http.ResponseWriter, status int, code, message string) {
	writeJSON(w, status, openai.ErrorBody(code, message))
}

func writeJSON(w http.ResponseWriter, status int, body []byte) {
	writeWhole(w, status, chat.JSONType, body)
}

// writeWhole sends a body with its length, so that the caller can tell if it is cut.
func writeWhole(w http.ResponseWriter, status int, contentType string, body []byte) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(status)
	_, _ = w.Write(body) // a caller that has gone needs no error
}
