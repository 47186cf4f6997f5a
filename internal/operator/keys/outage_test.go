package keys

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"larchmere.example/blindlot/internal/base/durable/summed"
	"larchmere.example/blindlot/internal/server/mtls"
)

func (s *site) restart(i int, emptyDisk bool) {
	m := s.machines[i]
	if m.stop(); emptyDisk {
		must(0, os.RemoveAll(string(m.dir)))
	}
	s.start(i)
}

func (s *site) awaitStored(key Public, indexes ...int) {
	s.t.Helper()
	for _, i := range indexes {
		s.eventually(s.machines[i].Name+" stores the key", func() bool { return s.machines[i].stores(key) })
	}
}

func TestKeysOutliveEveryDiskInTurnWhileTheLogIsDown(t *testing.T) {
	s := newSite(t, "abc")
	s.configured = s.endpoints()
	s.start(0, 1, 2)
	key := s.fresh(nil, 1)[0]
	s.publish(key)
	s.stopLog()
	for i := range s.machines {
		s.restart(i, true)
		s.awaitStored(key, i)
	}
}

func TestAMachineThatRestartsWhileTheLogIsDownKnowsItsPeers(t *testing.T) {
	s := newSite(t, "ab")
	s.start(0, 1)
	key := s.fresh(nil, 1)[0]
	s.publish(key)
	s.stopLog()
	s.restart(0, false)
	s.machines[1].stop()
	must(0, os.Remove(s.machines[1].file(key)))
	s.start(1)
	s.awaitStored(key, 1)
}

// Only the log's folder says that the thief is removed. Every config still lists it.
func TestARemovedMachineGetsNoNewKeyWhileTheLogIsDown(t *testing.T) {
	s := newSite(t, "abc")
	s.configured = s.endpoints()
	s.start(0, 1, 2)
	thief := s.machines[0]
	s.remove(thief.Name)
	must(0, s.Distrust("theft", mtls.Removals{thief.Name: 1}))
	key := s.fresh(nil, 1)[0]
	names := s.publish(key)
	s.stopLog()
	for _, emptyDisk := range []bool{false, true, false} {
		for _, i := range []int{1, 2} {
			s.restart(i, emptyDisk)
			s.awaitStored(key, i)
			s.eventually("an honest peer is given the key", func() bool {
				_, err := Fetch(t.Context(), Gateway, s.machines[3-i].ring.id, s.endpoints()[i:i+1], names[0])
				return err == nil
			})
			if thief.ring.fetch(t.Context(), names, s.endpoints()[1:]); len(thief.ring.missing(names)) == 0 {
				t.Fatalf("the thief has the key after machine %d restarted, with an empty disk: %v", i, emptyDisk)
			}
		}
	}
}

func TestTheFirstFormatOfStoredPeersIsStillRead(t *testing.T) {
	dir := t.TempDir()
	must(0, summed.Write(filepath.Join(dir, "key-peers"), []byte(`{"machines":[{"name":"a"},{"name":"b","addr":"b:1"}],"removed":{"c":2}}`), 0o600))
	p := openPeers("a", dir, nil)
	if got := p.roster(); !slices.Equal(p.others(), got.Machines[1:]) || got.Machines[1].Addr != "b:1" || got.Removed["c"] != 2 {
		t.Errorf("read %+v", got)
	}
}
