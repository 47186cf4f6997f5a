package scenario_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/testkit/simdisk"
	"larchmere.example/blindlot/internal/testkit/world"
)

func TestMain(m *testing.M) { world.Main(m) }

const spendsHeld = "blindlot_ledger_spends_held"

// eraseAndFill also takes away the journal's segments, which would have room for an hour's spends.
func eraseAndFill(d *simdisk.Disk) (heal func()) {
	filepath.WalkDir(d.Dir(), func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Ext(path) == ".segment" {
			return os.Remove(path)
		}
		return nil
	})
	return d.Fill()
}

func TestAShardVotesAndRefillsFromMemoryWhileItsDisksFail(t *testing.T) {
	for name, harm := range map[string]func(*simdisk.Disk) func(){"full": eraseAndFill, "hung": (*simdisk.Disk).Hang} {
		t.Run(name, func(t *testing.T) {
			fleet.Run(t, fleet.Options{}, func(f *fleet.Fleet) {
				phone, replicas := f.NewPhone(fleet.PhoneOptions{}), f.Machines(mtls.Ledger)
				ask := func() {
					for range 10 {
						began := time.Now()
						if phone.MustAsk(); time.Since(began) > time.Second {
							t.Errorf("a question took %v", time.Since(began))
						}
						time.Sleep(500 * time.Millisecond)
					}
				}
				ask()
				third, failing := replicas[2], replicas[:2]
				third.Kill()
				heals := []func(){harm(failing[0].Disk), harm(failing[1].Disk)}
				ask()
				for _, m := range failing {
					if m.Ready() == nil {
						t.Errorf("%s is ready", m.Name)
					}
				}

				third.Wipe()
				third.Start()
				time.Sleep(2 * time.Second)
				if held, want := third.Metric(spendsHeld), failing[0].Metric(spendsHeld); third.Ready() != nil || held < want || want < 10 {
					t.Errorf("the third replica holds %v of %v spends, and says %v", held, want, third.Ready())
				}

				// Once the journals are whole again, they carry the seals and the spends through a planned stop.
				for _, heal := range heals {
					heal()
				}
				f.AwaitHealthy(10 * time.Second)
				want := failing[0].Metric(spendsHeld)
				third.Kill()
				for _, m := range failing {
					m.Stop()
				}
				for _, m := range failing {
					m.Start()
				}
				time.Sleep(3 * time.Second)
				held := failing[0].Metric(spendsHeld)
				if ask(); held < want || f.Status().Ledger.Breaks > 0 {
					t.Errorf("a replica holds %v of %v spends, after %d breaks", held, want, f.Status().Ledger.Breaks)
				}
			})
		})
	}
}
