package fleet_test

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
)

// The ledger's replicas report to the log over sessions, and issuers ask one another over theirs. Neither end is told of a drop.
func TestAFirewallThatDropsSessionsEndsNoLedgerLifeAndKeepsNoPhoneFromTokens(t *testing.T) {
	fleet.Run(t, fleet.Options{}, func(f *fleet.Fleet) {
		var servers []string
		for _, m := range f.Machines() {
			servers = append(servers, m.Name)
		}
		lives := func() (sum float64) {
			for _, m := range f.Machines(mtls.Ledger) {
				sum += m.Metric("blindlot_ledger_life")
			}
			return sum
		}
		newPhonesAsk := func() (longest time.Duration) {
			for range 6 {
				began := time.Now()
				f.NewPhone(fleet.PhoneOptions{}).MustAsk()
				longest = max(longest, time.Since(began))
			}
			return longest
		}
		before := lives()
		for _, idle := range []time.Duration{0, 2 * time.Second, 20 * time.Second} {
			newPhonesAsk()
			f.Net.DropStreams(servers...)
			time.Sleep(idle)
			if took := newPhonesAsk(); took > 2*time.Second {
				t.Errorf("%v after the drop, a new phone's tokens and answer took %v", idle, took)
			}
			time.Sleep(15 * time.Second)
			if now := lives(); now != before {
				t.Fatalf("the replicas' lives add up to %v, and did to %v", now, before)
			}
		}
	})
}
