package log

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/verify/checkpoint"
)

// Signing says whose signatures a replica's checkpoints would carry if it led. Each replica
// reads these from its own config, so they differ while one has missed a copy of that, or a restart.
type Signing struct {
	// Keys holds the ID of each key that it signs with.
	Keys      []uint32                `json:"keys"`
	Witnesses []checkpoint.WitnessKey `json:"witnesses"`
	// Recosign is how old its checkpoint gets before it is cosigned again.
	Recosign config.Duration `json:"recosign"`
}

func (r *replica) signing(n *notary) *Signing {
	s := &Signing{Recosign: config.Duration(r.cfg.Recosign.Or(defaultRecosign))}
	for _, signer := range n.signers {
		s.Keys = append(s.Keys, signer.KeyHash())
	}
	for _, w := range n.all() {
		s.Witnesses = append(s.Witnesses, w.key)
	}
	return s
}

func (t *term) Require(r Readers) { t.required.Store(&r) }

// dismiss marks the former witnesses that readers do not count, and returns how many witnesses are left to ask.
func (l *leadership) dismiss() (left int) {
	left, readers := len(l.notary.witnesses), l.required.Load()
	for _, w := range l.notary.former {
		counted := readers == nil || slices.Contains(readers.Witnesses(), w.key)
		if w.dismissed.Swap(!counted) == counted {
			l.storeWitnesses()
		}
		if counted {
			left++
		}
	}
	return left
}

// misfit says why the App's readers would refuse checkpoints that are signed so. It finds
// nothing wrong with a nil Signing, as of a peer that did not answer.
func (l *leadership) misfit(s *Signing) error {
	if readers := l.required.Load(); readers != nil && s != nil {
		return readers.Check(*s)
	}
	return nil
}

// enough reports whether these of the replica's witnesses make a quorum, both by its config and for the App's readers.
// The two differ while a witness is being replaced.
func (l *leadership) enough(witnesses []int) bool {
	return l.notary.isQuorum(witnesses) && l.suffice(l.signing(l.notary), witnesses)
}

// suffice reports whether readers would take the cosignatures of these of s's witnesses. It is true if they would refuse
// s anyway, since a replica that does not fit must still be able to log a trust root that it does.
func (l *leadership) suffice(s *Signing, witnesses []int) bool {
	if s == nil || l.misfit(s) != nil {
		return true
	}
	only := *s
	only.Witnesses = nil
	for i, w := range s.Witnesses {
		if slices.Contains(witnesses, i) {
			only.Witnesses = append(only.Witnesses, w)
		}
	}
	return l.misfit(&only) == nil
}

// tellMisfit lets a follower know whether it fits the trust root, which only a leader has at hand.
// Only a leader that fits does so: while none does, replicas must still be restarted one by one.
func (l *leadership) tellMisfit(ctx context.Context, peer *link, s standing) {
	var verdict string
	if err := l.misfit(s.Signing); err != nil {
		verdict = err.Error()
	}
	if verdict != s.Misfit && l.required.Load() != nil {
		_, _ = peer.do(ctx, http.MethodGet, standingPath+"?misfit="+url.QueryEscape(verdict), nil, 1<<10) // the next round tries again
	}
}

// fitness is no part of readiness, since a replica that does not fit still votes, serves and answers its leader.
func (v *vitals) fitness() error {
	if misfit := *v.misfit.Load(); misfit != "" {
		return fmt.Errorf("phones would refuse this replica's checkpoints, since %s: restart it with a config that fits", misfit)
	}
	return nil
}
