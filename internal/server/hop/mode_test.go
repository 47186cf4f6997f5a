package hop

import (
	"net/http"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/outer"
)

func FuzzRequestMode(f *testing.F) {
	f.Add(outer.Plain.RequestType(), int64(-1))
	f.Add(` Message/OHTTP-Chunked-Req ; a="b"`, int64(MaxRequest))
	f.Fuzz(func(t *testing.T, contentType string, length int64) {
		mode, refusal := RequestMode(&http.Request{ContentLength: length, Header: http.Header{"Content-Type": {contentType}}})
		named, _, _ := strings.Cut(contentType, ";")
		if refusal == nil && (length > MaxRequest || !strings.EqualFold(strings.TrimSpace(named), mode.RequestType())) {
			t.Errorf("%d bytes of %q were taken as %s", length, contentType, mode.RequestType())
		}
	})
}
