package api

import (
	"math/rand/v2"
	"time"
)

const (
	// A platform waits for a random part of the time that it has waited already, or of firstRetry. That time
	// stops at slowRetry or at its interval, or at SlowestRetry if it does not know the fleet's size.
	firstRetry, slowRetry = 50 * time.Millisecond, 2 * time.Second
	// SlowestRetry is the longest that a platform waits between two tries to reach the leader.
	SlowestRetry = 20 * time.Second
)

// A leaderSearch paces a platform's failed heartbeats, which go to the replicas in turn.
// A whole fleet loses its leader at once, and must not all call the next one together.
type leaderSearch struct {
	spread, limit time.Duration
	// led is the replica that answered last, and failed the one that failed last. Either may be -1.
	led, failed int64
	waited      time.Duration // since the last answer
	refusals    int           // by followers, since the last wait
}

func newLeaderSearch() leaderSearch {
	return leaderSearch{spread: firstRetry, limit: SlowestRetry, led: -1, failed: -1}
}

func (s *leaderSearch) answered(replica int64, interval time.Duration) {
	*s = leaderSearch{spread: max((interval-LeastInterval)/4, firstRetry), limit: max(slowRetry, interval), led: replica, failed: replica}
}

// wait returns the time until the next try, after one of so many replicas has failed or has said that it follows.
func (s *leaderSearch) wait(replica int64, replicas int, follows bool) time.Duration {
	cameRound := replica == s.led && s.failed != replica
	s.failed = replica
	switch {
	case cameRound && s.waited < s.limit/2:
		// The lost leader says nothing of whether another has been elected since the last wait.
		// After the time of an election the replicas may be swamped, and fewer calls matter more.
		return 0
	case follows && s.refusals < replicas-2: // The leader is one of the others.
		s.refusals++
		return 0
	}
	wait := rand.N(s.spread)
	s.refusals, s.waited = 0, s.waited+wait
	s.spread = min(max(s.spread, s.waited), s.limit)
	return wait
}
