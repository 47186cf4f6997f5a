package ledger_test

import (
	"errors"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestOnlyItsOwnerCanRepeatAClaim(t *testing.T) {
	r := start(t, 1)
	issuer, slot := r.connect(mtls.Issuer, r.Client), newToken()
	granted := func() bool { return issuer.Claim(t.Context(), today, slot, []ledger.Owner{1}) == nil }
	r.eventually("said yes to the owner", granted)
	r.restart(r.replicas...) // A third replica that had not copied the claim could give a rival its vote, which a refill passes on.
	for _, replica := range r.replicas {
		r.eventually("said yes to the owner again", granted)
		r.wipe(replica)
		r.restart(replica)
		r.refuses(issuer, today, problem.TokenSpent, slot)
		if issuer.Claim(t.Context(), today, slot, []ledger.Owner{2}) == nil {
			t.Fatal("a second owner got the slot")
		}
	}
}

// The second replica must not copy the first one's yes before the spend reaches it.
func TestAShortCutFromTheSecondVoterLosesNoToken(t *testing.T) {
	r := start(t, 1)
	r.replicas[2].Stop()
	gateway, valves := r.farFrom(1)
	r.gateway = gateway
	// On a starved machine a link may be down just then, or time out.
	r.eventually("accepted the token", func() bool {
		r.spend(first, 1)
		valves[0].Lock()
		result := make(chan error, 1)
		gateway.Start(nil, first, newToken(), func(_ *link.Batch, err error) { result <- err })
		time.Sleep(3500 * time.Millisecond)
		valves[0].Unlock()
		err := <-result
		if errors.Is(err, problem.TokenSpent) {
			t.Fatal("a fresh token was refused as spent")
		}
		return err == nil
	})
}
