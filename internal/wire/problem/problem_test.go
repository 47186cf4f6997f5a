package problem

import (
	"strings"
	"testing"
	"unicode"
)

func TestReleasedPhonesSendAQuestionOfUncertainBlameNoFurther(t *testing.T) {
	if body := string(New(ModelFailed, "why").Body()); body != `{"type":"urn:blindlot:problem:rejected","detail":"why","uncertain":true}` {
		t.Error(body)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(502, []byte("<html>Bad Gateway</html>"))
	f.Add(400, New(Malformed, "\x1b[2J\n").Body())
	f.Fuzz(func(t *testing.T, status int, body []byte) {
		e := Parse(status, body)
		if text := e.Error(); e.Code == "" || len(text) > 3*maxText || strings.ContainsFunc(text, unicode.IsControl) {
			t.Fatalf("got %q", text)
		}
	})
}
