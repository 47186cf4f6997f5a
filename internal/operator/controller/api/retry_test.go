package api

import (
	"testing"
	"time"
)

func TestTheLargestFleetFindsANewLeaderInFiveSeconds(t *testing.T) {
	const election = 2 * time.Second
	for _, replicas := range []int{3, 5} {
		for platform := range 10_000 {
			s, next, restarted := newLeaderSearch(), int64(platform%replicas), platform%2 == 0
			s.answered(0, LongestInterval)
			now := s.wait(0, replicas, false)
			for asked := int64(1); asked != next || now < election; asked = (asked + 1) % int64(replicas) {
				now += s.wait(asked, replicas, asked != 0 || restarted)
			}
			if now > 5*time.Second {
				t.Fatalf("replica %d of %d was found after %v", next, replicas, now)
			}
		}
	}
}

func TestAPlatformThatFindsNoLeaderCallsEverLessOften(t *testing.T) {
	for replicas := 1; replicas <= 5; replicas++ {
		for _, follows := range []bool{false, true} {
			s := newLeaderSearch()
			s.answered(0, LeastInterval)
			waits := 0
			for try := range 200 * replicas {
				if s.wait(int64(try%replicas), replicas, follows) > 0 {
					waits++
				}
			}
			if waits < 150 || s.spread != slowRetry {
				t.Errorf("200 rounds of %d replicas had %d waits, the last of up to %v", replicas, waits, s.spread)
			}
		}
	}
}
