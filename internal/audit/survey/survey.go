// Package survey fetches the bundle of each live seat in a fleet that demands hardware, and checks more of it than a phone can.
// Monitors survey the fleet as it is, and approvers as a draft would have it.
package survey

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/audit/collateral"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/memo"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/view"
)

// Why a seat fails, besides the errors of packages evidence and collateral.
var (
	ErrNoBundle = errors.New("no relay gave its bundle")
	ErrUnlogged = errors.New("its certificate names another chip than the log does")
	ErrShared   = errors.New("one device serves several seats")
	errUnsigned = errors.New("its bundle is not a current one of that seat, with a report")
)

// A Survey says which seats to check, and against what.
type Survey struct {
	Log   *view.Snapshot
	Fetch Fetcher
	// Approval gives the seats and their terms. It may be a draft.
	Approval *manifest.Approval
	// Logged has each seat's chip as the log has it, and Collateral what the vendors say. Each is left unchecked if nil.
	Logged     map[attest.Seat]evidence.Chip
	Collateral *collateral.Set
	Now        time.Time
}

// A Problem is one thing that is wrong with some seats.
type Problem struct {
	Seats manifest.Roster
	Err   error
}

func (p Problem) String() string { return fmt.Sprintf("seats %s: %v", p.Seats, p.Err) }

// A result is what one seat showed. Its devices are its chip and its GPUs, as far as those were verified.
type result struct {
	seat    attest.Seat
	region  string
	devices []string
	err     error
}

// seats returns the approval's pools, and for each the seats that can be asked: those that are live, and those that a draft adds.
func (s Survey) seats() iter.Seq2[pool.Pool, manifest.Roster] {
	table, _ := pool.TableOf(s.Approval) // Pools that cannot be read have no seats.
	inForce, _ := pool.TableOf(s.Log.Manifest().Approval)
	return func(yield func(pool.Pool, manifest.Roster) bool) {
		for place, p := range table.Pools {
			if place > 0 { // The first pool stays the same one under any name.
				place = inForce.Pools.Index(p.Name)
			}
			var admitted manifest.Roster
			if place >= 0 && place < len(inForce.Pools) {
				admitted = inForce.Pools[place].Roster
			}
			live := manifest.NewRoster(slices.Collect(p.LiveSeats(s.Log.Manifest()))...)
			if !yield(p, p.Roster.Without(admitted).With(live)) {
				return
			}
		}
	}
}

// Unseen returns the approval's seats that Run does not check, though they are neither held out nor retired, such as those off shift.
func (s Survey) Unseen() (unseen manifest.Roster) {
	for p, asked := range s.seats() {
		unseen = unseen.With(p.Roster.Without(asked))
	}
	return unseen.Without(memo.OrdersOf(s.Log.Manifest()).Held).Without(memo.Retired(s.Log.Manifest()))
}

// Run checks each seat that is live under the approval, and each that a draft adds to a pool.
func (s Survey) Run(ctx context.Context) []Problem {
	const atOnce = 8
	var results []result
	for p, asked := range s.seats() {
		for _, seat := range asked.Seats() {
			results = append(results, result{seat: seat, region: p.Region})
		}
	}
	var group errgroup.Group
	group.SetLimit(atOnce)
	for _, i := range rand.Perm(len(results)) { // A gateway could tell seats in order from phones' draws.
		group.Go(func() error {
			results[i].devices, results[i].err = s.check(ctx, results[i].region, results[i].seat)
			return nil
		})
	}
	_ = group.Wait() // Each result has its own error.
	return gather(results)
}

func (s Survey) check(ctx context.Context, region string, seat attest.Seat) (devices []string, err error) {
	data, err := s.Fetch(ctx, region, seat)
	if err != nil {
		return nil, ErrNoBundle
	}
	root := s.Log.Root()
	b, err := attest.ParseBundle(data)
	if err != nil || b.Evidence.Report == nil || b.Certificate.Seat != seat || b.Certificate.Fleet != root.Fleet ||
		!slices.ContainsFunc(root.HardwareAuthorities, b.Certificate.IssuedBy) || !b.QuoteSigned() || !s.Now.Before(b.Quote.Expiry) {
		return nil, errUnsigned
	}
	report, err := evidence.Verify(root.Vendors(), b.Evidence.Report, b.Evidence.Certificate, s.Now)
	if err != nil {
		return nil, err
	}
	devices = []string{report.Chip.String()}
	terms, err := s.Approval.Hardware()
	switch err = cmp.Or(err, report.Meets(evidence.Policy{Terms: terms, Chip: b.Certificate.Chip, Data: b.ReportData()})); {
	case s.Logged != nil && s.Logged[seat] != b.Certificate.Chip:
		return devices, ErrUnlogged
	case err != nil || s.Collateral == nil:
		return devices, err
	}
	if err := s.Collateral.CheckChip(root.Vendors(), report, s.Now); err != nil || b.Quote.GPUs == (attest.GPUDigest{}) {
		return devices, err
	}
	gpus, err := s.Collateral.CheckGPUs(root.Vendors(), b.Quote.GPUs, s.Now)
	for _, d := range gpus {
		devices = append(devices, d.String())
	}
	return devices, err
}

// gather joins the seats that fail in the same words, and finds those that share a device.
func gather(results []result) (problems []Problem) {
	byText, holders := map[string]Problem{}, map[string][]attest.Seat{}
	add := func(err error, seats ...attest.Seat) {
		byText[err.Error()] = Problem{byText[err.Error()].Seats.With(manifest.NewRoster(seats...)), err}
	}
	for _, r := range results {
		if r.err != nil {
			add(r.err, r.seat)
		}
		for _, device := range r.devices {
			if holders[device] = append(holders[device], r.seat); len(holders[device]) > 1 {
				add(fmt.Errorf("%w: %s", ErrShared, device), holders[device]...)
			}
		}
	}
	for _, text := range slices.Sorted(maps.Keys(byText)) {
		problems = append(problems, byText[text])
	}
	return problems
}
