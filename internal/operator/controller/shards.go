package controller

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// A gatewayWord is what one gateway last said of its shards.
type gatewayWord struct {
	voting, stopped []uint16
	at              time.Time
}

func (w *shardWatch) noteGateway(name string, r api.Report) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.gateways == nil {
		w.gateways = map[string]gatewayWord{}
	}
	w.gateways[name] = gatewayWord{r.VotingShards, r.StoppedShards, time.Now()}
}

// tally counts the gateways that reach a voting quorum of a shard, and those that do not.
func (w *shardWatch) tally(shard uint16, now time.Time) (reach, miss int) {
	for _, word := range w.gateways {
		switch {
		case now.Sub(word.at) >= founding.Lapse:
		case slices.Contains(word.voting, shard):
			reach++
		case slices.Contains(word.stopped, shard):
			miss++
		}
	}
	return reach, miss
}

// saidStopped reports whether most of the gateways that speak of a shard miss it. At least half of its region's must speak.
func (w *shardWatch) saidStopped(p Policy, region Region, shard uint16, now time.Time) bool {
	expected := 0
	for _, gateway := range p.Gateways {
		if p.regionOf(gateway.Zone).Name == region.Name {
			expected++
		}
	}
	reach, miss := w.tally(shard, now)
	return 2*(reach+miss) >= expected && miss > reach
}

// mostlyLost reports whether half or more of some home's shards in a token epoch have broken since, or are among those left out.
func mostlyLost(m *manifest.Manifest, epoch uint32, leftOut []uint16) bool {
	record := lives.In(m)
	e, _ := homes.Find(homes.Epochs(m), manifest.Tokens, epoch)
	return slices.ContainsFunc(e.Homes, func(home homes.Home) bool {
		kept := slices.DeleteFunc(slices.Clone(home.Shards), func(shard uint16) bool {
			return record.Of(m, shard).First > epoch || slices.Contains(leftOut, shard)
		})
		return 2*len(kept) <= len(home.Shards)
	})
}

func (l *leader) describeLedger() *api.LedgerStatus {
	m, p, now := l.state.Load().manifest, l.policy(), time.Now()
	record := lives.In(m)
	status := &api.LedgerStatus{Breaks: record.BreaksOn(dayOf(l.witnessed()))}
	if m.StandIn {
		status.StandInUntil = m.Token.KeepUntil
	}
	if waits := l.shards.keyWaits.Load(); waits != nil {
		status.KeyWaits = *waits
	}
	if held := l.rotationHeld.Load(); held != nil {
		status.RotationHeld = *held
	}
	if !record.Required {
		status.Upgrade = l.upgrade.describe()
	}
	inUse, _ := homes.Find(homes.Epochs(m), manifest.Tokens, m.Token.Epoch)
	shards := l.knownShards(m)
	l.shards.mu.Lock()
	defer l.shards.mu.Unlock()
	for _, shard := range shards {
		life := record.Of(m, shard)
		voters, applicants, _ := l.shards.shard(shard).Count(now, life)
		status.Shards = append(status.Shards, api.ShardStatus{
			Shard: shard, Life: life.Number, Origin: life.Origin.String(), TrustsDisks: life.TrustsDisks(), Voters: voters, Applicants: applicants,
			LeftOut: slices.Contains(p.Shards, shard) && inUse.Homes.With(shard) == nil,
		})
	}
	return status
}

// registerLedgerMetrics adds gauges that are zero on a replica that does not lead.
func (c *controller) registerLedgerMetrics() {
	gauge := func(name, help string, value func(*api.LedgerStatus) int) {
		c.env.Gauge("blindlot_controller_"+name, help, func() float64 {
			if l := c.leader.Load(); l != nil {
				return float64(value(l.describeLedger()))
			}
			return 0
		})
	}
	shards := func(name, help string, counts func(api.ShardStatus) bool) {
		gauge(name, help, func(s *api.LedgerStatus) (n int) {
			for _, shard := range s.Shards {
				if counts(shard) {
					n++
				}
			}
			return n
		})
	}
	gauge("ledger_breaks", "How often phones lost their tokens today because a shard broke or stayed stopped.", func(s *api.LedgerStatus) int { return s.Breaks })
	gauge("token_key_stuck", "1 while a shard refuses the token key in use, and the next cannot take over.", func(s *api.LedgerStatus) int { return min(len(s.KeyWaits), 1) })
	gauge("token_rotation_held", "1 while the token key is due, and stays because a shard could not take the next.", func(s *api.LedgerStatus) int { return min(len(s.RotationHeld), 1) })
	gauge("stand_in_seconds", "For how much longer a stand-in keeps phones of earlier releases from the token key in use, or 0.", func(s *api.LedgerStatus) int {
		if s.StandInUntil.IsZero() {
			return 0
		}
		return max(int(s.StandInUntil.Sub(c.env.Now()).Seconds()), 1)
	})
	shards("shards_left_out", "Shards that are meant to take tokens, and that the epoch in use lacks.", func(s api.ShardStatus) bool { return s.LeftOut })
	shards("shards_trusting_disks", "Shards that are still in life 0 of an upgrade.", func(s api.ShardStatus) bool { return s.TrustsDisks })
}
