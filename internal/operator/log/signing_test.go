package log

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

// One replica alone has been restarted with the new key, which phones have come to need.
func TestALeaderWithoutTheRequiredKeyGivesWay(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	files, newKey := newSigningKey(t)
	c.start(0, 1, 2)
	c.add(1)
	_, stale := c.lead()
	fit := (stale + 1) % 3
	c.stop(fit)
	c.configs[fit].SigningKeys = slices.Concat(c.configs[fit].SigningKeys, files)
	c.start(fit)
	eventually(t, "the replica that has the key leads", func() bool {
		term, leader := c.lead()
		term.Require(func(s Signing) error {
			if !slices.Contains(s.Keys, newKey.KeyHash()) {
				return errors.New("it lacks the new key")
			}
			return nil
		})
		return leader == fit
	})
	eventually(t, "only the replica that has the key is ready", func() bool {
		err := c.running[stale].env.Readiness()
		return err != nil && strings.Contains(err.Error(), "it lacks the new key") && c.running[fit].env.Readiness() == nil
	})
	if s := c.status(stale).Signing; len(s.Keys) != 1 || len(s.Witnesses) != 7 {
		t.Errorf("its status says %+v", s)
	}
}
