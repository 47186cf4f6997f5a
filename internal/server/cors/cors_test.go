package cors

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestOnlyWhatABrowserSendsIsAnOrigin(t *testing.T) {
	if err := (Origins{"https://app.example", "http://127.0.0.1:5173", "http://[::1]:8080", "chrome-extension://abc", "https://a:80"}).Validate(); err != nil {
		t.Error(err)
	}
	for _, bad := range []string{"", "*", "null", "app.example", "https://app.example/", "https://App.example", "https://*.example", "https://a:443", "http://a:80", "https://a\n"} {
		if (Origins{bad}).Validate() == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}

func TestAPageCanReadARefusalAndItsPreflightIsNotRefused(t *testing.T) {
	const listed = "https://app.example"
	h := Origins{listed}.Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	for _, c := range []struct {
		method, origin, allowed string
		status                  int
	}{
		{http.MethodOptions, listed, listed, 200},
		{http.MethodPost, listed, listed, 503},
		{http.MethodOptions, "https://other.example", "", 503},
		{http.MethodPost, "", "", 503},
	} {
		w, req := httptest.NewRecorder(), httptest.NewRequest(c.method, "/", nil)
		req.Header.Set("Origin", c.origin)
		h.ServeHTTP(w, req)
		granted := strings.Contains(w.Header().Get("Access-Control-Allow-Headers"), "Authorization")
		if w.Code != c.status || w.Header().Get("Access-Control-Allow-Origin") != c.allowed || granted != (c.status == 200) {
			t.Errorf("%v: %d, with %v", c, w.Code, w.Header())
		}
	}
}
