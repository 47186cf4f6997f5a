package witness

import (
	"net/http"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/durable/summed"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
)

func TestARemovedPeerMayDepositForAWeekAcrossRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cfg Config
		cfg.Name, cfg.DataDir = "own", config.Path(t.TempDir())
		start := func(peers ...Peer) *witness {
			cfg.Peers = peers
			w := newWitness(cfg, serve.NewEnv("own"), [32]byte{}, nil, http.DefaultClient)
			w.loadDepositors()
			return w
		}
		old := Peer{Key: notesign.NewWitnessSigner("old", [32]byte{1}).Key()}
		start(old)
		start()
		time.Sleep(formerGrace)
		w := start()
		if !w.mayDeposit(old.Key) {
			t.Error("restarts have locked out a peer that the log may still need")
		}
		if time.Sleep(time.Second); w.mayDeposit(old.Key) || start().mayDeposit(old.Key) {
			t.Error("a removed peer is never locked out")
		}

		key, _ := old.Key.MarshalText()
		firstFormat := `[{"key":"` + string(key) + `","until":"2001-01-01T00:00:00Z"}]`
		err := summed.Write(filepath.Join(string(cfg.DataDir), "depositors"), []byte(firstFormat), 0o600)
		if err != nil || !start().mayDeposit(old.Key) {
			t.Errorf("the file's first format is not read: %v", err)
		}
	})
}
