package blindlot

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/probe"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// viewLife is how long after its fetch a manifest may be drawn from.
	viewLife = 5 * time.Second
	// staleAge is the Age, in seconds, above which a relay has lost touch with the log, and others are asked.
	staleAge = 2
	// slowRelay is the least wait for a small reply before another relay is asked too.
	slowRelay = 250 * time.Millisecond
)

// Refresh fetches and verifies the newest manifest. Questions do so by themselves.
func (c *Client) Refresh(ctx context.Context) error {
	return c.pinned(ctx, func() error {
		_, err := c.view(ctx, c.fetches.Load())
		if err != nil && faultOf(err).blame == blameLoad {
			_, err = c.view(ctx, c.fetches.Load()) // the next relay may have room
		}
		return err
	})
}

// view returns a manifest that may be drawn from, and that came from a later fetch than the one numbered after.
func (c *Client) view(ctx context.Context, after uint64) (*snapshot, error) {
	return c.viewWith(ctx, after, nil)
}

// A rider is a change to the device's state that is stored together with a new view, which spares it a write
// of its own. It is given the view once that is verified. It has taken effect only if that same view is returned.
type rider func(*device.State, *snapshot)

// viewWith is view, with a rider for the case that it must fetch one.
func (c *Client) viewWith(ctx context.Context, after uint64, also rider) (*snapshot, error) {
	usable := func() *snapshot {
		s := c.latest.Load()
		if s == nil || s.fetch <= after || !s.younger(viewLife, c.now()) || s.Checkpoint().Size < c.size.Load() {
			return nil
		}
		return s
	}
	if s := usable(); s != nil {
		return s, nil
	}
	select {
	case c.fetching <- struct{}{}:
		defer func() { <-c.fetching }()
	case <-ctx.Done():
		return nil, offline(ctx.Err())
	}
	if s := usable(); s != nil {
		return s, nil
	}
	if f := c.turnedAway.holds(); f != nil {
		return nil, f
	}
	snap, err := c.fetchView(ctx, also)
	c.turnedAway.note(err)
	return snap, err
}

// An offer is a relay's view, not yet verified.
type offer struct {
	relay server
	data  []byte
	age   int    // seconds since the relay heard from the log, by its own account
	date  string // the relay's clock, as HTTP writes it
	from  uint64 // the size of checkpoint that it was asked to prove consistency from
	fetch uint64
}

// fetchView accepts the first good view from a relay that is in touch with the log.
// Failing that it takes the least stale, so that questions flow while the log is down.
func (c *Client) fetchView(ctx context.Context, also rider) (snap *snapshot, failure error) {
	st, err := device.Read(c.opts.Storage)
	if err != nil {
		return nil, storageError(err)
	}
	memory, err := c.recall(st)
	if err != nil {
		return nil, err
	}
	root, err := memory.Root(c.config.root)
	if err != nil {
		return nil, c.refusal(err)
	}
	c.follow(root)

	try := func(o offer) bool {
		var err error
		if snap, err = c.accept(ctx, o, also); err != nil {
			failure = worse(failure, err)
			return false
		}
		c.relays.at.Store(o.relay.at)
		return true
	}
	var stale []offer
	path, fetch := memory.Path(c.config.root), c.fetches.Add(1)
	race[offer]{
		among: &c.relays, urls: root.Relays, slow: c.relayPatience(), allow: c.allow(ctx, relaySlack), reconnect: c.NetworkChanged,
		fetch: func(ctx context.Context, url string) (offer, error) { return c.askView(ctx, url+path) },
		judge: func(s server, o offer, err error) verdict {
			o.relay, o.from, o.fetch = s, memory.Checkpoint().Size, fetch
			switch {
			case err != nil:
				failure = worse(failure, err)
				return useless
			case o.age > staleAge:
				stale = append(stale, o)
				return usable
			case try(o) || faultOf(failure).blame == hopeless:
				return best
			default:
				return useless
			}
		},
	}.run(ctx)
	// Ages that differ only by rounding must not send every device to the same relay.
	slices.SortStableFunc(stale, func(a, b offer) int { return cmp.Compare(a.age/(staleAge+1), b.age/(staleAge+1)) })
	if snap != nil || slices.ContainsFunc(stale, try) {
		return snap, nil
	}
	return nil, failure
}

