package gateway

import (
	"log/slog"
	"testing"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
)

func TestTheDirectoryFollowsSeatsWithoutWaitingForItsDisk(t *testing.T) {
	dir, quiet := config.Path(t.TempDir()), slog.New(slog.DiscardHandler)
	storedAddr := func() string { return newDirectory(dir, nil, quiet).stored.Addrs[0] }
	d := newDirectory(dir, nil, quiet)
	for _, addr := range []string{"first:1", "second:1", "third:1"} {
		d.learn([]api.Place{{Addr: addr}})
		if got := d.stored.Addrs[0]; got != addr || storedAddr() != "" {
			t.Fatalf("it has %q for %q, and waited to store %q", got, addr, storedAddr())
		}
	}
	d.close()
	d.keepSaved()
	if got := storedAddr(); got != "third:1" {
		t.Errorf("once the disk was back, it stored %q", got)
	}
}
