package refusal_test

import (
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/refusal"
)

func TestAPatientCallerGetsPastBothKindsOfRefusal(t *testing.T) {
	var hellos, requests atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); requests.Add(1) == 1 {
			refusal.Write(w, refusal.MaxWait)
		} else {
			w.Write(body)
		}
	}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hellos.Add(1) > 1 {
			return nil, nil
		}
		hello.Conn.Write(refusal.Alert(3))
		return nil, errors.Join(io.EOF, hello.Conn.Close())
	}}
	server.StartTLS()
	defer server.Close()
	client := &http.Client{Transport: refusal.Patient{Transport: server.Client().Transport.(*http.Transport)}}
	resp, err := serve.Call(t.Context(), client, http.MethodPost, server.URL, []byte("body"))
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if got, _ := io.ReadAll(resp.Body); string(got) != "body" || requests.Load() != 2 {
		t.Fatalf("got %q after %d requests", got, requests.Load())
	}
}
