package fleet_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
)

// These phones are the worst off: each has just met an overload, and must visit the issuers, of which one is silent.
func TestEveryQuestionIsAnsweredTenSecondsAfterABrokenShardReturns(t *testing.T) {
	const phones, outage = 40, 12 * time.Second
	lacks := map[string]func(device.Token) bool{
		"no reserve": func(t device.Token) bool { return t.Reserved },
		"no token":   func(device.Token) bool { return true },
	}
	fleet.Run(t, fleet.Options{}, func(f *fleet.Fleet) {
		var asking sync.WaitGroup
		broken := time.Now().Add(5 * time.Second)
		for what, lacked := range lacks {
			for i := range phones {
				p := f.NewPhone(fleet.PhoneOptions{})
				asking.Go(func() {
					if _, err := p.AskNew(""); err != nil {
						t.Error(err)
					}
					time.Sleep(time.Until(broken) + outage*time.Duration(i+1)/phones)
					err := device.Update(context.Background(), p.Storage, func(st *device.State) error {
						st.Wallet.Tokens, st.Overloaded = slices.DeleteFunc(st.Wallet.Tokens, lacked), time.Now()
						return nil
					})
					if err == nil {
						_, err = p.AskNew("")
					}
					if late := time.Since(broken) - outage; err != nil || late > 10*time.Second {
						t.Errorf("a phone with %s waited %v after the shard's return: %v", what, late, err)
					}
				})
			}
		}
		time.Sleep(time.Until(broken))
		f.Machines(mtls.Issuer)[0].Pause()
		for _, m := range f.Machines(mtls.Ledger) {
			m.PowerOff()
		}
		time.Sleep(outage)
		for _, m := range f.Machines(mtls.Ledger) {
			m.Start()
		}
		asking.Wait()
	})
}
