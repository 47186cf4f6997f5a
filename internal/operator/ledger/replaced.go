package ledger

import (
	"context"
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/operator/ledger/replacements"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// reportMachine has the log list this machine, if it is a replacement that m lacks. It waits until its peers have let it in,
// since a listed twin would shut out the machine that came first.
func (s *server) reportMachine(ctx context.Context, control Controller, m *manifest.Manifest) error {
	own := replacements.Entry{Shard: s.cfg.Shard.ID, Name: s.cfg.Name}
	var admitted bool
	s.store.with(func(r *core.Replica) { own.Machine, admitted = r.State().Machines[s.index], r.Voting() || r.InDoubt() })
	if !admitted || !replacements.In(m).Lacks(own) {
		return nil
	}
	return control.ReportReplacement(ctx, own)
}

// checkListed returns an error unless m lists the replica's machine and those of the peers that it has copied.
// Every quorum of older machines then has one that spenders refuse, or one that has met the new runs.
// A replacement that the last release runs never reports itself. Such peers may stay unlisted while a quorum is listed, which is enough for that.
func (s *server) checkListed(r *core.Replica, m *manifest.Manifest) error {
	if m == nil || !slices.ContainsFunc(m.Ledger, func(e manifest.LedgerEpoch) bool { return slices.Contains(e.Shards, s.cfg.Shard.ID) }) {
		return nil // the log lists no machine of a shard that is not to be used
	}
	listed, machines := replacements.In(m), r.State().Machines
	copied, _ := r.Doubt()
	var unlisted error
	agreeing := 0
	for i, e := range s.cfg.Shard.Replicas {
		if i != s.index && copied[i] == 0 {
			continue
		}
		logged := listed.Machine(s.cfg.Shard.ID, e.Name)
		if logged == machines[i] {
			agreeing++
			continue
		}
		unlisted = fmt.Errorf("most of the shard's disks are new or damaged; waiting for the log to list generation %d of %s", machines[i].Generation, e.Name)
		if i == s.index || machines[i].Replacement != 0 || logged.Generation >= machines[i].Generation {
			return unlisted
		}
	}
	if agreeing >= s.cfg.Shard.shape().Quorum() {
		return nil
	}
	return unlisted
}

// A listing is the replacements of one manifest.
type listing struct {
	of *manifest.Manifest
	replacements.List
}

// listed returns the replacements in the server's newest manifest, which is as new as the one behind any spend under way.
func (c *Client) listed() replacements.List {
	manifests := c.manifests.Load()
	if manifests == nil {
		return nil
	}
	m, _ := (*manifests).Latest()
	last := c.listing.Load()
	if last == nil || last.of != m {
		last = &listing{m, replacements.In(m)}
		c.listing.Store(last)
	}
	return last.List
}
