package problem

import (
	"strings"
	"testing"
	"unicode"
)

func FuzzParse(f *testing.F) {
	f.Add(502, []byte("<html>Bad Gateway</html>"))
	f.Add(400, []byte(`{"type":"urn:blindlot:problem:malformed","detail":"\u001b[2J\n"}`))
	f.Fuzz(func(t *testing.T, status int, body []byte) {
		e := Parse(status, body)
		if text := e.Error(); e.Code == "" || len(text) > 3*maxText || strings.ContainsFunc(text, unicode.IsControl) {
			t.Fatalf("got %q", text)
		}
	})
}
