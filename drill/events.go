package drill

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"sync"
	"time"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/rig"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
)

// A conductor carries out the events that strike a host's machines and, on the first host, those
// that are the operator's. Events on phones are the shares' business.
type conductor struct {
	*host
	image        []byte // this binary, which is every release's
	measurements map[string]attest.Measurement

	mu           sync.Mutex
	acknowledged []record.Record
}

// orderLimit is how long the operator keeps trying to give an order, and how far past the run's
// end it follows a rollout.
const orderLimit = time.Minute

// playEvents returns, once every event has been undone, what the operator was told is in the log.
func (h *host) playEvents(ctx context.Context) []record.Record {
	c := &conductor{host: h, measurements: map[string]attest.Measurement{}}
	if h.index == 0 {
		var err error
		if c.image, err = os.ReadFile(h.binary); err != nil {
			return []record.Record{&record.Trouble{What: err.Error()}}
		}
		for _, r := range h.layout.releases(h.plan, c.image) {
			c.measurements[r.Name] = r.Measurement
		}
	}
	var events sync.WaitGroup
	for i := range h.plan.Events {
		events.Go(func() { c.play(ctx, i) })
	}
	events.Wait()
	return c.acknowledged
}

func faultOf(e workload.Event) rig.Fault {
	return rig.Fault{
		Do: e.Do, Duty: string(e.Duty), Pick: string(e.Pick), Zone: e.Zone, OneWay: e.OneWay, By: e.ByS.Duration(),
		From: string(e.From), Share: e.Share, Every: e.EveryS.Duration(), Down: e.DownS.Duration(),
	}
}

// A step is an event under way.
type step struct {
	workload.Event
	index  int
	disk   *rig.Snapshot
	target string
	// then, if set, is the rest of the event, after it has been acknowledged.
	then func(context.Context) error
}

func (c *conductor) play(ctx context.Context, index int) {
	s := &step{Event: c.plan.Events[index], index: index}
	acknowledge := func() { c.board.post(factAcknowledged(index), true) }
	defer acknowledge()
	if c.clock.now() > s.AtS.Duration() && c.index > 0 {
		return // this host was down
	}
	begin := c.action(s.Event)
	var err error
	if begin != nil && s.AgeS > 0 && c.clock.sleep(ctx, s.AtS-s.AgeS) == nil {
		s.disk, err = c.rig.Snapshot(string(s.Duty))
	}
	if c.clock.sleep(ctx, s.AtS) != nil || begin == nil {
		return
	}
	if s.AfterPreviousAck {
		c.awaitAcknowledgement(ctx, index-1)
	}

	r := &record.Event{Index: index, At: c.clock.now()}
	c.say("%4.0f s: %s", r.At.Seconds(), s.Event)
	if err == nil {
		limited, cancel := context.WithTimeout(ctx, orderLimit)
		err = begin(limited, s)
		cancel()
	}
	if acknowledge(); err == nil && s.then != nil {
		err = s.then(ctx)
	}
	r.Done, r.Target = c.clock.now(), s.target
	switch {
	case c.index > 0 && err != nil:
		c.history.Add(&record.Trouble{What: fmt.Sprintf("%s on %s: %v", s.Event, c.self().Name, err)})
	case c.index > 0:
	case err != nil:
		r.Error = err.Error()
		fallthrough
	default:
		c.history.Add(r)
	}
}

func (c *conductor) awaitAcknowledgement(ctx context.Context, event int) {
	ctx, cancel := context.WithTimeout(ctx, 2*orderLimit)
	defer cancel()
	if c.index == 0 {
		c.board.await(ctx, factAcknowledged(event))
	} else {
		_ = peer(c.layout.Hosts[0].Addr).await(ctx, factAcknowledged(event), new(bool)) // the first host reports its own failure
	}
}

// action returns how this host begins an event, or nil if it has no part in it.
func (c *conductor) action(e workload.Event) func(context.Context, *step) error {
	switch {
	case e.IsFault():
		return c.fault
	case e.Do == workload.UnloggedNodes:
		return c.launchUnlogged
	case e.Do == workload.Rollout:
		return c.rollOut
	case c.index > 0:
		return nil
	case e.Do == workload.Publish:
		return c.publish
	case e.Do == workload.Revoke:
		return c.revoke
	case e.Do == workload.RotateTokenKey:
		return c.rotateTokenKey
	}
	return nil
}

