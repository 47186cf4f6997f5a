package ledger_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestOnlyItsOwnerCanRepeatAClaim(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		issuer, slot := r.connect(mtls.Issuer, r.Client), newToken()
		granted := func() bool { return issuer.Claim(simhost.Context(t), today, slot, []ledger.Owner{1}) == nil }
		r.eventually("said yes to the owner", granted)
		r.restart(r.replicas...) // A third replica that had not copied the claim could give a rival its vote, which a refill passes on.
		for _, replica := range r.replicas {
			r.eventually("said yes to the owner again", granted)
			r.wipe(replica)
			r.restart(replica)
			r.refuses(issuer, today, problem.TokenSpent, slot)
			if issuer.Claim(simhost.Context(t), today, slot, []ledger.Owner{2}) == nil {
				t.Fatal("a second owner got the slot")
			}
		}
	})
}

// contested returns a slot that owner 1 has won at the last two replicas, and for which the first then gave owner 2 its vote.
func (r *rig) contested() (slot [32]byte) {
	without := func(i int) *ledger.Client {
		cfg := r.ownConfig()
		v := r.valve(cfg.Shards[0].Replicas[i].Addr)
		v.Lock()
		cfg.Shards[0].Replicas[i].Addr = v.addr
		defer r.Cleanup(v.Unlock)
		return r.connect(mtls.Issuer, cfg)
	}
	owner, rival := without(0), without(2)
	r.eventually("split the votes", func() bool {
		slot = newToken()
		return owner.Claim(simhost.Context(r.T), today, slot, []ledger.Owner{1}) == nil &&
			errors.Is(rival.Claim(simhost.Context(r.T), today, slot, []ledger.Owner{2}), ledger.ErrSplit)
	})
	return slot
}

// grants returns the shard's verdict on a claim, once it gives one.
func (r *rig) grants(c *ledger.Client, slot [32]byte, owners ...ledger.Owner) bool {
	var err error
	r.eventually("decided a claim", func() bool {
		err = c.Claim(simhost.Context(r.T), today, slot, owners)
		return err == nil || errors.Is(err, problem.TokenSpent)
	})
	return err == nil
}

func TestARivalWithOneVoteNeverWinsAndBothOwnersTogetherDo(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		issuer, slot := r.connect(mtls.Issuer, r.Client), r.contested()
		for _, replica := range slices.Backward(r.replicas) {
			r.wipe(replica)
			r.restart(replica)
			r.refuses(issuer, today, problem.TokenSpent, slot)
			if r.grants(issuer, slot, 2) || !r.grants(issuer, slot, 1, 2) {
				t.Fatal("the rival got the slot, or both together did not")
			}
		}
	})
}

// An owner whose reply was lost then needs its rival's issuer, as journal/exact-quota.md says.
func TestKnownIssueARivalsOneVoteKeepsAnOwnerFromRepeatingItsClaim(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		issuer, slot := r.connect(mtls.Issuer, r.Client), r.contested()
		r.wipe(r.replicas[1])
		r.restart(r.replicas[1])
		known.Issue(t, !r.grants(issuer, slot, 1), "a refill passes on the rival's vote, and the owner is refused")
	})
}

// The second replica must not copy the first one's yes before the spend reaches it.
func TestAShortCutFromTheSecondVoterLosesNoToken(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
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
	})
}
