package cluster

import (
	"net"
	"os"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
)

func open(t *testing.T, dir string, note func(string)) (*Home, *trustroot.Root) {
	t.Helper()
	h, err := Open(dir, 3, note)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { h.Close() })
	root, err := rootfile.Load(h.Folder.Device())
	if err != nil {
		t.Fatal(err)
	}
	return h, root
}

func refused(t *testing.T, dir, why string) {
	t.Helper()
	if _, err := Open(dir, 3, nil); err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("want an error with %q, got %v", why, err)
	}
}

func TestFolderIsHeldByOneProcess(t *testing.T) {
	dir := t.TempDir()
	open(t, dir, nil)
	refused(t, dir, "in use")
}

func TestResumeMovesOnlyForAnotherCluster(t *testing.T) {
	dir := t.TempDir()
	first, before := open(t, dir, nil)
	first.lock.Close() // its claim on the ports stays, as another cluster's would

	moved := false
	second, after := open(t, dir, func(string) { moved = true })
	if !second.Resumed || !moved || after.Relays[0] == before.Relays[0] || after.Log.Keys[0] != before.Log.Keys[0] {
		t.Errorf("resumed %t, moved %t, from %v to %v", second.Resumed, moved, before, after)
	}

	// A listener with no claim may be one of this cluster's own servers, started by hand.
	l, err := net.Listen("tcp", second.Topology.With(mtls.Log)[0].Addr())
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	second.Close()
	refused(t, dir, "a port of log-1 is taken")
}

func TestOnlyAnUnfinishedCreationIsThrownAway(t *testing.T) {
	dir := t.TempDir()
	first, before := open(t, dir, nil)
	first.Close()
	topology := first.Folder.Topology()

	os.Rename(topology, topology+".elsewhere")
	refused(t, dir, "choose another folder")

	os.Rename(topology+".elsewhere", topology+".creating")
	if second, after := open(t, dir, nil); second.Resumed || after.Fleet == before.Fleet {
		t.Error("a cluster that was never finished was resumed")
	}
}
