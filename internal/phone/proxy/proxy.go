// Package proxy serves the OpenAI chat API on loopback, in front of the client.
//
// It runs on the user's own machine and sees questions in the clear. It spends the user's tokens, so it
// answers only programs on this machine, and no web page of another origin.
package proxy

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"strings"

	"larchmere.example/blindlot"
)

// Model is the one name that /v1/models lists. The release decides which model really answers.
const Model = "blindlot"

// Garbage is how many bytes the proxy's process should let gather. Little is live in it, so by default
// every few photos would start a collection.
const Garbage = 32 << 20

// CheckAddress refuses a listening address that other machines could reach.
func CheckAddress(addr string) error {
	if _, _, err := net.SplitHostPort(addr); err != nil {
		return err
	}
	if !loopback(addr) {
		return fmt.Errorf("%q is not a loopback address, such as 127.0.0.1:8080: questions reach the proxy unencrypted", addr)
	}
	return nil
}

func loopback(hostport string) bool {
	host, _, err := net.SplitHostPort(hostport)
	if err != nil {
		host = strings.Trim(hostport, "[]")
	}
	ip, _ := netip.ParseAddr(host) // a name gives the zero address, which is not loopback
	return ip.IsLoopback() || strings.EqualFold(host, "localhost")
}

// A Client is what the proxy needs of a *blindlot.Client.
type Client interface {
	http.RoundTripper
	Prepare()
}

// Handler returns the API.
func Handler(c Client) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/chat/completions", func(w http.ResponseWriter, r *http.Request) { chat(c, w, r) })
	mux.HandleFunc("POST /v1/prepare", func(w http.ResponseWriter, _ *http.Request) {
		c.Prepare()
		w.WriteHeader(http.StatusNoContent)
	})
	mux.HandleFunc("GET /v1/models", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, `{"object":"list","data":[{"id":"`+Model+`","object":"model","created":0,"owned_by":"blindlot"}]}`)
	})
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		writeError(w, http.StatusNotFound, "not-found", "The proxy serves POST /v1/chat/completions, POST /v1/prepare and GET /v1/models.")
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		if foreign(r) {
			writeError(w, http.StatusForbidden, "forbidden", "The proxy does not answer web pages of other origins.")
			return
		}
		mux.ServeHTTP(w, r)
	})
}

// foreign reports whether a browser sent r for another origin's page.
// The check of Host stops a page whose own name has been made to resolve to loopback.
func foreign(r *http.Request) bool {
	origin, site := r.Header.Get("Origin"), r.Header.Get("Sec-Fetch-Site")
	return !loopback(r.Host) ||
		origin != "" && origin != "http://"+r.Host ||
		site != "" && site != "same-origin" && site != "none"
}

func chat(c Client, w http.ResponseWriter, r *http.Request) {
	resp, err := c.RoundTrip(r)
	if err != nil {
		fail(w, err)
		return
	}
	defer resp.Body.Close()
	contentType := resp.Header.Get("Content-Type")
	if media, _, _ := mime.ParseMediaType(contentType); media == "text/event-stream" {
		w.Header().Set("Content-Type", contentType)
		w.WriteHeader(resp.StatusCode)
		copyEvents(w, resp.Body)
		return
	}
	// Nothing leaves until the answer is whole, so a broken one becomes a plain error.
	body, err := io.ReadAll(http.MaxBytesReader(nil, resp.Body, blindlot.MaxAnswer))
	if err != nil {
		fail(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(resp.StatusCode)
	_, _ = w.Write(body) // a caller that has gone needs no error
}

func fail(w http.ResponseWriter, err error) {
	code := blindlot.CodeOf(err)
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		code = blindlot.TooLarge
	}
	status := http.StatusServiceUnavailable
	switch code {
	case blindlot.Rejected:
		status = http.StatusBadRequest
	case blindlot.TooLarge:
		status = http.StatusRequestEntityTooLarge
	case blindlot.Unauthorized:
		status = http.StatusUnauthorized
	case blindlot.QuotaExceeded:
		status = http.StatusTooManyRequests
	case blindlot.StorageFailed, blindlot.InvalidConfig:
		status = http.StatusInternalServerError
	default:
		if code.Refusal() {
			status = http.StatusBadGateway
		}
	}
	// The client has already tried for as long as is useful. An SDK that retries anyway wins no new draw.
	w.Header().Set("X-Should-Retry", strconv.FormatBool(code == blindlot.Interrupted))
	writeError(w, status, string(code), err.Error())
}

func writeError(w http.ResponseWriter, status int, code, message string) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_, _ = w.Write(errorBody(code, message)) // a caller that has gone needs no error
}

func errorBody(code, message string) []byte {
	body, _ := json.Marshal(map[string]any{"error": map[string]any{ // strings always encode
		"type": "blindlot_error", "code": code, "message": message, "param": nil,
	}})
	return body
}
