package survey

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/ohttp"
)

// A Fetcher returns the bundle of a seat in a region, whose name is empty if the approval gives none.
type Fetcher func(ctx context.Context, region string, seat attest.Seat) ([]byte, error)

// ThroughRelays fetches bundles with the request that a phone makes. It tries each of the region's relays in turn, from any one.
func ThroughRelays(client *http.Client, log *view.Snapshot) Fetcher {
	return func(ctx context.Context, region string, seat attest.Seat) (bundle []byte, err error) {
		relays := log.Root().Relays
		for _, in := range log.Root().Regions() {
			if in.Name == region {
				relays = in.Relays
			}
		}
		for _, i := range rand.Perm(len(relays)) {
			if bundle, err = fetch(ctx, client, relays[i], log.Manifest().Gateway.Config, seat); err == nil {
				break
			}
		}
		return bundle, err
	}
}

func fetch(ctx context.Context, client *http.Client, relay string, keyConfig []byte, seat attest.Seat) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	key, err := ohttp.ParseKeyConfig(keyConfig)
	if err != nil {
		return nil, err
	}
	sealer, err := ohttp.NewRequestSealer(key, ohttp.Plain)
	if err != nil {
		return nil, err
	}
	body, sealErr := sealer.Append(nil, exchange.BundleRequest(seat), true)
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, trustroot.At(relay, exchange.OHTTPPath), bytes.NewReader(body))
	if err := errors.Join(sealErr, err); err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", ohttp.Plain.RequestType())
	resp, err := client.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	sealed, readErr := io.ReadAll(io.LimitReader(resp.Body, 2*exchange.HardwareReplySize))
	message, openErr := sealer.Response().Append(nil, sealed, true)
	head, bundle, err := bhttp.ParseResponse(message)
	if errors.Join(readErr, openErr, err) != nil || !exchange.IsBundle(&head) {
		return nil, fmt.Errorf("relay %s gave none", relay)
	}
	return bundle, nil
}
