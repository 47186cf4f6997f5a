package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
)

// Whatever the clock and the policy do, a listed epoch never changes, a closed
// one never returns, and the token epoch in use is open, and no later one.
func TestEpochsAreImmutable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type name struct {
			kind   manifest.LedgerKind
			number uint32
		}
		m, now := &manifest.Manifest{Token: manifest.TokenKey{Epoch: 1}}, time.Unix(1_800_000_000, 0)
		seen, lowest := map[name]manifest.LedgerEpoch{}, map[manifest.LedgerKind]uint32{}
		for range 30 {
			now = now.Add(time.Duration(rapid.IntRange(-72, 72).Draw(t, "hours")) * time.Hour)
			Policy{Shards: make([]uint16, rapid.IntRange(1, 4).Draw(t, "shards"))}.openEpochs(m, now, nil)
			for i, e := range m.Ledger {
				if old, ok := seen[name{e.Kind, e.Number}]; ok && !amend.SameEpoch(old, e) || e.Number < lowest[e.Kind] {
					t.Fatalf("epoch %+v changed or reopened", e)
				}
				if seen[name{e.Kind, e.Number}] = e; i == 0 || m.Ledger[i-1].Kind != e.Kind {
					lowest[e.Kind] = e.Number
				}
			}
			_, inUse := m.LedgerEpoch(manifest.Tokens, m.Token.Epoch)
			if _, next := m.LedgerEpoch(manifest.Tokens, m.Token.Epoch+1); !inUse || next {
				t.Fatalf("under token epoch %d, these are open: %v", m.Token.Epoch, m.Ledger)
			}
			m.Token.Epoch += rapid.Uint32Range(0, 1).Draw(t, "rotations")
		}
	})
}

func TestTheNextDigestKeyIsLoggedBeforeAnEpochHangsOnIt(t *testing.T) {
	m, now := &manifest.Manifest{Token: manifest.TokenKey{Epoch: 1}}, time.Unix(1_800_000_000, 0)
	for _, step := range []struct {
		leader Policy
		want   ledgerterms.KeyCheck
	}{
		{Policy{DigestCheck: 70}, 0},
		{Policy{DigestKey: 1, DigestCheck: 71}, 71},
		{Policy{DigestCheck: 70}, 71}, // the other replica may lead again
		{Policy{DigestKey: 1, DigestCheck: 99}, 99},
	} {
		step.leader.openEpochs(m, now, nil)
		if checks := ledgerterms.ChecksIn(m); checks[0] != 70 || checks[1] != step.want {
			t.Fatalf("under %+v the manifest has %v", step.leader, checks)
		}
	}
}

func TestEpochsStayBoundToOneDigestKeyWhicheverConfigLeads(t *testing.T) {
	m, now := &manifest.Manifest{Token: manifest.TokenKey{Epoch: 1}}, time.Unix(1_800_000_000, 0)
	for _, day := range []struct {
		leader    Policy
		wantKey   uint16
		wantCheck ledgerterms.KeyCheck
	}{
		{Policy{}, 0, 0}, // provisioned by an earlier release
		{Policy{DigestCheck: 70}, 0, 70},
		{Policy{DigestKey: 1, DigestCheck: 71}, 1, 71},
		{Policy{DigestKey: 1, DigestCheck: 99}, 1, 71}, // from a desk that made key 1 again
		{Policy{DigestCheck: 70}, 1, 71},               // a replica that missed its folder
		{Policy{}, 1, 71},
	} {
		day.leader.Shards = []uint16{0}
		day.leader.openEpochs(m, now, nil)
		data, err := logentry.Marshal(m)
		if err != nil {
			t.Fatal(err)
		}
		if m, err = manifest.Parse(data); err != nil {
			t.Fatal(err)
		}
		next, _ := m.LedgerEpoch(manifest.Tokens, m.Token.Epoch)
		if next.DigestKey != day.wantKey || ledgerterms.KeyCheckOf(next) != day.wantCheck {
			t.Fatalf("under %+v the new epoch is %+v", day.leader, next)
		}
		m.Token.Epoch++
		now = now.Add(24 * time.Hour)
	}
	if checks := ledgerterms.ChecksIn(m); len(checks) != 1 {
		t.Errorf("the old key's epochs have closed, and the manifest has %v", checks)
	}
}

func TestANewShardNeedsNoRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 3, time.Now)
		b.follow(Config{Controller: Policy{Shards: []uint16{0, 1}}})
		synctest.Wait()
		d := b.newDraft(b.state.Load())
		d.manifest.Ledger = nil
		b.followSchedule(t.Context(), d)
		open := d.manifest.Ledger
		if last := open[len(open)-1]; len(last.Shards) != 2 {
			t.Errorf("the newest epoch is %+v", last)
		}
	})
}
