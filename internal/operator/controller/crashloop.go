package controller

import (
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// loopLife is the longest that a shard can vote between two breaks and still count as being in a crash loop.
const loopLife = time.Minute

// An uptime is how long one shard has voted between its breaks, as far as this leader has seen.
type uptime struct {
	life uint32
	// broken says that this leader saw the break that the shard last came back from.
	broken bool
	// since is when the shard first voted after that break, and until when it last stopped, or zero while it votes.
	since, until time.Time
	// longest is its longest time between two breaks of the present crash loop, or 0 if it is in none.
	longest time.Duration
}

// uptimes has those of all shards. Only the leader's goroutine uses it.
type uptimes map[uint16]uptime

// note takes in whether a shard votes now. If the shard is in a crash loop, it returns how long the shard must have
// voted for the loop to count as over, and otherwise 0. No end of a loop can be known, so the sign of one is that
// the shard has outlasted each of its earlier returns by a quarter.
func (all *uptimes) note(now time.Time, life lives.Life, votes bool) time.Duration {
	u, seen := (*all)[life.Shard]
	if u.until.IsZero() && (!votes || life.Number != u.life) {
		u.until = now
	}
	if seen && life.Number != u.life && life.Origin == lives.Broken {
		next := uptime{broken: true, longest: u.longest}
		switch lasted := u.until.Sub(u.since); {
		case u.since.IsZero(): // It broke again before it was seen to vote.
		case u.broken && lasted < loopLife:
			next.longest = max(u.longest, lasted)
		default:
			next.longest = 0
		}
		u = next
	}
	if u.life = life.Number; votes {
		if u.until = (time.Time{}); u.since.IsZero() {
			u.since = now
		}
	}
	if *all == nil {
		*all = uptimes{}
	}
	(*all)[life.Shard] = u
	if proof := u.longest + u.longest/4; u.since.IsZero() || now.Sub(u.since) < proof {
		return proof
	}
	return 0
}

// hasOneKeyLeft reports whether phones would follow one more change of the token key now, and no other at once after it.
func (l *leader) hasOneKeyLeft(d *draft) bool {
	s, now := l.cfg.Controller.succession(d.manifest, api.TokenKey), l.witnessed()
	hasOne := !now.Before(s.mayChange(d.root))
	s.charge(d.now, d.root)
	return hasOne && now.Before(s.mayChange(d.root))
}
