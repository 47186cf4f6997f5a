package ledgertest

import (
	"context"
	"maps"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// A Log stands in for the log and its controller. A test sets its manifests by hand, and it adds the lives that the
// controller's real rule founds. It gives a shard that votes every token epoch that is listed, and rotates no key.
type Log struct {
	mu      sync.Mutex
	latest  *manifest.Manifest
	changed chan struct{}
	record  lives.Record
	rules   map[uint16]*founding.Shard
}

// NewLog returns a Log whose manifest is m. If that is nil, it has none.
func NewLog(m *manifest.Manifest) *Log {
	l := &Log{changed: make(chan struct{}), record: lives.Record{Required: true}, rules: map[uint16]*founding.Shard{}}
	if m != nil {
		l.Publish(m)
	}
	return l
}

// Publish makes m the latest manifest.
func (l *Log) Publish(m *manifest.Manifest) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.latest = m
	for shard := range l.rules {
		l.step(shard)
	}
	l.publish()
}

// SetLife gives a shard a life, as the controller does in an upgrade.
func (l *Log) SetLife(life lives.Life) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.record.Put(life)
	l.publish()
}

func (l *Log) publish() {
	next := *l.latest
	next.Extensions = maps.Clone(next.Extensions)
	lives.Set(&next, l.record)
	close(l.changed)
	l.latest, l.changed = &next, make(chan struct{})
}

// step reports whether the shard's life has changed.
func (l *Log) step(shard uint16) bool {
	var last uint32
	for _, e := range l.latest.Ledger {
		if e.Kind == manifest.Tokens {
			last = max(last, e.Number)
		}
	}
	was := l.record.Of(l.latest, shard)
	next := l.rules[shard].Step(time.Now(), was, last)
	if next.Origin == lives.New {
		next.First, next.Last = 0, max(next.Last, last)
	}
	l.record.Put(next)
	return next != was
}

// ReportReplica implements ledger.Controller.
func (l *Log) ReportReplica(_ context.Context, r founding.Report) (founding.Answer, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.rules[r.Shard] == nil {
		l.rules[r.Shard] = new(founding.Shard)
	}
	answer := l.rules[r.Shard].Hear(time.Now(), l.record.Of(l.latest, r.Shard), r)
	if l.step(r.Shard) {
		l.publish()
	}
	return answer, nil
}

// Latest implements ledger.Manifests.
func (l *Log) Latest() (*manifest.Manifest, <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.latest, l.changed
}

// Refresh implements ledger.Manifests.
func (l *Log) Refresh(context.Context) error { return nil }
