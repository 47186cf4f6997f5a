package wallet

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestEachRegionHasItsOwnTokensReserveAndQuota(t *testing.T) {
	run(t, func(p *phone) {
		ctx, abroad := p.t.Context(), p.Config
		abroad.Home = pool.TagOf("us", "eu")
		second := NewRefiller(abroad)
		defer second.Close()
		needAt := func(home pool.Tag) Need { return NeedOf(&must(device.Read(ctx, p.Storage)).Wallet, p.current(), home) }

		p.Exchange = func(context.Context, Request) error { return problem.QuotaExceeded }
		if first, err := p.Refill(ctx), second.refill(ctx, false); first == nil || err != nil {
			t.Fatal(first, err)
		}
		if here, there := needAt(pool.Tag{}), needAt(abroad.Home); here.Usable > 0 || len(here.Reserve) != manifest.MaxComingKeys || there.Any() {
			t.Errorf("the first region needs %+v, and the second %+v", here, there)
		}
		w := &must(device.Read(ctx, p.Storage)).Wallet
		if here, there := must(p.CountOf(ctx, w)), must(second.CountOf(ctx, w)); here != (Count{}) || there.Tokens != firstBatch || there.Left == 0 {
			t.Errorf("the first region counts %+v, and the second %+v", here, there)
		}

		p.change(func() { p.manifest = manifestOf(5) })
		if _, taken := Take(w, p.current(), pool.Tag{}); taken || needAt(abroad.Home).Usable == 0 {
			t.Error("the reserve has not stayed with its region")
		}
	})
}

// restoredWithTwoRegions gives the phone tokens for two regions, in a storage of the app's own that then loses its stamp.
// It returns the second region's Refiller.
func restoredWithTwoRegions(p *phone) *Refiller {
	ctx, abroad := p.t.Context(), p.Config
	abroad.Home = pool.TagOf("us", "eu")
	second := NewRefiller(abroad)
	p.t.Cleanup(second.Close)
	take := func(st *device.State) error {
		Take(&st.Wallet, p.current(), p.Home) // so that Refill wants a batch
		return nil
	}
	if err := errors.Join(p.Refill(ctx), second.Refill(ctx), p.Storage.Save("stamp", nil), device.Update(ctx, p.Storage, take)); err != nil {
		p.t.Fatal(err)
	}
	return second
}

// renews reports whether a question gets a token that the wallet did not hold, once its region's newest has been refused.
func renews(t *testing.T, r *Refiller) bool {
	ctx := t.Context()
	old := must(device.Read(ctx, r.Storage)).Wallet.Tokens
	refused, taken := TakeNewest(&device.Wallet{Tokens: old}, r.Manifest(), r.Home)
	if !taken {
		t.Fatal("the region has no token")
	}
	if !r.MayRenew(ctx, refused) {
		return false
	}
	got := must(r.Renew(ctx))
	return !slices.ContainsFunc(old, func(held device.Token) bool { return bytes.Equal(held.Bytes, got.Bytes) })
}

func TestOneRegionsBatchDoesNotHideARestoreFromAnother(t *testing.T) {
	run(t, func(p *phone) {
		second := restoredWithTwoRegions(p)
		before := len(p.visits)
		if err := p.Refill(p.t.Context()); err != nil || len(p.visits) == before {
			p.t.Fatalf("the first region bought nothing: %v", err)
		}
		if !renews(p.t, second) {
			p.t.Error("the second region is left with the backup's tokens")
		}
		if renews(p.t, second) || renews(p.t, p.Refiller) {
			p.t.Error("refusals bought a second batch in one day")
		}
	})
}

func TestADoubtThatComesDuringAQuestionSendsItToAnIssuerOnce(t *testing.T) {
	run(t, func(p *phone) {
		second, visits := restoredWithTwoRegions(p), 0
		second.Exchange = func(context.Context, Request) error {
			visits++
			return problem.Unavailable
		}
		second.Asked(p.t.Context(), second.Need(p.t.Context()))
		if !renews(p.t, p.Refiller) {
			p.t.Fatal("the first region was not renewed")
		}
		for range 3 {
			renews(p.t, second)
		}
		if visits != 1 {
			p.t.Errorf("refusals sent the phone to the second region's issuers %d times", visits)
		}
	})
}

func TestARestoredWalletIsRenewedInEachRegion(t *testing.T) {
	run(t, func(p *phone) {
		second := restoredWithTwoRegions(p)
		if !renews(p.t, p.Refiller) {
			p.t.Fatal("the first region was not renewed")
		}
		if renews(p.t, second) {
			p.t.Fatal("refusals bought a second batch in one day")
		}
		// The client does this as each question takes its first token, before any gateway has had a say.
		second.Asked(p.t.Context(), NeedOf(&must(device.Read(p.t.Context(), p.Storage)).Wallet, p.current(), second.Home))
		due := second.due
		if !renews(p.t, second) || time.Now().Before(due) {
			p.t.Error("the second region's question did not wait for its scheduled refill")
		}
	})
}
