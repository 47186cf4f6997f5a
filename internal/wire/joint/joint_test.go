package joint

import (
	"bytes"
	"io"
	"net/http"
	"testing"
)

func FuzzAsk(f *testing.F) {
	f.Add("size=12, root=1")
	f.Add("size=18446744073709551615, root=4294967295, guard")
	f.Add("size=1, root=1, other")
	f.Fuzz(func(t *testing.T, value string) {
		ask, err := ParseAsk(value)
		if err != nil {
			return
		}
		if again, err := ParseAsk(ask.String()); err != nil || again != ask || ask.Guard != (ask.Path() == GuardedPath) {
			t.Errorf("%q is %+v, and then %+v: %v", value, ask, again, err)
		}
	})
}

func TestAnAskWithAnUnknownConditionIsRefused(t *testing.T) {
	for _, value := range []string{"", "size=1", "size=1, root=1, other", "size=-1, root=1", "size=1, root=1, guard=?0"} {
		if ask, err := ParseAsk(value); err == nil {
			t.Errorf("%q is taken as %+v", value, ask)
		}
	}
}

func FuzzTakeView(f *testing.F) {
	f.Add(append(AppendView(nil, []byte("view")), "rest"...))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, body []byte) {
		resp := &http.Response{Header: http.Header{"Content-Type": {ContentType}}, Body: io.NopCloser(bytes.NewReader(body))}
		view, err := TakeView(resp, "inner")
		if err != nil {
			return
		}
		rest, _ := io.ReadAll(resp.Body)
		if !bytes.Equal(append(AppendView(nil, view), rest...), body) || resp.Header.Get("Content-Type") != "inner" {
			t.Errorf("%q became %q and %q", body, view, rest)
		}
	})
}
