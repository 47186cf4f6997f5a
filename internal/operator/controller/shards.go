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

// mapAwayAfter is how long a shard must stay stopped before an epoch begins without it, which costs every phone its tokens.
// It leaves a shard that was away for 10 s the time to vote again.
const mapAwayAfter = 11 * time.Second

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

// A verdict says what the shards' state means for the token key.
type verdict struct {
	// needsKey says that a shard of the epoch in use will take none of its tokens, and that a new epoch would cure that.
	needsKey bool
	// leftOut has the shards that an epoch which began now would not get.
	leftOut []uint16
}

// judgeShards gives the verdict on the shards, and keeps the time for which each has been stopped.
func (l *leader) judgeShards(m *manifest.Manifest) (v verdict) {
	w, p, now := &l.shards, l.policy(), time.Now()
	record := lives.In(m)
	inUse, _ := homes.Find(homes.Epochs(m), manifest.Tokens, m.Token.Epoch)
	w.mu.Lock()
	defer w.mu.Unlock()

	stopped := map[uint16]time.Time{}
	for _, region := range p.regions() {
		mapped := inUse.Homes.Shards(p.tagOf(region))
		shards := slices.DeleteFunc(p.shardsOf(m), func(shard uint16) bool {
			return !slices.Contains(mapped, shard) && (!slices.Contains(p.Shards, shard) || !slices.Contains(region.Shards, shard))
		})
		// A shard is sound if this leader hears it vote and the gateways reach it.
		unsound := slices.DeleteFunc(slices.Clone(shards), func(shard uint16) bool {
			return w.shard(shard).Votes(now, record.Of(m, shard)) && !w.saidStopped(p, region, shard, now)
		})
		soundNext := slices.ContainsFunc(shards, func(shard uint16) bool { return !slices.Contains(unsound, shard) && slices.Contains(p.Shards, shard) })
		canSpare := soundNext && 2*len(unsound) <= len(shards)
		for _, shard := range shards {
			life, isMapped := record.Of(m, shard), slices.Contains(mapped, shard)
			switch {
			case isMapped && life.First > inUse.Number && w.shard(shard).Votes(now, life):
				// The other shards get the time to show that they still vote, and so get the next epoch with its key.
				v.needsKey = v.needsKey || now.Sub(w.broke) > founding.ReportEvery
			case !canSpare || !slices.Contains(unsound, shard):
			case !isMapped && !life.TrustsDisks(): // replicas in life 0 may be of a release that sends no reports
				v.leftOut = append(v.leftOut, shard)
			case w.shard(shard).Returning(now, life): // founding its next life takes seconds more, and loses no token
			case w.saidStopped(p, region, shard, now), life.Last < inUse.Number && isMapped: // only a shard that this leader hears gets the epoch
				since, was := w.stopped[shard]
				if !was {
					since = now
				}
				if stopped[shard] = since; now.Sub(since) >= mapAwayAfter {
					v.leftOut, v.needsKey = append(v.leftOut, shard), v.needsKey || isMapped
				}
			}
		}
	}
	w.stopped = stopped
	return v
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
	gauge("stand_in_seconds", "For how much longer a stand-in keeps phones of earlier releases from the token key in use, or 0.", func(s *api.LedgerStatus) int {
		if s.StandInUntil.IsZero() {
			return 0
		}
		return max(int(s.StandInUntil.Sub(c.env.Now()).Seconds()), 1)
	})
	shards("shards_left_out", "Shards that are meant to take tokens, and that the epoch in use lacks.", func(s api.ShardStatus) bool { return s.LeftOut })
	shards("shards_trusting_disks", "Shards that are still in life 0 of an upgrade.", func(s api.ShardStatus) bool { return s.TrustsDisks })
}
