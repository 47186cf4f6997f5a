package issuer

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
	"larchmere.example/blindlot/internal/wire/problem"
)

// begun returns accounts of several quotas that have each had two tokens from the first issuer, a moment ago.
func (f *simFleet) begun() (accounts []*simAccount) {
	time.Sleep(2 * time.Second)
	for _, quota := range []int{3, 10, 16, 37} {
		a := &simAccount{id: account.ID(fmt.Sprint(quota)), quota: quota}
		must(0, f.ask(a, f.issuers[0], 2))
		accounts = append(accounts, a)
	}
	time.Sleep(5 * copyGap)
	return accounts
}

// wantWholeQuota has some issuers take turns until one refuses. The first refusal must come at the quota's end.
func (f *simFleet) wantWholeQuota(a *simAccount, issuers []*simServer) {
	var err error
	for turn := 0; err == nil; turn++ {
		err = f.ask(a, issuers[turn%len(issuers)], 2)
		time.Sleep(3 * sweepEvery)
	}
	if a.tokens != a.quota || !errors.Is(err, problem.QuotaExceeded) {
		f.t.Errorf("account %s ends with %d tokens of %d: %v", a.id, a.tokens, a.quota, err)
	}
}

func TestASilentIssuerHoldsBackNoQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSimFleet(t, 1, 3, 3)
		accounts, silent := f.begun(), f.issuers[0]
		cut := func(cut bool) {
			for _, other := range f.all()[1:] {
				f.net.SetPath(silent.Name, other.Name, simnet.Path{Cut: cut})
			}
		}
		cut(true)
		for _, a := range accounts {
			f.wantWholeQuota(a, f.issuers[1:])
		}
		// Its own vouchers have been won meanwhile. ask checks that they give nothing again.
		cut(false)
		time.Sleep(time.Minute)
		for _, a := range accounts {
			f.wantWholeQuota(a, f.issuers[:1])
		}
	})
}

func TestARemovedIssuerTakesNoQuotaAlong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSimFleet(t, 1, 6, 3)
		accounts := f.begun()
		// One of the two that hold its copies goes with it, and the other restarts.
		for _, s := range f.issuers[:2] {
			f.removed.Store(s.Name, true)
			s.stop()
		}
		f.issuers[2].stop()
		f.start(f.issuers[2])
		time.Sleep(5 * time.Second)
		for _, a := range accounts {
			f.wantWholeQuota(a, f.issuers[4:])
		}
	})
}

func TestABreakRevivesNoVoucherThatWasWon(t *testing.T) {
	for _, holderIs := range []string{"running", "stopped", "told late"} {
		l, dir, memory := new(memoryLedger), t.TempDir(), ledgerMemory(1)
		start := func(name string) *quota {
			q := newQuota(l, slotSize)
			q.name, q.allShardsVote, q.memory = name, func() bool { return true }, func(uint32) ledgerMemory { return memory }
			return q
		}
		maker, holder := start("maker"), start("holder")
		files := maker.readSpares(t.TempDir())
		send := func() voucherList {
			maker.sweep(files)
			list := maker.unsent()
			holder.keepCopies(list)
			maker.sent(list)
			return list
		}
		// Ada uses her voucher up, and the other account keeps its own.
		other := nth(1)
		must(maker.takeFor(t.Context(), someDay, ada, 1))
		must(maker.takeFor(t.Context(), someDay, other, 1))
		early := send()
		must(maker.takeFor(t.Context(), someDay, ada, slotSize-1))
		if holderIs == "stopped" {
			must(0, holder.bequeath(dir))
			holder = start("holder")
			holder.inherit(dir)
		}
		l.spent.Clear()
		memory++
		send()
		if holder.claimInherited(t.Context(), someDay, manifest.LedgerEpoch{}); holderIs == "told late" {
			holder.keepCopies(early)
		}
		for a, want := range map[account.Account]int{ada: slotSize, other: 2*slotSize - 1} {
			tally := holder.tally(someDay.Number, a)
			holder.with(someDay.Number, tally.day, func(h *holding) { h.claimCopies(tally, holder.copies(h, someDay.Number)) })
			if got, _ := holder.takeFor(t.Context(), someDay, a, 3*slotSize); got != want {
				t.Errorf("with a holder that is %s, account %s got %d tokens after the break, and not %d", holderIs, a.ID, got, want)
			}
		}
	}
}

