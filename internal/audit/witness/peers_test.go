package witness

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
)

// tell gives running witnesses other peers.
func (w *world) tell(peers []Peer, members ...int) {
	for _, i := range members {
		running, _ := w.find(i)
		running.meet(Config{Peers: peers}, running.circle.Load().client)
	}
}

// Two witnesses are dead. The rest learn of an eighth, which cannot help yet.
func TestANewPeerNeedsNoNewClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, sound)
		eight := append(slices.Clone(w.members[0].cfg.Peers), Peer{URL: w.members[5].cfg.Peers[5].URL, Key: notesign.NewWitnessSigner("new", viewtest.Seed()).Key()})
		w.crash(4)
		w.crash(5)
		w.want(4, w.trunk, 0, 1, 2, 3)
		w.tell(eight, 0, 1, 2, 3)
		w.want(4, grow(w.trunk, 1), 0, 1, 2, 3)
	})
}

// Witness 0 learns that it has been overtaken only after the peers have changed.
func TestAClaimThatIsKeptHidesNoTwin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, sound)
		w.want(1, w.trunk, 0)
		w.addTwin()
		time.Sleep(time.Second)
		w.want(1, grow(w.trunk.Fork(2), 1), twin)
		w.tell(slices.Delete(slices.Clone(w.members[0].cfg.Peers), 1, 2), 0, twin)
		w.want(0, grow(w.trunk.Fork(2), 2), 0)
	})
}

func TestARemovedPeerCanStillCosign(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, sound)
		all := w.members[0].cfg.Peers
		w.tell(all[1:], 1, 2, 3, 4, 5)
		w.want(1, w.trunk, 0)
		w.tell(all[1:], 1, 2, 3, 4, 5) // as when only an address or an authority changes
		w.want(1, grow(w.trunk, 1), 0)
		w.tell(all[2:], 2, 3, 4, 5)
		w.want(0, grow(w.trunk, 1), 0)
	})
}

// Two witnesses cosigned entries that the log then lost. The others have gone on past them, and must hear them to start.
func TestPeersOnADeadBranchStrandNoWitnessThatRestarts(t *testing.T) {
	for _, disk := range []func([][]byte) []byte{sameDisk, emptyDisk} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 0, sound)
			w.want(2, grow(w.trunk.Fork(2), 1), 1, 2)
			log := grow(w.trunk.Fork(2), 2)
			w.want(4, log, 0, 3, 4, 5)
			w.setRoute(only(map[int][]int{0: {1, 2, 3, 4}}))
			w.restart(0, disk)
			time.Sleep(time.Second)
			w.want(1, grow(log.Fork(4), 1), 0)
		})
	}
}
