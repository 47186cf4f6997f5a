package controller

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// viewDelay is the least time that a cosigned checkpoint needs to reach a phone and be used.
const viewDelay = 5 * time.Second

// CheckSigning says why phones that hold root would refuse a replica's checkpoints.
func CheckSigning(root *trustroot.Root, s log.Signing) error {
	if !slices.ContainsFunc(root.Log.Keys, func(k checkpoint.LogKey) bool { return slices.Contains(s.Keys, k.KeyHash()) }) {
		return errors.New("it signs with none of the root's log keys")
	}
	asked := 0
	for _, w := range root.Witnesses {
		if slices.Contains(s.Witnesses, w) {
			asked++
		}
	}
	if asked < root.WitnessQuorum {
		return fmt.Errorf("it asks %d of the root's witnesses, and %d must cosign", asked, root.WitnessQuorum)
	}
	if every := time.Duration(s.Recosign); every+viewDelay > root.ManifestAge() {
		return fmt.Errorf(`its "recosign" is %v, and phones would take no checkpoint older than %v`, every, root.ManifestAge())
	}
	return nil
}
