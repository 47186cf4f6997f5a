package patient_test

import (
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"larchmere.example/blindlot/internal/server/patient"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/refusal"
)

func TestAPatientCallerGetsPastBothKindsOfRefusal(t *testing.T) {
	var hellos, requests atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); requests.Add(1) == 1 {
			respond.Overloaded(w, refusal.MaxWait)
		} else {
			w.Write(body)
		}
	}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hellos.Add(1) > 1 {
			return nil, nil
		}
		hello.Conn.(*net.TCPConn).SetLinger(0)
		return nil, errors.Join(io.EOF, hello.Conn.Close())
	}}
	server.StartTLS()
	defer server.Close()
	client := &http.Client{Transport: patient.Transport{Transport: server.Client().Transport.(*http.Transport)}}
	resp, err := client.Post(server.URL, "text/plain", strings.NewReader("body"))
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if got, _ := io.ReadAll(resp.Body); string(got) != "body" || requests.Load() != 2 {
		t.Fatalf("got %q after %d requests", got, requests.Load())
	}
}

func TestAPatientCallerRepeatsARequestWhoseBodyIsEmpty(t *testing.T) {
	var requests atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if requests.Add(1) == 1 {
			respond.Overloaded(w, 1)
		}
	}))
	defer server.Close()
	client := &http.Client{Transport: patient.Transport{Transport: server.Client().Transport.(*http.Transport)}}
	if _, err := serve.Get(t.Context(), client, server.URL); err != nil {
		t.Error(err)
	}
}
