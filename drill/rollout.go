package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
)

// rollOut gives the order, and follows it to its end. The controller is not told which nodes are stuck.
func (c *conductor) rollOut(ctx context.Context, s *step) error {
	stuck := c.seats(s, s.StuckShare)
	_, stickErr := c.rig.Stick(stuck)
	if err := errors.Join(stickErr, c.setRestarts(s)); err != nil {
		return err
	}
	if c.plan.DefectOf(s.Release) == workload.HangsMachine {
		reboot, err := c.rig.HangOn(c.layout.nodeConfig(c.plan, s.Release))
		if err != nil {
			return err
		}
		c.lasts(s, reboot)
	}
	if c.index > 0 {
		return nil
	}

	release, afterwards := c.measurements[s.Release], s.then
	s.then = func(ctx context.Context) (err error) {
		if s.HaltsWithin > 0 {
			err = c.awaitHalt(ctx, s, release)
		} else {
			err = c.awaitMove(ctx, s, release, len(stuck))
		}
		if afterwards != nil {
			err = errors.Join(err, afterwards(ctx))
		}
		return err
	}
	return c.rig.Operator().Rollout(ctx, api.Rollout{Release: release, Waves: s.Batches, Over: config.Duration(s.OverS.Duration())})
}

// setRestarts says what a change of release costs a machine. With room for two nodes, down_s is the new engine's own time to load.
func (c *conductor) setRestarts(s *step) error {
	if s.Overlap {
		return c.rig.AllowOverlap()
	}
	return c.rig.SetRestartDelay(s.DownS.Duration())
}

// loadTime returns how long a release's engine takes to start.
func loadTime(plan *workload.Plan, release string) time.Duration {
	for _, e := range plan.Events {
		if e.Do == workload.Rollout && e.Release == release && e.Overlap {
			return e.DownS.Duration()
		}
	}
	return 0
}

// follow shows a rollout's progress and its release's seats to judge, until that says that it has seen enough.
func (c *conductor) follow(ctx context.Context, s *step, release attest.Measurement, judge func(api.Progress, api.Release) (done bool, err error)) error {
	ctx, cancel := context.WithDeadline(ctx, c.clock.Start.Add(max(c.plan.DurationS, s.AtS+s.OverS).Duration()+orderLimit))
	defer cancel()
	var progress api.Progress
	for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
		status, err := c.rig.Operator().Status(ctx)
		i := slices.IndexFunc(status.Releases, func(r api.Release) bool { return r.Measurement == release })
		if err != nil || i < 0 {
			continue
		}
		if p := status.In(c.plan.Model(c.plan.PoolOfRelease(s.Release))).Rollout; p != nil && p.Release == release {
			progress = *p
		}
		if done, err := judge(progress, status.Releases[i]); done || err != nil {
			return err
		}
	}
	return fmt.Errorf("the rollout never ended: %+v", progress)
}

// awaitMove returns once every node that can move serves again.
func (c *conductor) awaitMove(ctx context.Context, s *step, release attest.Measurement, stuck int) error {
	return c.follow(ctx, s, release, func(p api.Progress, r api.Release) (bool, error) {
		s.target = fmt.Sprintf("%d nodes moved, %d stuck", r.Live, stuck)
		moved := r.Live >= c.plan.PoolNodes(c.plan.Scale.Nodes)[c.plan.PoolOfRelease(s.Release)]-stuck
		if !moved && p.Phase == api.Halted {
			return false, fmt.Errorf("the rollout halted: %s", p.Reason)
		}
		return moved, nil
	})
}

// awaitHalt returns once the controller has given up on a bad release, which it must do by itself, and early.
func (c *conductor) awaitHalt(ctx context.Context, s *step, release attest.Measurement) error {
	most := 0
	return c.follow(ctx, s, release, func(p api.Progress, r api.Release) (bool, error) {
		most = max(most, r.Seats+len(p.Failed))
		if most > s.HaltsWithin {
			return false, fmt.Errorf("the release reached %d seats, and the rollout had to halt within %d", most, s.HaltsWithin)
		}
		s.target = fmt.Sprintf("halted at %.0f s, after %d seats: %s", c.clock.now().Seconds(), most, p.Reason)
		return p.Phase == api.Halted, nil
	})
}
