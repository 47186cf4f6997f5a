package wallet

import (
	"context"
	"testing"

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