// The maker was silent while a peer won its voucher, so only the ledger knew.
func TestKnownIssueABreakRevivesAVoucherThatAPeerHadWon(t *testing.T) {
	l := new(memoryLedger)
	maker, peer := newQuota(l, slotSize), newQuota(l, slotSize)
	maker.allShardsVote = func() bool { return true }
	had := must(maker.takeFor(t.Context(), someDay, ada, 1))
	peer.keepCopies(maker.unsent())
	tally := peer.tally(someDay.Number, ada)
	peer.with(someDay.Number, tally.day, func(h *holding) { h.claimCopies(tally, peer.copies(h, someDay.Number)) })
	had += must(peer.takeFor(t.Context(), someDay, ada, slotSize-1))
	l.spent.Clear()
	maker.memory = func(uint32) ledgerMemory { return 1 }
	maker.sweep(maker.readSpares(t.TempDir()))
	for _, q := range []*quota{maker, newQuota(l, slotSize)} {
		got, _ := q.takeFor(t.Context(), someDay, ada, slotSize)
		had += got
	}
	known.Issue(t, had > 2*slotSize, "with a quota of %d and one break, the account got %d tokens", slotSize, had)
}

func TestKnownIssueGoingBackToV07LosesTheDaysVouchers(t *testing.T) {
	l, dir := new(memoryLedger), t.TempDir()
	last, next := newQuota(l, 10), newQuota(l, 10)
	last.allShardsVote = func() bool { return true }
	must(last.takeFor(t.Context(), someDay, ada, 2))
	must(0, last.bequeath(dir))
	next.inherit(dir)
	next.inherited.Books[someDay.Number].Vouchers = nil // v0.7 does not read that field
	got, _ := next.takeFor(t.Context(), someDay, ada, 8)
	known.Issue(t, got < 8, "the account got %d of its other 8 tokens", got)
}

func TestOnlyABreakOfOneOfItsShardsRaisesADaysMemory(t *testing.T) {
	m := &manifest.Manifest{Ledger: []manifest.LedgerEpoch{{Kind: manifest.Quota, Number: someDay.Number, Shards: []uint16{0, 1}}}}
	record := lives.Record{Required: true}
	with := func(life lives.Life) ledgerMemory {
		record.Put(life)
		lives.Set(m, record)
		return memoryIn(m, someDay.Number)
	}
	with(lives.Life{Shard: 0, Number: 1, Origin: lives.New, First: 1, Last: 9})
	before := with(lives.Life{Shard: 1, Number: 1, Origin: lives.New, First: 1, Last: 9})
	sealed := with(lives.Life{Shard: 0, Number: 2, Origin: lives.Sealed, First: 1, Last: 9})
	elsewhere := with(lives.Life{Shard: 2, Number: 2, Origin: lives.Broken, First: 10, Last: 9})
	broken := with(lives.Life{Shard: 1, Number: 2, Origin: lives.Broken, First: 10, Last: 9})
	if sealed != before || elsewhere != before || broken <= before {
		t.Errorf("the memory goes from %d to %d by seals, to %d by another shard's break, and to %d by a break", before, sealed, elsewhere, broken)
	}
}

func TestARestartOverMidnightKeepsYesterdaysCredit(t *testing.T) {
	l, dir := new(memoryLedger), t.TempDir()
	last := newQuota(l, slotSize)
	must(last.takeFor(t.Context(), someDay, ada, 2))
	must(0, last.bequeath(dir))
	// The second run has a copy of the disk.
	runs := []*quota{newQuota(l, slotSize), newQuota(l, slotSize)}
	for _, q := range runs {
		q.inherit(dir)
	}
	for i, want := range []int{slotSize - 2, 0} {
		runs[i].claimInherited(t.Context(), manifest.LedgerEpoch{Kind: manifest.Quota, Number: someDay.Number + 1}, someDay)
		wantLeft(t, runs[i], ada, want)
	}
}
