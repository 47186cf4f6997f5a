package keys

import (
	"os"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/server/mtls"
)

// remove lists a machine as removed in the coordinator's folder, and in no other.
func (s *site) remove(name string) {
	m := must(s.files.Read())
	m.Authorities[0].Cert = append(m.Authorities[0].Cert, mtls.Removed{{Role: mtls.Gateway, Name: name}: 1}.PEM()...)
	must(0, s.id.Renew(m))
}

func TestKeysThatWereMadeBeforeATheftAreNotOfferedAfterIt(t *testing.T) {
	s := newSite(t, "a")
	s.start(0)
	before := s.fresh(nil, 2)
	must(0, s.Distrust("theft", nil))
	after := s.fresh(nil, 2)
	must(0, s.Distrust("theft", nil)) // a repeat of the order starts nothing anew
	for i, key := range s.fresh(nil, 2) {
		if key.Name() == before[i].Name() || key.Name() != after[i].Name() {
			t.Errorf("%s was offered before the theft, %s after it, and then %s", before[i].Name(), after[i].Name(), key.Name())
		}
	}
}

// The thief stays in the list of machines, as after a replacement, and has open connections to its peers.
func TestARemovedMachineGetsNoKeyThatReplacesAStolenOne(t *testing.T) {
	s := newSite(t, "abc")
	s.start(0, 1, 2)
	thief, removed := s.machines[0], mtls.Removals{"gateway-0": 1}
	stolen := s.fresh(nil, 1)
	listed := s.publish(stolen...)
	s.eventually("the thief has the key", func() bool { return thief.stores(stolen[0]) })
	if err := s.Distrust("theft", removed); err == nil || !strings.Contains(err.Error(), "copy every folder") {
		t.Fatalf("before the log has its new folder: %v", err)
	}
	s.remove(thief.Name)
	must(0, s.Distrust("theft", removed))
	fresh := s.fresh(listed, 3)
	names := s.publish(slices.Concat(stolen, fresh)...)
	thief.ring.fetch(t.Context(), names, s.endpoints()[1:])
	if lacks := thief.ring.missing(names); len(lacks) != len(fresh) {
		t.Errorf("of %d new keys, the thief lacks only %v", len(fresh), lacks)
	}
}

func TestAKeyThatCannotBeReadAtTheStartIsKept(t *testing.T) {
	s := newSite(t, "a")
	s.start(0)
	key, m := s.fresh(nil, 1)[0], s.machines[0]
	s.publish(key)
	m.stop()
	// Not even root can read through a link to a disk that is not mounted yet.
	moved, target := t.TempDir()+"/moved", t.TempDir()+"/target"
	must(0, os.Rename(m.file(key), moved))
	must(0, os.Symlink(target, m.file(key)))
	s.start(0)
	must(m.ring.store(t.Context()))
	must(0, os.Rename(moved, target))
	s.eventually("the machine has its key again", m.ring.Ready)
}
