package api

import (
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A Cohort is the seats of one pool that run one release, and what users have got from them since each node started.
type Cohort struct {
	Pool    string             `json:"pool,omitempty"`
	Release attest.Measurement `json:"release"`
	Seats   int                `json:"seats"`
	// Newest says that the pool's latest rollout is to this release.
	Newest   bool   `json:"newest,omitempty"`
	Answered uint64 `json:"answered"`
	Failed   uint64 `json:"failed"`
	// Sample sums the counts of up to 16 of the seats.
	Sample launch.Counts `json:"sample,omitzero"`
}

// FailedShare returns the share of failures among the questions that were not the user's fault.
func (c Cohort) FailedShare() float64 {
	return float64(c.Failed) / float64(max(c.Answered+c.Failed, 1))
}

// Beside returns the cohort that the newest one is measured against: the largest other of its pool that has been asked.
func (c Cohort) Beside(all []Cohort) (last Cohort, found bool) {
	for _, other := range all {
		if c.Newest && other.Pool == c.Pool && other.Release != c.Release && other.Answered+other.Failed > 0 && other.Seats > last.Seats {
			last, found = other, true
		}
	}
	return last, found
}

// leastFailures keeps a few unlucky questions from raising an alert.
const leastFailures = 5

// WorseThan reports whether c fails clearly more often than last. The alert ReleaseFailing has the same terms, and also counts empty answers.
func (c Cohort) WorseThan(last Cohort) bool {
	return c.Failed >= leastFailures && c.FailedShare() > 2*last.FailedShare()+0.01
}

// Failing reports whether c fails too often by any measure, as the alert ModelFailing does of the whole fleet.
func (c Cohort) Failing() bool { return c.Failed >= leastFailures && c.FailedShare() > 0.05 }
