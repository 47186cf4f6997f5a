package relay

import (
	"path/filepath"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/viewtest"
)

// By the relay's wall clock, which is slow, the cosignatures are new throughout.
func TestARelayThatHasNotHeardTheLogVouchesForNothing(t *testing.T) {
	slow := time.Now()
	fleet := viewtest.NewFleet(4, slow)
	cfg := mirror.Config{TrustRoot: config.Path(filepath.Join(t.TempDir(), "root.json")), Logs: []serve.Endpoint{{Name: "log", Addr: mtlstest.FreeAddr(t)}}}
	if err := configfile.Save(string(cfg.TrustRoot), fleet.Root); err != nil {
		t.Fatal(err)
	}
	m, err := mirror.New(cfg, mtlstest.New(t).Identity(mtls.Relay, "relay"), config.Path(t.TempDir()), serve.NewEnv("relay"))
	if err != nil {
		t.Fatal(err)
	}
	entries, _ := fleet.Log.Contents()
	_, empty := m.Draft()
	for _, ago := range []time.Duration{40 * time.Second, 0} {
		if err := m.Adopt(t.Context(), empty.With(entries), fleet.Log.Note(slow), time.Now().Add(-ago)); err != nil {
			t.Fatal(err)
		}
		if got := (views{m, func() time.Time { return slow }}).Stands(fleet.Log.Size()); got != (ago == 0) {
			t.Errorf("%v after the last word, a view stands: %v", ago, got)
		}
	}
}
