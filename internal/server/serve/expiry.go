package serve

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot/internal/server/mtls"
)

// ObserveCertificates adds the metrics that say when the first of a server's certificates, and of
// the authorities that it trusts, runs out. The server is not ready once a certificate has.
// Either the files for mutual TLS or those for the public may be absent.
func (e Env) ObserveCertificates(inner mtls.Files, public PublicTLS) error {
	var expiries []func() time.Time
	if inner.Cert != "" {
		id, err := mtls.Load(inner)
		if err != nil {
			return err
		}
		expiries = append(expiries, id.Expiry)
		e.Gauge("blindlot_authority_expiry_timestamp_seconds", "When the first of the TLS authorities that the server trusts runs out.",
			func() float64 { return float64(id.AuthorityExpiry().Unix()) })
	}
	if public.Cert != "" {
		pair, err := mtls.LoadKeyPair(public.Cert, public.Key, e.Renewals)
		if err != nil {
			return err
		}
		expiries = append(expiries, func() time.Time { return pair.Current().Leaf.NotAfter })
	}
	if expiries == nil {
		return nil
	}
	first := func() time.Time {
		return slices.MinFunc(expiries, func(a, b func() time.Time) int { return a().Compare(b()) })()
	}
	e.Gauge("blindlot_certificate_expiry_timestamp_seconds", "When the first of the server's certificates runs out.",
		func() float64 { return float64(first().Unix()) })
	e.Needs("certificate", func() error {
		// TLS goes by the system's clock.
		if end := first(); time.Now().After(end) {
			return fmt.Errorf("it expired at %s", end.UTC().Format(time.RFC3339))
		}
		return nil
	})
	return nil
}

// ObservePeerCertificates returns t with a metric that says when the certificate of each server
// that it calls runs out. It is for another party's servers, whose own metrics are out of sight.
// A second call for an Env replaces the metric of the first.
func (e Env) ObservePeerCertificates(t *http.Transport) http.RoundTripper {
	expiry := prometheus.NewGaugeVec(prometheus.GaugeOpts{
		Name: "blindlot_peer_certificate_expiry_timestamp_seconds", Help: "When the certificate of another party's server runs out.",
	}, []string{"peer"})
	e.Metrics.Unregister(expiry)
	e.Metrics.MustRegister(expiry)
	return &peerObserver{Transport: t, expiry: expiry}
}

type peerObserver struct {
	*http.Transport
	expiry *prometheus.GaugeVec
	// connected holds, by host, the period of reconnectEvery in which it was last called.
	connected sync.Map
}

// reconnectEvery bounds a connection's life, since it shows only the certificate that it began with.
const reconnectEvery = time.Hour

func (o *peerObserver) RoundTrip(r *http.Request) (*http.Response, error) {
	period := time.Now().Truncate(reconnectEvery).Unix()
	if before, seen := o.connected.Swap(r.URL.Host, period); seen && before != period {
		r = r.Clone(r.Context())
		r.Close = true
	}
	resp, err := o.Transport.RoundTrip(r)
	if err == nil && resp.TLS != nil {
		o.expiry.WithLabelValues(r.URL.Host).Set(float64(resp.TLS.PeerCertificates[0].NotAfter.Unix()))
	}
	return resp, err
}
