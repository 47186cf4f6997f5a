package ledger_test

import (
	"os"
	"path/filepath"
	"testing"

	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestABadSectorInTheRecordOfKeysNeedsOnlyARestart(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		a, tokens := r.replicas[0], r.spend(first, 3)
		a.Stop()
		record := filepath.Join(string(a.Config.DataDir), "digest-keys")
		r.must(os.Remove(record))
		r.must(os.Symlink("/proc/self/mem", record)) // whose first page is not mapped, so that a read fails with EIO
		r.restart(a)
		r.replicas[1].Stop()
		r.refuses(r.gateway, first, problem.TokenSpent, tokens...)
		r.spend(first, 1)
	})
}
