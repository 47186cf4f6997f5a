package ledger

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
)

func TestAKeyInUseIsFoundThoughTheConfigLeavesItOut(t *testing.T) {
	dir := t.TempDir()
	for id, text := range []string{"11", "00"} {
		if err := os.WriteFile(filepath.Join(dir, KeyFile(uint16(id))), []byte(strings.Repeat(text, 32)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for check, want := range map[ledgerterms.KeyCheck]bool{KeyCheck([32]byte{}): true, 7: false, 0: false} {
		ring, err := openKeyring([]DigestKey{{File: config.Path(filepath.Join(dir, KeyFile(0)))}})
		if err != nil {
			t.Fatal(err)
		}
		open := []manifest.LedgerEpoch{{DigestKey: 1, RawChecks: string(ledgerterms.DigestChecks{1: check}.Marshal())}}
		if err := ring.reread(open, func(keyChecks) error { return nil }); err != nil {
			t.Fatal(err)
		}
		if err := ring.covers(open); (err == nil) != want {
			t.Errorf("with the check value %x in the log: %v", check, err)
		}
	}
}
