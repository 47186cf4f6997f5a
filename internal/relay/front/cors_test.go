package front

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/server/cors"
)

func TestOnlyAListedOriginMayReadAnyKindOfResponse(t *testing.T) {
	const listed = "https://app.example"
	for major, protocol := range map[int]string{1: "http/1.1", 2: "h2"} {
		dial := startServer(t, &Server{Origins: cors.Origins{listed}}, protocol)
		transport := &http.Transport{ForceAttemptHTTP2: true, DialTLSContext: func(context.Context, string, string) (net.Conn, error) {
			conn, _ := dial()
			return conn, nil
		}}
		defer transport.CloseIdleConnections()
		for _, origin := range []string{listed, listed + ".evil", "null", ""} {
			for _, c := range []struct {
				method, path, mediaType string
				status                  int
			}{
				{http.MethodOptions, "/v1/ohttp", "", 200},
				{http.MethodGet, viewPath, "", 200},
				{http.MethodPost, "/v1/ohttp", "message/ohttp-chunked-req", 200},
				{http.MethodPost, "/v1/ohttp", "text/plain", 400},
			} {
				req, _ := http.NewRequest(c.method, "https://relay.invalid"+c.path, strings.NewReader(c.mediaType))
				req.Header = http.Header{"Origin": {origin}, "Content-Type": {c.mediaType}}
				resp, err := transport.RoundTrip(req)
				if err != nil {
					t.Fatal(err)
				}
				io.Copy(io.Discard, resp.Body)
				h, allowed := resp.Header, origin == listed
				if resp.ProtoMajor != major || resp.StatusCode != c.status ||
					strings.Join(h.Values("Access-Control-Allow-Origin"), ",") != map[bool]string{true: listed}[allowed] ||
					(h.Get("Access-Control-Expose-Headers") == "*") != allowed ||
					(h.Get("Access-Control-Allow-Headers") != "") != (allowed && c.method == http.MethodOptions) ||
					h.Get("Access-Control-Allow-Credentials") != "" || c.method == http.MethodGet && h.Get("Vary") != "Origin" {
					t.Errorf("%v from %q: %s %s, with %v", c, origin, resp.Proto, resp.Status, h)
				}
			}
		}
	}
}
