package load

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"larchmere.example/blindlot/drill/direct"
	"larchmere.example/blindlot/drill/timing"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/token"
)

// aheadFor is how many seconds of questions, at the base rate, the pool holds tokens for under the next key.
const aheadFor = 15

// mayBreakShard reports whether an event takes the memory of every replica of a shard.
func mayBreakShard(e workload.Event) bool {
	return e.Do == workload.ClusterRestart || e.Pick == workload.PickAll && (e.Duty == workload.DutyTokenState || e.Duty == "ledger")
}

// keepAhead buys the phones' reserves under the next key, one batch at a time, until ctx ends. A real phone has bought its own
// on earlier days, and pays from it when a break brings that key into use. Workloads that cause no break are spared the work.
func (p *tokenPool) keepAhead(ctx context.Context, via http.RoundTripper) {
	if !slices.ContainsFunc(p.g.Plan.Events, mayBreakShard) {
		return
	}
	var next manifest.TokenKey
	for want, bought := int(aheadFor*p.g.Plan.Scale.BaseRateRPS*p.g.Share.Part()), 0; ctx.Err() == nil; {
		var err error
		switch m := p.g.fleet.view().Manifest(); {
		case next.Epoch <= m.Token.Epoch:
			next, err = p.nextKey(ctx, via, m)
			bought = 0
		case bought < want:
			if err = p.fetchUnder(ctx, via, next, refillBatch); err == nil {
				bought += refillBatch
			}
		}
		if err != nil || bought >= want {
			_ = timing.Sleep(ctx, time.Now().Add(time.Second))
		}
	}
}

// nextKey asks an issuer for the first key that a manifest names as coming.
func (p *tokenPool) nextKey(ctx context.Context, via http.RoundTripper, m *manifest.Manifest) (manifest.TokenKey, error) {
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	list, err := direct.Exchange(ctx, via, anyOf(p.g.Root.Issuers)+token.KeyListPath, http.Header{}, nil)
	if err != nil {
		return manifest.TokenKey{}, err
	}
	keys, err := token.ParseKeyList(list)
	for _, key := range keys {
		if coming, named := m.KeyPlan().Find(key.Bytes()); named {
			return manifest.TokenKey{Epoch: coming.Epoch, Key: key.Bytes()}, nil
		}
	}
	return manifest.TokenKey{}, errors.Join(err, errors.New("the issuer has no coming key"))
}
