package controller

import (
	"net/http"
	"slices"

	"larchmere.example/blindlot/internal/operator/ledger/replacements"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
)

// voidWitnesses is how many replicas must call an epoch void.
const voidWitnesses = 2

func (r *ledgerReports) noteVoid(replica string, epoch uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.void == nil {
		r.void = map[string]uint32{}
	}
	r.void[replica] = epoch
}

// isVoid reports whether some shard refuses all tokens of an epoch.
func (r *ledgerReports) isVoid(epoch uint32) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := 0
	for _, said := range r.void {
		if said == epoch {
			n++
		}
	}
	return n >= voidWitnesses
}

func (l *leader) void(r *http.Request, epoch uint32) (struct{}, error) {
	l.ledger.noteVoid(mtls.Caller(r).Name, epoch)
	l.env.Log.Warn("a ledger replica says that a token epoch is void", "replica", mtls.Caller(r).Name, "epoch", epoch)
	return struct{}{}, nil
}

// replacement lists a ledger replica's new machine in the manifest. A replica speaks only for itself.
func (l *leader) replacement(r *http.Request, e replacements.Entry) (struct{}, error) {
	e.Name = mtls.Caller(r).Name
	if m := l.state.Load().manifest; !replacements.In(m).Lacks(e) || !l.policy().hasUseFor(m, e.Shard) {
		return struct{}{}, nil
	}
	return struct{}{}, l.order(r, nil, func(d *draft) error {
		replacements.Set(d.manifest, replacements.In(d.manifest).With(e))
		return nil
	})
}

// dropRetiredReplacements unlists the machines of shards that have been retired, so that a new shard may take the number.
func (p Policy) dropRetiredReplacements(m *manifest.Manifest) {
	replacements.Set(m, slices.DeleteFunc(replacements.In(m), func(e replacements.Entry) bool { return !p.hasUseFor(m, e.Shard) }))
}

// hasUseFor reports whether a shard has an open epoch, or is to get the next.
func (p Policy) hasUseFor(m *manifest.Manifest, shard uint16) bool {
	return slices.Contains(p.Shards, shard) || uses(homes.Epochs(m), shard)
}
