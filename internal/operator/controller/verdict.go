package controller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/operator/ledger/spendable"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// mapAwayAfter is how long a shard must stay stopped before an epoch begins without it, which costs every phone its tokens.
// It leaves a shard that was away for 10 s the time to vote again.
const mapAwayAfter = 11 * time.Second

// A verdict says what the shards' state means for the token key.
type verdict struct {
	// policy is the one that the verdict assumes, and so the one by which the next epoch must be mapped.
	policy Policy
	// needsKey says that a shard of the epoch in use will take none of its tokens, and that a new epoch would cure that.
	needsKey bool
	// broken says that such a shard has had a break, whether or not it is back.
	broken bool
	// settling says why the hour's last key is kept from a shard that needs it, or is empty.
	settling string
	// leftOut has the shards that an epoch which began now would not get.
	leftOut []uint16
	// unready has the shards that a rotation must wait for. Such an epoch would be mapped to them, and they could not be given it yet.
	unready []uint16
	// anyReady says that some shard, of any region, would take that epoch's tokens.
	anyReady bool
}

// A shardTrial is one run of judgeShards. It holds the lock of the leader's shardWatch.
type shardTrial struct {
	verdict
	*leader
	m      *manifest.Manifest
	record lives.Record
	at     time.Time
	// lastKey says that phones would follow no other key at once after the next.
	lastKey bool
	// stopped is the shardWatch's next.
	stopped map[uint16]time.Time
}

// judgeShards gives the verdict on the shards, and keeps the time for which each has been stopped.
func (l *leader) judgeShards(d *draft) verdict {
	m, p := d.manifest, l.ledgerPolicy(d.manifest)
	t := shardTrial{
		verdict: verdict{policy: p}, leader: l, m: m, record: lives.In(m), at: time.Now(),
		lastKey: l.hasOneKeyLeft(d), stopped: map[uint16]time.Time{},
	}
	next := p.homes(m, newestHomes(homes.Epochs(m)))
	l.shards.mu.Lock()
	defer l.shards.mu.Unlock()
	for _, region := range p.regions() {
		t.judgeRegion(region, spendable.In(m, p.tagOf(region)), next.Shards(p.tagOf(region)))
	}
	l.shards.stopped = t.stopped
	return t.verdict
}

// judgeRegion takes a region's shards under the key in use, and those that the policy means for the next.
func (t *shardTrial) judgeRegion(region Region, inUse spendable.Shards, next []uint16) {
	w, epoch := &t.shards, t.m.Token.Epoch
	shards := slices.Compact(slices.Sorted(slices.Values(slices.Concat(inUse.Mapped, next))))
	saidStopped := func(shard uint16) bool { return w.saidStopped(t.policy, region, shard, t.at) }

	// A shard is sound if this leader hears it vote, the gateways reach it, and the last key need not be kept from it.
	var unsound []uint16
	settling := map[uint16]time.Duration{}
	for _, shard := range shards {
		life := t.record.Of(t.m, shard)
		votes := w.shard(shard).Votes(t.at, life)
		if wait := t.uptimes.note(t.at, life, votes); t.lastKey && wait > 0 {
			settling[shard] = wait
		}
		if !votes || saidStopped(shard) || settling[shard] > 0 {
			unsound = append(unsound, shard)
		}
	}
	soundNext := slices.ContainsFunc(next, func(shard uint16) bool { return !slices.Contains(unsound, shard) })
	canSpare := soundNext && 2*len(unsound) <= len(shards)
	// A shard without the key in use gets the next only if it is sound, or if the region would have no other.
	keepsOne := soundNext || overlap(next, inUse.Mapped)
	t.anyReady = t.anyReady || soundNext

	for _, shard := range shards {
		life, isMapped := t.record.Of(t.m, shard), slices.Contains(inUse.Mapped, shard)
		refuses := isMapped && !slices.Contains(inUse.Taking, shard)
		broken := isMapped && life.First > epoch
		t.broken = t.broken || broken
		switch back := broken && w.shard(shard).Votes(t.at, life); {
		case back && settling[shard] > 0 && !canSpare:
			t.settling = cmp.Or(t.settling, fmt.Sprintf("the hour's last key waits until shard %d, which keeps breaking, has stayed up for %v", shard, settling[shard].Round(time.Second)))
		case back:
			if settling[shard] > 0 {
				t.leftOut = append(t.leftOut, shard)
			}
			// The other shards get the time to show that they still vote, and so get the next epoch with its key.
			t.needsKey = t.needsKey || t.at.Sub(w.broke) > founding.ReportEvery
		case !slices.Contains(unsound, shard):
		case !isMapped && keepsOne && !life.TrustsDisks(): // replicas in life 0 may be of a release that sends no reports
			t.leftOut = append(t.leftOut, shard)
		case !canSpare:
		case w.shard(shard).Returning(t.at, life): // founding its next life takes seconds more, and loses no token
		case saidStopped(shard), refuses && life.Last < epoch: // only a shard that this leader hears gets the epoch
			if t.stopped[shard] = cmp.Or(w.stopped[shard], t.at); t.at.Sub(t.stopped[shard]) >= mapAwayAfter {
				t.leftOut, t.needsKey = append(t.leftOut, shard), t.needsKey || isMapped
			}
		}
		switch {
		case !slices.Contains(next, shard) || slices.Contains(t.leftOut, shard):
		case broken: // answerBreak brings the key for a break, and makes up for the lost tokens
			t.unready = append(t.unready, shard)
		case life.TrustsDisks(): // it takes every epoch unasked
		case refuses || len(inUse.Taking) == 0: // there is nothing to lose by the next key
		case slices.Contains(unsound, shard):
			t.unready = append(t.unready, shard)
		}
	}
}
