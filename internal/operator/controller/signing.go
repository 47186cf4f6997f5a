package controller

import (
	"errors"
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// CheckSigning says why phones that hold root would refuse every checkpoint of a replica.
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
	return nil
}
