package controller

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
)

// Witnesses give back the entries that two disks lose, but no binary. The leader names those, and an archive that has them hands them back.

// watchLost keeps l.lost up to date. Only a release from before this term can have lost its binary.
func (l *leader) watchLost(ctx context.Context) {
	lost := map[attest.Measurement]api.Digest{}
	for _, r := range l.state.Load().fleet.Releases {
		if r.Revoked || ctx.Err() != nil {
			continue
		}
		data, _ := l.term.Entry(r.Index) // the scrub reports an entry that cannot be read
		entry, _ := logentry.Parse(data)
		if release, ok := entry.(*logentry.Release); ok {
			lost[r.Measurement] = release.Binary
		}
	}
	// The first wait lets this replica copy what it has missed.
	for wait := 2 * copyEvery; len(lost) > 0 && sleep.For(ctx, wait) == nil; wait = copyEvery {
		if l.binaries.readiness() != nil {
			continue
		}
		maps.DeleteFunc(lost, func(_ attest.Measurement, d api.Digest) bool {
			_, err := os.Stat(l.binaries.path(d))
			return err == nil
		})
		if l.lost.Swap(new(maps.Clone(lost))) == nil && len(lost) > 0 {
			l.env.Log.Error("no replica in reach holds the binaries of these releases: publish them again", "releases", slices.Collect(maps.Keys(lost)))
		}
	}
}

// giveBack stores on the replicas each binary that the leader misses, and that the archive holds.
func (a *archiver) giveBack(ctx context.Context, op *api.Operator, releases []api.Release) (err error) {
	for _, r := range releases {
		d, bad := parseDigest(r.LostBinary)
		if bad != nil {
			continue
		}
		if binary, missing := os.ReadFile(a.binaries.path(d)); missing == nil {
			err = errors.Join(err, op.PutBinary(ctx, d, binary))
		}
	}
	return err
}
