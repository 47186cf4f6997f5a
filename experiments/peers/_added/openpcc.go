package main

import (
	"bytes"
	"context"
	"encoding/hex"
	"io"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/openpcc/ohttp"
	"github.com/openpcc/openpcc"
	auth "github.com/openpcc/openpcc/auth/client"
	"github.com/openpcc/openpcc/gateway"
	"github.com/openpcc/openpcc/internal/test/anonpaytest"
	"github.com/openpcc/openpcc/inttest"
)

// newClient deals questions to 64 clients. They are given the development keys, so they start without Sigstore.
func newClient() func([]byte) ([]byte, error) {
	key := gateway.GenerateKeyPair(1, must(hex.DecodeString(os.Getenv("SEED"))), time.Time{}, time.Now().Add(time.Hour))
	auth.CurrencyKey = &anonpaytest.CurrencyKey().PublicKey
	auth.Remote = auth.RemoteConfig{
		OHTTPRelayURLs:          []string{"http://localhost:3100"},
		OHTTPKeyConfigs:         ohttp.KeyConfigs{key.KeyConfig},
		OHTTPKeyRotationPeriods: []gateway.KeyRotationPeriodWithID{{Period: key.Period, KeyID: 1}},
	}
	policy := inttest.LocalDevIdentityPolicy()
	cfg := openpcc.DefaultConfig()
	cfg.APIURL, cfg.APIKey, cfg.PingRouter, cfg.TransparencyIdentityPolicy = "http://localhost:3000", "test-key", false, &policy
	var clients [64]*openpcc.Client
	for i := range clients {
		clients[i] = must(openpcc.NewFromConfig(context.Background(), cfg, openpcc.WithFakeAttestationSecret("123456")))
		time.Sleep(200 * time.Millisecond) // A new wallet sends the bank a burst of requests.
	}
	var turn atomic.Int64
	return func(question []byte) ([]byte, error) {
		request := must(http.NewRequest("POST", "http://confsec.invalid/generate", bytes.NewReader(question)))
		request.Header.Add("X-Confsec-Node-Tags", "test-model")
		reply, err := clients[int(turn.Add(1))%len(clients)].RoundTrip(request)
		if err != nil {
			return nil, err
		}
		defer reply.Body.Close()
		return io.ReadAll(reply.Body)
	}
}
