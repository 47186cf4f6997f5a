package controller

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

type emptyLog struct{ *memoryTerm }

func (emptyLog) Witnessed() time.Time { return time.Time{} }

func TestOneWrongClockDatesNoFirstKeyAhead(t *testing.T) {
	const ahead = 72 * time.Hour
	for name, clocks := range map[string][]time.Duration{
		"the leader's":                     {ahead, 0, 0},
		"a follower's":                     {0, ahead, 0},
		"the leader's, with one peer down": {ahead, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, began := &controller{keys: memoryKeys()}, time.Now()
			c.cfg.Peers, c.cfg.Controller.Shards = make([]serve.Endpoint, 3), []uint16{0}
			c.env.Now = func() time.Time { return time.Now().Add(clocks[0]) }
			c.peerClocks = func(context.Context) (times []time.Time) {
				for _, wrong := range clocks[1:] {
					if time.Since(began) > time.Second { // at first none answers
						times = append(times, time.Now().Add(wrong))
					}
				}
				return times
			}
			m, err := (&leader{controller: c, term: emptyLog{}}).firstManifest(t.Context(), &trustroot.Root{})
			if err != nil {
				t.Fatal(err)
			}
			_, today := m.LedgerEpoch(manifest.Quota, uint32(time.Now().Unix()/(24*60*60)))
			if m.Token.NotBefore.After(time.Now()) || m.Gateway.NotBefore.After(time.Now()) || !today {
				t.Errorf("%s: the keys date from %v, and the epochs are %+v", name, m.Token.NotBefore, m.Ledger)
			}
		})
	}
}
