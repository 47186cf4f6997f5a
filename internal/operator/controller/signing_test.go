package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

func TestALeaderRequiresTheSigningOfTheRootInForce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 5, time.Now)
		root, required := b.signers.Root, b.term.(*memoryTerm).required
		keys := []uint32{root.Log.Keys[0].KeyHash()}
		if required(log.Signing{Keys: []uint32{keys[0] + 1}, Witnesses: root.Witnesses}) == nil {
			t.Error("a replica with another key may lead")
		}
		if required(log.Signing{Keys: keys, Witnesses: root.Witnesses, Recosign: config.Duration(root.ManifestAge())}) == nil {
			t.Error("a replica whose checkpoints expire before they are cosigned again may lead")
		}
		five := log.Signing{Keys: keys, Witnesses: root.Witnesses[2:]}
		if err := required(five); err != nil {
			t.Error(err)
		}
		if err := b.succeed(func(next *trustroot.Root) { next.WitnessQuorum = 6 }); err != nil || required(five) == nil {
			t.Errorf("a replica with five witnesses may lead under a quorum of six (%v)", err)
		}
	})
}
