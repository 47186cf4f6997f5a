package controller

import (
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
	"larchmere.example/blindlot/internal/wire/problem"
)

// forgetAfter is how long a replica may be silent before its name is free for another place, and its shard, if that has no use, is unlisted.
const forgetAfter = time.Minute

// A speaker is the place that a replica last reported for.
type speaker struct {
	shard uint16
	place int
	at    time.Time
}

// A shardWatch is what one leader has heard of the ledger's shards, from their replicas and from gateways. It is safe for concurrent use.
type shardWatch struct {
	mu       sync.Mutex
	heard    map[uint16]*founding.Shard
	speakers map[string]speaker
	gateways map[string]gatewayWord
	// stopped has since when each shard has been stopped while its home could do without it.
	stopped map[uint16]time.Time
	// broke is when this leader last founded a life by a break.
	broke time.Time
	// keyWaits is the last step's api.LedgerStatus.KeyWaits.
	keyWaits atomic.Pointer[string]
}

// shard must be called with the lock held.
func (w *shardWatch) shard(id uint16) *founding.Shard {
	if w.heard == nil {
		w.heard = map[uint16]*founding.Shard{}
	}
	if w.heard[id] == nil {
		w.heard[id] = new(founding.Shard)
	}
	return w.heard[id]
}

// replica takes a ledger replica's report.
func (l *leader) replica(r *http.Request, report founding.Report) (founding.Answer, error) {
	if report.State != founding.Voting {
		l.watch.stir()
	}
	return l.hearReplica(l.state.Load().manifest, mtls.Caller(r).Name, report)
}

func (l *leader) hearReplica(m *manifest.Manifest, name string, report founding.Report) (founding.Answer, error) {
	if !report.Valid() {
		return founding.Answer{}, problem.New(problem.Malformed, "no replica can be as this report says")
	}
	members, listed := ledgerterms.MembersIn(m)[report.Shard]
	if !listed {
		members, listed = l.policy().Members[report.Shard]
	}
	w, now := &l.shards, time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	// The log lists no names for shards of three. One machine still speaks for only one place, and so is never a quorum.
	last, spoke := w.speakers[name]
	moved := spoke && (last.shard != report.Shard || last.place != report.Place)
	wrong := listed && (report.Places != len(members.Names) || members.Names[report.Place] != name) ||
		!listed && report.Places != 3 && uses(homes.Epochs(m), report.Shard)
	if moved || wrong {
		return founding.Answer{}, problem.New(problem.Conflict, "the log does not have %s in place %d of %d in shard %d", name, report.Place, report.Places, report.Shard)
	}
	if w.speakers == nil {
		w.speakers = map[string]speaker{}
	}
	w.speakers[name] = speaker{report.Shard, report.Place, now}
	heard := w.shard(report.Shard)
	heard.HearGateways(w.tally(report.Shard, now))
	return heard.Hear(now, lives.Of(m, report.Shard), report), nil
}

// knownShards returns those of shardsOf, and any others whose replicas report. A shard has a life before it is meant to get epochs.
func (l *leader) knownShards(m *manifest.Manifest) []uint16 {
	all := l.policy().shardsOf(m)
	l.shards.mu.Lock()
	defer l.shards.mu.Unlock()
	maps.DeleteFunc(l.shards.speakers, func(_ string, s speaker) bool { return time.Since(s.at) > forgetAfter })
	for _, s := range l.shards.speakers {
		all = append(all, s.shard)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// shardsOf returns the shards that have an open epoch, or may get one, in order.
func (p Policy) shardsOf(m *manifest.Manifest) []uint16 {
	all := slices.Clone(p.Shards)
	for _, e := range homes.Epochs(m) {
		for _, home := range e.Homes {
			all = append(all, home.Shards...)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// listShards gives the record of lives each new shard, before any epoch is mapped to it, and ends an upgrade whose time has come.
func (l *leader) listShards(m *manifest.Manifest) {
	if l.upgrade.isDue() {
		_ = l.requireLives(m) // the next step tries again
	}
	if record := lives.In(m); record.Required {
		for _, shard := range l.knownShards(m) {
			record.Put(record.Of(m, shard))
		}
		lives.Set(m, record)
	}
}

// stepLives founds the lives that are due, gives the epoch in use to those that vote, and forgets what is over.
func (l *leader) stepLives(m *manifest.Manifest) {
	record, shards, now := lives.In(m), l.knownShards(m), time.Now()
	record.Retire(func(shard uint16) bool { return !slices.Contains(shards, shard) && now.Sub(l.began) > forgetAfter })
	record.Breaks = slices.DeleteFunc(record.Breaks, func(b lives.Breaks) bool {
		_, open := m.LedgerEpoch(manifest.Quota, b.Day)
		return !open
	})
	l.shards.mu.Lock()
	defer l.shards.mu.Unlock()
	for _, shard := range shards {
		life, heard, give := record.Of(m, shard), l.shards.shard(shard), m.Token.Epoch
		// What broke one shard may have stopped this one too. If it got the next epoch by its last reports, its own break would cost another key.
		if !heard.VotedSince(l.shards.broke, now, life) {
			give = life.Last
		}
		next := heard.Step(now, life, give)
		if next.Number != life.Number && next.Origin == lives.Broken {
			l.shards.broke = now
		}
		if next.Number != life.Number {
			l.env.Log.Info("a ledger shard begins a life", "shard", shard, "life", next.Number, "origin", next.Origin, "first_epoch", next.First)
		}
		if next.First > life.First && losesUncountedTokens(m, record, life) {
			record.CountBreak(dayOf(l.witnessed()))
		}
		if next != life {
			record.Put(next)
		}
	}
	lives.Set(m, record)
}

// losesUncountedTokens reports whether a break that ends a life costs phones tokens for which nothing else adds quota. That is so if
// the shard holds only an earlier key's: it is being retired, or the key changed while it was away.
func losesUncountedTokens(m *manifest.Manifest, record lives.Record, life lives.Life) (uncounted bool) {
	for _, e := range homes.Epochs(m) {
		if e.Kind != manifest.Tokens || !life.Has(e.Number) || e.Homes.With(life.Shard) == nil {
			continue
		}
		if e.Number == m.Token.Epoch {
			return false // the key that answers this break counts it
		}
		// One count pays for all that a phone holds. Under a stand-in, phones have dropped the earlier keys' tokens.
		counted := m.StandIn
		for _, home := range e.Homes {
			counted = counted || slices.ContainsFunc(home.Shards, func(shard uint16) bool { return record.Of(m, shard).First > e.Number })
		}
		uncounted = uncounted || !counted
	}
	return uncounted
}
