package drafting

import (
	"slices"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/pool"
)

// DropRelease takes a release out of a pool that is being drafted.
func DropRelease(p *pool.Pool, release attest.Measurement) {
	p.Releases = slices.DeleteFunc(p.Releases, func(m attest.Measurement) bool { return m == release })
}

// AnyPoolLists reports whether some pool may run a release.
func AnyPoolLists(l pool.List, release attest.Measurement) bool {
	return slices.ContainsFunc(l, func(p pool.Pool) bool { return p.Lists(release) })
}
