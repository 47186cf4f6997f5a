package mirror

import (
	"errors"
	"fmt"
	"time"

	"larchmere.example/blindlot/internal/verify/view"
)

// maxUnconfirmed is longer than any election of the log, and than a sparing mirror's wait between two polls.
const maxUnconfirmed = time.Minute

// health says why no server can work by this copy of the log.
func (m *Mirror) health() error {
	s := m.Latest()
	if s == nil {
		return errors.New("no checkpoint yet")
	}
	age := m.env.Now().Sub(s.Time())
	// A sparing mirror's view may expire merely because it asks so seldom.
	if age > s.Root().ManifestAge() && (m.hurry == nil || m.Confirmed() != nil) {
		return fmt.Errorf("the manifest has expired: it was cosigned %v ago", age.Round(time.Second))
	}
	return nil
}

// QuorumWithin is Snapshot.CosignedWithin for a snapshot that view.Follow made. That keeps every good cosignature,
// also those of witnesses whose clocks are wrong, so only a quorum of them need be from the last maxAge.
func QuorumWithin(s *view.Snapshot, maxAge time.Duration, now time.Time) bool {
	fresh := 0
	for _, c := range s.Checkpoint().Cosignatures {
		if age := now.Sub(time.Unix(c.Time, 0)); -view.ClockSlack <= age && age <= maxAge {
			fresh++
		}
	}
	return fresh >= max(s.Root().WitnessQuorum, 1)
}

// Confirmed fails once the mirror has long been without a current replica's or deputy's word.
func (m *Mirror) Confirmed() error {
	if age := m.Age(); age > maxUnconfirmed {
		return fmt.Errorf("no live log replica has confirmed the view for %v", age.Round(time.Second))
	}
	return nil
}

// InTouch is a condition of readiness for roles that must learn of new keys before the manifest expires. It is Confirmed, except
// that it holds while the whole log waits for witnesses: no key can then be logged, and no other server is better off than this one.
func (m *Mirror) InTouch() error {
	if age, ok := m.awaited.age(); ok && age <= maxUnconfirmed {
		return nil
	}
	return m.Confirmed()
}

// TLSRoots returns the authorities that the latest trust root names for relays and issuers, in PEM.
func (m *Mirror) TLSRoots() string {
	if s := m.Latest(); s != nil {
		return s.Root().TLSRoots
	}
	return m.root.TLSRoots
}
