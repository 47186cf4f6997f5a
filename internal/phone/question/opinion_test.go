package question

import (
	"testing"
	"time"
)

func TestWhoseOpinionsSettleAView(t *testing.T) {
	const relay, other, itsViews, cacheA, cacheB = "https://r", "https://s", "https://r/v1/view", "https://cache/a", "https://cache/b"
	for name, c := range map[string]struct {
		sources, agreed, failed []string
		settles                 bool
	}{
		"the only source":                 {[]string{cacheA}, []string{cacheA}, nil, true},
		"a relay, before the only source": {[]string{cacheA}, []string{relay}, nil, false},
		"a relay, with that source down":  {[]string{cacheA}, []string{relay}, []string{cacheA}, false},
		"one of two sources on a host":    {[]string{cacheA, cacheB}, []string{cacheA}, nil, false},
		"both of them":                    {[]string{cacheA, cacheB}, []string{cacheA, cacheB}, nil, true},
		"one relay under two names":       {[]string{itsViews, other}, []string{relay, itsViews}, []string{other}, false},
		"two relays, with the third down": {[]string{relay, other, cacheA}, []string{relay, other}, []string{cacheA}, true},
	} {
		now := time.Unix(1e9, 0)
		p := poll{began: now, agreed: c.agreed, failed: c.failed}
		action := p.settle(now, Facts{Sources: c.sources, View: View{Fresh: true, Doubtful: true, Lags: true}})
		if (action != nil) != c.settles {
			t.Errorf("%s: got %#v", name, action)
		}
	}
}
