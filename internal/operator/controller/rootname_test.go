package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

func TestTheManifestNamesTheTrustRootInForce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 9, time.Now)
		if err := b.succeed(func(next *trustroot.Root) { next.MinLiveSeats-- }); err != nil {
			t.Fatal(err)
		}
		check := func(m *manifest.Manifest) {
			t.Helper()
			entry, err := b.term.Entry(m.Roots[0])
			if err != nil || m.NamesOtherRoot(entry) || !m.NamesOtherRoot(entry[1:]) {
				t.Errorf("the manifest does not name its successor: %v", err)
			}
		}
		m := amend.Clone(b.state.Load().manifest)
		check(m)

		m.Extensions = nil // as an earlier release logged it
		entry, _ := logentry.Marshal(m)
		if err := b.term.Append(t.Context(), [][]byte{entry}, b.term.State()); err != nil {
			t.Fatal(err)
		}
		s, err := loadState(b.term, Policy{}, b.signers.Root)
		if err != nil {
			t.Fatal(err)
		}
		check(s.manifest)
	})
}
