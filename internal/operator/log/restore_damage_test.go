package log

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"larchmere.example/blindlot/internal/testkit/simhost"
)

func TestARestoreTakesFromTheWitnessesWhatHasRottedInTheArchive(t *testing.T) {
	last := func(data []byte) int { return len(data) - 1 }
	for name, rot := range map[string]struct {
		file string
		at   func(data []byte) int
	}{
		"a bundle":              {"tile/entries/001", last},
		"the newest entries":    {"head", last},
		"the head's whole file": {"head", nil},
		"the log's signature": {"head", func(data []byte) int {
			return bytes.Index(data, []byte("— "+testOrigin)) + len(testOrigin) + 30
		}},
	} {
		t.Run(name, func(t *testing.T) {
			simhost.Run(t, func(t *testing.T) {
				c, dir := startArchived(t, 600)
				c.stop(0, 1, 2)
				for i := range 3 {
					c.wipe(i)
				}
				path := filepath.Join(dir, rot.file)
				data, err := os.ReadFile(path)
				ok(t, err)
				ok(t, os.Remove(path))
				if rot.at != nil {
					data[rot.at(data)] ^= 1
					ok(t, os.WriteFile(path, data, 0o600))
				}
				a, err := OpenArchiveToRestore(dir)
				ok(t, err)
				_, err = Restore(simhost.Context(t), c.configs[0], simhost.NewEnv(t, "restore"), a, new(counter))
				ok(t, err)
				c.start(0, 1, 2)
				c.wantAllKept()
			})
		})
	}
}
