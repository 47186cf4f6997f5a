package drill

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/operator/controller/api"
)

// followRests adds to a stutter a watch on the controller, which is not told which seats stutter. It must rest them all within
// rests_within_s, and have them back as soon after the stutter's end. It must take no other seat for slow.
func (c *conductor) followRests(s *step, stuttering []uint32) {
	stutter, began := s.then, workload.Seconds(c.clock.now().Seconds())
	s.then = func(ctx context.Context) error {
		ended := make(chan error, 1)
		go func() { ended <- stutter(ctx) }()
		return errors.Join(c.watchRests(ctx, s, began, stuttering), <-ended)
	}
}

func (c *conductor) watchRests(ctx context.Context, s *step, began workload.Seconds, stuttering []uint32) error {
	ends, rested := began+s.ForS, false
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		status, err := c.rig.Operator().Status(ctx)
		if err != nil {
			return err
		}
		now, resting := workload.Seconds(c.clock.now().Seconds()), status.Absent(api.Resting)
		for _, seat := range slices.Concat(resting, slices.Collect(maps.Keys(status.Slow))) {
			if !slices.Contains(stuttering, uint32(seat)) {
				return fmt.Errorf("seat %d does not stutter, and was taken for slow at %.0f s: %+v", seat, now, status.Slow[seat])
			}
		}
		switch all := len(resting) == len(stuttering); {
		case all && !rested:
			rested, s.target = true, fmt.Sprintf("%s, resting after %.0f s", s.target, now-began)
		case !all && now < ends && (rested || now > began+s.RestsWithinS):
			return fmt.Errorf("at %.0f s, of seats %v only %v rest", now, stuttering, resting)
		case len(resting) == 0 && now >= ends:
			s.target += fmt.Sprintf(", back %.0f s after the end", now-ends)
			return nil
		case now > ends+s.RestsWithinS:
			return fmt.Errorf("at %.0f s, seats %v still rest", now, resting)
		}
	}
	return ctx.Err()
}
