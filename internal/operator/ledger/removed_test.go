package ledger_test

import (
	"maps"
	"os"
	"slices"
	"testing"

	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/simhost"
)

func TestAnOperatorLearnsWhomAnyReplicaRefuses(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		b := r.replicas[1]
		want := mtls.Removed{{Role: mtls.Gateway, Name: "stolen"}: 2}
		r.must(os.WriteFile(string(b.Config.TLS.Authorities[0].Cert), slices.Concat(r.party.CertPEM, want.PEM()), 0o600))
		r.restart(b)
		r.replicas[0].Stop()
		operator, replicas := r.party.Identity(mtls.Operator, "operator"), b.Config.Shard.Replicas
		r.eventually("learned of the removal", func() bool {
			got, err := ledger.AskKnown(simhost.Context(t), operator, replicas)
			return err == nil && len(got) == 2 && maps.Equal(got[0].Removed, want)
		})
		if _, err := ledger.AskKnown(simhost.Context(t), operator, replicas[:1]); err == nil {
			t.Error("a dead replica passed for one that refuses nobody")
		}
		if _, err := ledger.AskKnown(simhost.Context(t), r.party.Identity(mtls.Relay, "relay"), replicas); err == nil {
			t.Error("a relay was told")
		}
	})
}
