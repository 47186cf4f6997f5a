package log

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/operator/log/merkle"
	"larchmere.example/blindlot/internal/verify/parcel"
)

const (
	// A follower answers its leader after trialWait, and a trial that has its quorum waits a little less for the other witnesses.
	trialWait = compareEvery * 3 / 4
	trialTime = trialWait - 100*time.Millisecond
	// trialLife is the age beyond which a trial's result is not used.
	trialLife = 3 * witnessTimeout
)

// trials find out who would cosign for a follower. With a tail, that can take longer than the leader
// waits, so a trial goes on, and the leader's next question gets its result.
type trials struct {
	mu     sync.Mutex
	began  time.Time
	result chan []int // of the last trial, or nil once that has been used
	// under is the checkpoint that was published when it began. A newer one shows that the leader has fared as well since.
	under []byte
}

// cosigners returns the indexes of the witnesses that have just cosigned for this replica, or nil if that is not known yet.
func (t *trials) cosigners(running context.Context, n *notary, store *merkle.Store, m machine) []int {
	if !t.mu.TryLock() {
		return nil
	}
	defer t.mu.Unlock()
	if t.result == nil || time.Since(t.began) > trialLife || !bytes.Equal(t.under, m.checkpoint) {
		result := make(chan []int, 1)
		t.began, t.result, t.under = time.Now(), result, m.checkpoint
		go func() { result <- n.apart().try(running, store, m) }()
	}
	select {
	case cosigners := <-t.result:
		t.result = nil
		return cosigners
	case <-time.After(trialWait):
		return nil
	}
}

func (n *notary) try(ctx context.Context, store *merkle.Store, m machine) (cosigners []int) {
	surveying, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	if m.cosigned < m.tree.Size() && !n.clears(surveying, store, m, func(survey) bool { return true }, func(survey) {}) {
		return nil
	}
	asking, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	due := time.Now().Add(trialTime)
	tried, _ := n.tryAllWith(asking, n.sign(store, m.tree, m.cosigned, m.settler(store)), func() { time.AfterFunc(max(time.Until(due), surveyStragglers), cancel) })
	for _, c := range tried.sigs {
		cosigners = append(cosigners, c.witness)
	}
	return cosigners
}

// tryAll asks each witness once to cosign a committed tree, and returns the cosignatures and the refusals. No leadership may be using n.
func (n *notary) tryAll(ctx context.Context, req request) (round, []error) {
	return n.tryAllWith(ctx, req, func() {})
}

// tryAllWith also calls quorate, as soon as a quorum's number have cosigned.
func (n *notary) tryAllWith(ctx context.Context, req request, quorate func()) (r round, refusals []error) {
	var signed atomic.Int64
	all := n.all()
	sigs, errs := make([]cosignature, len(all)), make([]error, len(all))
	var asking sync.WaitGroup
	for i, w := range all {
		if w.size == 0 { // it counts as a keeper until it shows otherwise, so that none is bound by entries that it lacks
			w.shelf.wants = parcel.WantsNone
		}
		asking.Go(func() {
			if sigs[i], errs[i] = w.cosign(ctx, req); errs[i] == nil && signed.Add(1) == int64(n.quorum) {
				quorate()
			}
		})
	}
	asking.Wait()
	r.request = req
	for i, err := range errs {
		if err != nil {
			refusals = append(refusals, fmt.Errorf("%s: %w", all[i].key.Name(), err))
		} else {
			r.add(sigs[i])
		}
	}
	return r, refusals
}
