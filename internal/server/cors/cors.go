// Package cors lets the pages of an app's own origins call a relay or an issuer, as the Fetch standard's CORS protocol says.
//
// It guards nothing, since any program but a browser can call those servers. It never allows credentials, so no cookie can mark a device.
package cors

import (
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
)

// Origins are those whose pages may read a server's responses, each as a browser sends it.
type Origins []string

var originForm = regexp.MustCompile(`^([a-z][a-z0-9+.-]*)://(?:[a-z0-9_.-]+|\[[0-9a-f:]+\])(:[1-9][0-9]{0,4})?$`)

// Validate refuses an entry that no browser would send, and that would therefore never match.
func (o Origins) Validate() error {
	for _, origin := range o {
		parts := originForm.FindStringSubmatch(origin)
		if parts == nil || slices.Contains([]string{"http:80", "https:443"}, strings.Join(parts[1:], "")) {
			return fmt.Errorf(`origins: %q is not one such as "https://app.example": use lower case, and no path, wildcard or default port`, origin)
		}
	}
	return nil
}

func (o Origins) allow(req *http.Request) bool { return slices.Contains(o, req.Header.Get("Origin")) }

// Preflight reports whether req is a browser's request for leave, on behalf of an allowed page. [Grant] answers it.
func (o Origins) Preflight(req *http.Request) bool {
	return req.Method == http.MethodOptions && o.allow(req)
}

// Grant answers a preflight. The response also needs [Origins.Fields].
func Grant(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Access-Control-Allow-Headers", "Authorization, *") // the wildcard does not cover that one
	w.Header().Set("Access-Control-Max-Age", "7200")                   // the longest that Chromium keeps it
}

// Fields returns what every response to req must carry, refusals included.
func (o Origins) Fields(req *http.Request) http.Header {
	switch {
	case len(o) == 0:
		return nil
	case o.allow(req):
		return http.Header{
			"Access-Control-Allow-Origin":   {req.Header.Get("Origin")},
			"Access-Control-Expose-Headers": {"*"},
			"Vary":                          {"Origin"},
		}
	case req.Method == http.MethodGet:
		return http.Header{"Vary": {"Origin"}} // or a cache in front could give a page the response that a phone got
	default:
		return nil
	}
}

// Handler answers preflights, and adds the fields to each response of next.
func (o Origins) Handler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		maps.Copy(w.Header(), o.Fields(req))
		if o.Preflight(req) {
			Grant(w, req)
			return
		}
		next.ServeHTTP(w, req)
	})
}
