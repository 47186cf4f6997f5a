package call

import (
	"math/rand/v2"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

const (
	// IdleTime is how long an app's own transport is assumed to keep a connection.
	IdleTime = 30 * time.Second
	// stockLasts is how long a relay is taken for a stock one, or for one that gives no acks.
	// It may be upgraded, or only have lacked a view.
	stockLasts = 10 * time.Minute
	// For strainLasts after a refusal for overload, a phone hedges late and draws nothing ahead of its view.
	// The refusal of an early copy stops only those.
	strainLasts = 30 * time.Second
	// For admissionLasts, each new draw needs a view of its own, so that relays can refuse it before it is made.
	admissionLasts = 5 * time.Second
	// For signalLasts after an issuer's reply, the silence of relays does not show that the phone is offline.
	signalLasts = 3 * time.Second
)

// A Device is what a phone's calls share in memory while its app runs. What must outlive that is in its device.State.
type Device struct {
	NoHeartbeats bool // its transport hears none, as in a browser, so every relay is as silent as a stock one
	shipped      *trustroot.Root
	verifier     Verifier
	// latest is the snapshot of the newest stored state that a call has seen. It is never nil.
	latest *Snapshot
	// manifest is that of the last such snapshot that was verified, or nil.
	manifest *manifest.Manifest
	// undoubted is when the last verified view was fetched that was not doubtful, or that other servers confirmed.
	undoubted time.Time

	clock   clock
	regions regions
	routes  routes
	sharing map[string]*sharing // by region
	kept    kept
	// lastModel is that of the last request, which the next is likely to name too.
	lastModel string

	asking     int // calls from Ask that are not closed
	backingOff int // calls in that phase
}

// NewDevice returns the Device of an app that ships with a trust root and has just started. A phone passes Full{shipped}.
func NewDevice(shipped *trustroot.Root, v Verifier) *Device {
	return &Device{shipped: shipped, verifier: v, latest: &Snapshot{root: shipped}}
}

// Snapshot returns what the device knows of the log.
func (d *Device) Snapshot() *Snapshot { return d.latest }

// Restore gives a new Device the Snapshot that it would otherwise verify again from its state.
func (d *Device) Restore(s *Snapshot) { d.publish(s) }

// Manifest returns the last that was verified, or nil.
func (d *Device) Manifest() *manifest.Manifest { return d.manifest }

// Models returns the names that the pools of its regions list, as of the last view, and whether the fleet answers to any other too.
func (d *Device) Models() (names []string, anyName bool) {
	pools := d.latest.memory.Pools()
	return d.models(d.latest.root, pools), len(pools) <= 1
}

// Asking reports whether a question is in flight.
func (d *Device) Asking() bool { return d.asking > 0 }

// NeedsAdmission reports whether servers have just refused the device for overload.
func (d *Device) NeedsAdmission(now Time) bool {
	return within(admissionLasts, d.routes.overloaded, now)
}

// NetworkChanged forgets which relay the device was using.
func (d *Device) NetworkChanged() { d.routes.last = "" }

// MissedAck reports a good reply that began without the ack that was asked for. HTTP allows that.
func (d *Device) MissedAck(now Time) { d.routes.missedAck = now.Wall }

// routes is what a device's calls have learnt of the way to the servers. Its times are the wall clock's, or zero for never.
type routes struct {
	last       string // the relay that last served a request
	lastAt     time.Time
	stock      map[string]time.Time // when a relay last showed that it is not Blindlot's
	missedAck  time.Time
	issued     time.Time // when an issuer last gave a good reply, by the steady clock
	overloaded time.Time
	crowded    time.Time // when a relay last refused an early copy
	outage     time.Time // when relays last had no gateway for one of several questions
	short      time.Time // when a server last told of a shortage, or a question found a node busy at a second or later attempt
}

func within(d time.Duration, at time.Time, now Time) bool {
	return !at.IsZero() && now.Wall.Sub(at).Abs() < d
}

// full reports whether a server has refused the device during a call that began at a steady time, or shortly before.
// Servers that have no room also drop connections, so silence then does not show that the phone is offline.
func (r *routes) full(now Time, began time.Time) bool {
	lately := now.Steady.Sub(began) + admissionLasts
	return within(lately, r.overloaded, now) || within(lately, r.crowded, now)
}

// isStock reports whether a relay only forwards, with no heartbeat and no view beside its reply.
func (r *routes) isStock(now Time, relay string) bool {
	return trustroot.IsWhole(relay) || within(stockLasts, r.stock[relay], now)
}

// noteOverload notes that this device met overload at the given time, and returns the latest at which it has.
func (r *routes) noteOverload(now Time, at time.Time) time.Time {
	if at.After(r.overloaded) && !at.After(now.Wall) {
		r.overloaded = at
	}
	return r.overloaded
}

// choose returns the server for a request. A question keeps to the one that last served it, or else to one that
// is connected. A new connection's server is drawn at random, so that a device has no relay of its own for a gateway
// to know it by. Servers that have failed the question are used only once all have, in turn.
func (c *Call) choose(now Time, servers []string, preferred string, avoid []string) string {
	routes, root := &c.device.routes, c.snapshot().root
	if slices.Contains(servers, preferred) {
		return preferred
	}
	mayUseLast := slices.Contains(servers, routes.last) && !slices.Contains(avoid, routes.last)
	if mayUseLast && c.driver.Connected(root, routes.last, within(IdleTime, routes.lastAt, now)) {
		return routes.last
	}
	candidates := slices.DeleteFunc(slices.Clone(servers), func(s string) bool { return slices.Contains(avoid, s) })
	if len(candidates) == 0 {
		return avoid[slices.IndexFunc(avoid, func(s string) bool { return slices.Contains(servers, s) })]
	}
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	for _, server := range candidates {
		if c.driver.Connected(root, server, false) {
			return server
		}
	}
	return candidates[0]
}

// put sets a key of a map that is made only when it is first needed.
func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}
