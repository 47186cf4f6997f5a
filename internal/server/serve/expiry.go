package serve

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
)

// ObserveCertificates adds the metric that says when the first of a server's certificates runs out:
// the one for mutual TLS, or the one for the public. Either may be absent.
func (e Env) ObserveCertificates(inner mtls.Files, public PublicTLS) error {
	var pairs []*mtls.KeyPair
	for _, files := range []mtls.Files{inner, {Cert: public.Cert, Key: public.Key}} {
		if files.Cert == "" {
			continue
		}
		pair, err := mtls.LoadKeyPair(files.Cert, files.Key)
		if err != nil {
			return err
		}
		pairs = append(pairs, pair)
	}
	if pairs == nil {
		return nil
	}
	e.Gauge("blindlot_certificate_expiry_timestamp_seconds", "When the first of the server's certificates runs out.", func() float64 {
		var ends []time.Time
		for _, pair := range pairs {
			ends = append(ends, pair.Current().Leaf.NotAfter)
		}
		return float64(slices.MinFunc(ends, time.Time.Compare).Unix())
	})
	return nil
}