func (c *Client) askView(ctx context.Context, url string) (o offer, err error) {
	resp, err := c.do(ctx, url, http.Header{}, nil)
	if err != nil {
		return o, offline(err)
	}
	if resp.StatusCode == http.StatusOK && resp.Header.Get("Content-Type") != view.ContentType {
		defer resp.Body.Close()
		return o, unexpected(resp)
	}
	o.age, _ = strconv.Atoi(resp.Header.Get("Age")) // none means fresh
	o.date = resp.Header.Get("Date")
	o.data, err = readBody(resp, view.MaxSize)
	return o, err
}

// answers reports whether a relay replies at all, in time.
func (c *Client) answers(ctx context.Context, relay server, wait time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	resp, err := c.do(ctx, relay.url+c.latest.Load().Memory().Path(c.config.root), http.Header{}, nil)
	if err == nil {
		_, _ = readBody(resp, view.MaxSize) // so that the connection can be used again
	}
	return err == nil
}

// accept verifies a view against the stored checkpoint and stores its own, in one step.
func (c *Client) accept(ctx context.Context, o offer, also rider) (*snapshot, error) {
	var (
		snap    *snapshot
		refusal error
		size    uint64
	)
	err := c.update(func(st *device.State) error {
		last, err := c.recall(st)
		if err != nil {
			return err
		}
		now := c.now()
		var memory view.Memory
		v, err := view.Verify(c.config.root, last, o.data, now)
		if r, ok := errors.AsType[*view.Refusal](err); ok && r.Memory != nil {
			memory = *r.Memory
		} else if err == nil {
			memory = v.Memory()
		} else if errors.Is(err, view.BadProof) && last.Checkpoint().Size != o.from {
			return errOvertaken
		}
		if err != nil {
			date, _ := http.ParseTime(o.date) // none gives no opinion of the clock
			refusal = view.BlameClock(err, date, now)
		}
		if memory.Checkpoint().Size > 0 {
			st.Trust = device.Trust{Fleet: c.config.root.Fleet, Size: memory.Checkpoint().Size, Memory: memory.Marshal()}
		}
		if size = st.Trust.Size; v != nil {
			snap = newSnapshot(v, st.Trust.Memory, o.fetch, now)
			// Under the lock, so that clients which share a storage report in the order in which they stored.
			if hook := c.opts.Probe.View; hook != nil {
				hook(ctx, probe.View{Checkpoint: snap.tree(), LiveSeats: snap.LiveSeats(), Relay: o.relay.url, Raw: o.data})
			}
			if also != nil {
				also(st, snap)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	c.size.Store(size)
	if refusal != nil {
		return nil, c.refusal(refusal)
	}
	c.follow(snap.Root())
	c.latest.Store(snap)
	return snap, nil
}

// recall returns what the device remembers of the log.
func (c *Client) recall(st *device.State) (view.Memory, error) {
	if fleet := c.config.root.Fleet; st.Trust.Fleet != "" && st.Trust.Fleet != fleet {
		return view.Memory{}, errorf(InvalidConfig, "this state belongs to fleet %s, and the configuration is for %s", st.Trust.Fleet, fleet)
	}
	if s := c.latest.Load(); s != nil && string(s.memory) == string(st.Trust.Memory) {
		return s.Memory(), nil // which has the successors of the trust root verified already
	}
	memory, err := view.ParseMemory(st.Trust.Memory)
	if err != nil {
		return memory, storageError(err)
	}
	return memory, nil
}

// refusal is the fault for an error from package view. It keeps any evidence.
func (c *Client) refusal(err error) *fault {
	if r, ok := errors.AsType[*view.Refusal](err); ok && r.Conflict != nil {
		evidence, _ := json.Marshal(r.Conflict)           // two strings always encode
		_ = device.KeepEvidence(c.opts.Storage, evidence) // the refusal stands even if the storage is full
	}
	reason, _ := errors.AsType[view.Reason](err)
	switch code := refusalCode(err); {
	case code == UntrustedNode:
		return blamed(blameSeat, code, err)
	case reason == view.Behind:
		return blamed(blamePath, code, err) // a relay that is merely late will catch up
	default:
		return blamed(blameLog, code, err)
	}
}

func refusalCode(err error) Code {
	if errors.Is(err, problem.UpdateApp) {
		return UpdateApp
	}
	switch reason, _ := errors.AsType[view.Reason](err); reason {
	case view.Stale, view.Behind:
		return StaleLog
	case view.WrongClock:
		return WrongClock
	case view.Fork:
		return SplitView
	case view.BelowFloor:
		return FleetTooSmall
	case view.Uncertified, view.WrongSeat, view.BadQuote, view.QuoteExpired, view.WrongRelease, view.SeatOut:
		return UntrustedNode
	default:
		return UntrustedLog
	}
}