// lasts makes an event end with undo, for_s after now. Without for_s, a machine that stops
// stays down until the last arrival, unless the event is a restart.
func (c *conductor) lasts(s *step, undo func() error) {
	until := workload.Seconds(c.clock.now().Seconds()) + s.ForS
	if s.ForS == 0 && !strings.HasSuffix(string(s.Do), "_restart") {
		until = c.plan.DurationS
	}
	s.then = func(ctx context.Context) error {
		return errors.Join(c.clock.sleep(ctx, min(until, c.plan.DurationS+c.plan.Clients.DeadlineSlackS)), undo())
	}
}

func (c *conductor) fault(ctx context.Context, s *step) error {
	f := faultOf(s.Event)
	f.Disk = s.disk
	var err error
	if len(c.layout.Hosts) > 1 {
		if f.Targets, err = c.agreeOnTargets(ctx, s.index, f); err != nil {
			return err
		}
	}
	applied, err := c.rig.Apply(ctx, f)
	if err == nil {
		s.target = strings.Join(applied.Targets, " ")
		if c.lasts(s, applied.Undo); s.RestsWithinS > 0 && c.index == 0 {
			c.followRests(s, applied.Seats)
		}
	}
	return err
}

// agreeOnTargets has each host show how busy its own candidates are, and the first pick among them all.
func (c *conductor) agreeOnTargets(ctx context.Context, event int, f rig.Fault) (targets []string, err error) {
	c.board.post(factLoads(event), c.rig.Loads(ctx, f))
	if c.index > 0 {
		return targets, peer(c.layout.Hosts[0].Addr).await(ctx, factTargets(event), &targets)
	}
	asking, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	loads := make([]map[string]float64, len(c.layout.Hosts))
	var hosts sync.WaitGroup
	for i, h := range c.layout.Hosts {
		// A host that is silent counts as idle.
		hosts.Go(func() { _ = peer(h.Addr).await(asking, factLoads(event), &loads[i]) })
	}
	hosts.Wait()
	all := map[string]float64{}
	for _, some := range loads {
		maps.Copy(all, some)
	}
	targets, err = c.rig.Choose(ctx, f, all)
	c.board.post(factTargets(event), targets)
	return targets, err
}

// seats draws a share of the seats for an event. Every host draws the same.
func (c *conductor) seats(s *step, share float64) []uint32 {
	return seatNumbers(c.plan.Seats(fmt.Sprint("event ", s.index), workload.ShareOf(share, c.plan.Scale.Nodes)))
}

func (c *conductor) launchUnlogged(ctx context.Context, s *step) error {
	seats := c.seats(s, s.Share)
	undo, err := c.rig.LaunchUnlogged(ctx, seats, c.layout.nodeConfig(c.plan, unloggedRelease))
	s.target = fmt.Sprint(len(seats), " nodes")
	c.lasts(s, undo)
	return err
}

func (c *conductor) publish(ctx context.Context, s *step) error {
	m, logged, err := c.rig.Operator().LogRelease(ctx, c.image, c.layout.nodeConfig(c.plan, s.Release), "")
	if err == nil {
		err = c.rig.Operator().ApproveRelease(ctx, c.plan.Model(c.plan.PoolOfRelease(s.Release)), m)
	}
	if err == nil {
		s.target = fmt.Sprint("entry ", logged.Index)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.acknowledged = append(c.acknowledged, &record.Acknowledged{At: c.clock.now(), Index: logged.Index, Measurement: m})
	}
	return err
}

func (c *conductor) revoke(ctx context.Context, s *step) error {
	effect, err := c.rig.Operator().Revoke(ctx, api.Revocation{Release: c.measurements[s.Release]})
	s.target = fmt.Sprintf("%d seats taken out", effect.LiveBefore-effect.LiveAfter)
	return err
}

// rotateTokenKey fails unless the key changes, at once or when the shard that holds it back is heard.
func (c *conductor) rotateTokenKey(ctx context.Context, s *step) error {
	op := c.rig.Operator()
	before, err := op.Status(ctx)
	if err != nil {
		return err
	}
	rotated, err := op.RotateKey(ctx, api.TokenKey, false)
	if err != nil || rotated.WaitsUntil.IsZero() {
		return err
	} else if rotated.HeldBecause == "" {
		return fmt.Errorf("the token key is promised until %s", rotated.WaitsUntil)
	}
	s.then = func(ctx context.Context) error {
		ctx, cancel := context.WithDeadline(ctx, c.clock.Start.Add(c.plan.DurationS.Duration()+orderLimit))
		defer cancel()
		for sleep.For(ctx, time.Second) == nil {
			if now, err := op.Status(ctx); err == nil && now.TokenEpoch > before.TokenEpoch {
				return nil
			}
		}
		return fmt.Errorf("the token key never changed: %s", rotated.HeldBecause)
	}
	return nil
}
