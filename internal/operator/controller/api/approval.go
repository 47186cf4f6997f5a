package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/signers"
	"larchmere.example/blindlot/internal/verify/manifest/trials"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/problem"
)

// An ApprovalOrder puts a signed approval in force.
type ApprovalOrder struct {
	Approval *manifest.Approval `json:"approval"`
	Trials   trials.Signed      `json:"trials,omitzero"`
	Guard
}

// ApprovalState is the approval in force, and what it takes to sign the next.
type ApprovalState struct {
	// InForce is nil before the first approval.
	InForce       *manifest.Approval    `json:"in_force"`
	Trials        trials.List           `json:"trials,omitempty"`
	RootKeys      []manifest.OfflineKey `json:"root_keys"`
	RootThreshold int                   `json:"root_threshold"`
	// KeepsTrials is false from a leader of release 3c689641, which would log an approval without its trials.
	KeepsTrials bool `json:"keeps_trials,omitempty"`
	// Now is the controller's time.
	Now time.Time `json:"now"`
}

// Approval returns the approval in force.
func (c *Client) Approval(ctx context.Context) (ApprovalState, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*orderPatience)
	defer cancel()
	return call[ApprovalState](ctx, c, "approval", struct{}{}, readPatience)
}

// Approve logs an approval. The controller refuses one that enlarges the roster,
// with problem.Conflict, until enough of its seats are well.
func (c *Client) Approve(ctx context.Context, order ApprovalOrder) (Effect, error) {
	if len(order.Trials.List) > 0 {
		if state, err := c.Approval(ctx); err != nil {
			return Effect{}, err
		} else if !state.KeepsTrials {
			return Effect{}, errLeaderDropsTrials
		}
	}
	return call[Effect](ctx, c, "approve", order, orderPatience)
}

var errLeaderDropsTrials = errors.New("the log's leader runs an earlier release, which would drop this approval's trials. " +
	"Nothing has changed: upgrade every replica of the log, then publish the same file again")

// The rest of this file is for a development fleet, whose folder also holds the
// app team's offline keys. There the operator's orders sign the approval that
// they need. Anywhere else they leave it to the app team.

// An Amendment changes the pools of the next approval, given the fleet's status.
type Amendment func(next *pool.Table, status Status) error

// Apply makes the change in a draft, for Amend.
func (change Amendment) Apply(next *manifest.Approval, status Status) error {
	table, err := pool.TableOf(next)
	if err == nil {
		err = change(&table, status)
	}
	if before, _ := pool.TableOf(next); err != nil || reflect.DeepEqual(table, before) {
		return err
	}
	return drafting.FillPools(table, next)
}

// inPool amends the pool that PoolFor chooses, and gives change that pool's status.
func inPool(name string, release attest.Measurement, change func(*pool.Pool, Status) error) Amendment {
	return func(next *pool.Table, status Status) error {
		name, err := PoolFor(name, release, next.Pools)
		if err != nil {
			return err
		}
		return change(&next.Pools[next.Pools.Index(name)], status.In(name))
	}
}

// ErrNoOfflineKeys says that the operator's folder cannot sign approvals, as it should be in production.
var ErrNoOfflineKeys = errors.New("only the app team can sign the approval")

// Amend signs and logs the approval that change makes of the one in force, if
// they differ or a renewal is due. change may be nil.
func (o *Operator) Amend(ctx context.Context, change func(*manifest.Approval, Status) error) error {
	return o.amend(ctx, redraft{change: change})
}

// AmendForRoot has the approval signed by the keys that a proposed trust root needs, too.
func (o *Operator) AmendForRoot(ctx context.Context, next *trustroot.Root) error {
	return o.amend(ctx, redraft{nextRoot: next})
}

// A redraft says how the next approval differs from the one in force. Any field may be zero.
type redraft struct {
	change   func(*manifest.Approval, Status) error
	nextRoot *trustroot.Root
	// rollout is about to be ordered, and may be a trial.
	rollout Rollout
}

// trialsFor returns the trials of a drafted approval: those in force that still apply, and r if it leaves at least half of its pool as it is.
func trialsFor(next *manifest.Approval, state ApprovalState, r Rollout) trials.List {
	table, _ := pool.TableOf(next) // The controller refuses an approval whose pools cannot be read.
	list := state.Trials.Under(table.Pools, state.Now)
	name, err := PoolFor(r.Pool, r.Release, table.Pools)
	if len(r.Except) == 0 || r.Back || err != nil || !state.KeepsTrials {
		return list
	}
	roster, signed := table.Pools[table.Pools.Index(name)].Roster, list.Find(r.Release, state.Now).Seats
	seats := roster.Without(manifest.NewRoster(r.Except...))
	if 2*seats.Len() > roster.Len() || seats.Without(signed).Len() == 0 {
		return list
	}
	trial := trials.Trial{Release: r.Release, Seats: signed.With(seats), End: state.Now.Add(trials.Life).UTC().Truncate(time.Second)}
	return append(list.Without(r.Release), trial).Under(table.Pools, state.Now)
}

func (o *Operator) amend(ctx context.Context, r redraft) error {
	held, err := o.offlineKeys()
	if err != nil {
		return err
	}
	state, err := o.Approval(ctx)
	for err == nil {
		refusal := o.amendOnce(ctx, state, held, r)
		if !errors.Is(refusal, problem.Conflict) {
			return refusal
		}
		// Another command may have taken the serial.
		before := state.InForce
		state, err = o.Approval(ctx)
		if err == nil && amend.SameApproval(state.InForce, before) {
			return refusal
		}
	}
	return err
}

func (o *Operator) amendOnce(ctx context.Context, state ApprovalState, held offlineKeys, r redraft) error {
	signers := held.among(state.RootKeys, state.RootThreshold)
	if signers == nil {
		return ErrNoOfflineKeys
	}
	status, err := o.Status(ctx)
	if err != nil {
		return err
	}
	next, err := draftFrom(state.InForce, status)
	if terms := o.Config.FirstTerms; err == nil && terms != nil && !next.Has(manifest.AnnexHardware) {
		err = amend.SetHardware(next, *terms)
	}
	if err == nil && r.change != nil {
		err = r.change(next, status)
	}
	if err != nil {
		return err
	}
	signAgain := r.nextRoot != nil && r.nextRoot.CheckApproval(state.InForce) != nil
	if signAgain {
		signers = append(signers, held.among(r.nextRoot.RootKeys, r.nextRoot.RootThreshold)...)
	}
	tried := trials.Signed{List: trialsFor(next, state, r.rollout)}
	if amend.SameApproval(next, state.InForce) && tried.List.Equal(trialsFor(next, state, Rollout{})) && !signAgain && next.Expiry.Sub(state.Now) > renewLocallyBefore {
		return nil
	}
	next = drafting.NextApproval(next, state.Now.Add(drafting.ApprovalLife))
	for _, signer := range signers {
		drafting.SignApproval(next, o.Config.Fleet, signer)
		drafting.SignTrials(&tried, next, o.Config.Fleet, signer)
	}
	_, err = o.Approve(ctx, ApprovalOrder{Approval: next, Trials: tried})
	return err
}

// renewLocallyBefore is early enough that no alert ever fires.
const renewLocallyBefore = 2 * drafting.RenewApprovalBefore

// draftFrom returns a copy of the approval in force, or without one an approval of the fleet as it is.
func draftFrom(inForce *manifest.Approval, status Status) (*manifest.Approval, error) {
	if inForce != nil {
		next := *inForce
		next.Releases = slices.Clone(next.Releases)
		return &next, nil
	}
	first := &pool.Pool{Roster: manifest.FirstSeats(status.Seats).Without(retiredSeats(status))}
	for _, r := range status.Releases {
		if r.Revoked {
			continue
		}
		// A release that no seat runs is left out if there is no room for it.
		if err := addRelease(first, r.Measurement, status); err != nil && r.Seats > 0 {
			return nil, err
		}
	}
	return &manifest.Approval{Roster: first.Roster, Releases: first.Releases}, nil
}

func retiredSeats(status Status) manifest.Roster {
	var seats []attest.Seat
	for seat, why := range status.NotLive {
		if why == Retired {
			seats = append(seats, seat)
		}
	}
	return manifest.NewRoster(seats...)
}

func (s Status) runs(m attest.Measurement) bool {
	return slices.ContainsFunc(s.Releases, func(r Release) bool { return r.Measurement == m && r.Seats > 0 && !r.Revoked })
}

// addRelease lists a release last, unless it is listed. It makes room by dropping
// the oldest release that no seat runs, but neither end of the latest rollout.
func addRelease(next *pool.Pool, m attest.Measurement, status Status) error {
	if next.Lists(m) {
		return nil
	}
	if len(next.Releases) >= manifest.MaxApproved {
		oldest := slices.IndexFunc(next.Releases, func(old attest.Measurement) bool {
			rolled := status.Rollout != nil && (old == status.Rollout.From || old == status.Rollout.Release)
			return !status.runs(old) && !rolled
		})
		if oldest < 0 {
			return fmt.Errorf("the approval has no room for release %s, since all of its %d are in use: revoke one first", m, manifest.MaxApproved)
		}
		next.Releases = slices.Delete(next.Releases, oldest, oldest+1)
	}
	next.Releases = append(next.Releases, m)
	return nil
}

// lastInLine lists a logged release after all that seats run, so that questions follow their seats to it.
func lastInLine(name string, m attest.Measurement) Amendment {
	return inPool(name, m, func(next *pool.Pool, status Status) error {
		if !slices.ContainsFunc(status.Releases, func(r Release) bool { return r.Measurement == m && !r.Revoked }) {
			return nil // the controller refuses the rollout, and says why
		}
		if slices.ContainsFunc(next.Releases, func(other attest.Measurement) bool { return status.runs(other) && !next.Follows(other, m) }) {
			drafting.DropRelease(next, m)
		}
		return addRelease(next, m, status)
	})
}

// inPlaceOf is lastInLine for the release that follows a revoked one, in each pool that lists that.
func inPlaceOf(r Revocation) Amendment {
	return func(next *pool.Table, status Status) (err error) {
		for _, p := range next.Pools {
			if len(next.Pools) == 1 || p.Lists(r.Release) {
				err = cmp.Or(err, lastInLine(p.Name, r.Then)(next, status))
			}
		}
		return err
	}
}

// AddSeats enlarges a pool's roster by those of the seats that are in none. The name may be empty if the fleet has one pool.
func AddSeats(name string, seats []attest.Seat) Amendment {
	return func(next *pool.Table, status Status) error {
		joining := manifest.NewRoster(seats...)
		for _, p := range next.Pools {
			joining = joining.Without(p.Roster)
		}
		if joining.Len() == 0 {
			return nil
		}
		return inPool(name, attest.Measurement{}, func(p *pool.Pool, _ Status) error {
			drafting.SetRoster(p, p.Roster.With(joining))
			return nil
		})(next, status)
	}
}

// dropWithdrawn takes out the revoked releases and the retired seats. A roster never falls under its least size.
func dropWithdrawn(next *pool.Table, status Status) error {
	for i := range next.Pools {
		p := &next.Pools[i]
		for _, r := range status.Releases {
			if r.Revoked {
				drafting.DropRelease(p, r.Measurement)
			}
		}
		if left := p.Roster.Without(retiredSeats(status)); left.Len() >= p.LeastLive {
			p.Roster = left
		}
	}
	return nil
}

// amendIfAble is Amend, except that it does nothing without the offline keys.
func (o *Operator) amendIfAble(ctx context.Context, change Amendment) error {
	return ifAble(o.Amend(ctx, change.Apply))
}

func ifAble(err error) error {
	if err == nil || errors.Is(err, ErrNoOfflineKeys) {
		return nil
	}
	return fmt.Errorf("signing the approval: %w", err)
}

// Rollout is Client.Rollout, after any approval or trial that it needs.
func (o *Operator) Rollout(ctx context.Context, r Rollout) error {
	change := func(next *pool.Table, status Status) error {
		return cmp.Or(checkOwnModel(next.Pools, r), lastInLine(r.Pool, r.Release)(next, status))
	}
	if err := ifAble(o.amend(ctx, redraft{change: Amendment(change).Apply, rollout: r})); err != nil {
		return err
	}
	return o.Client.Rollout(ctx, r)
}

// Revoke is Client.Revoke, after any approval that its rollout needs, and followed by one without the release.
func (o *Operator) Revoke(ctx context.Context, r Revocation) (Effect, error) {
	if r.Then != (attest.Measurement{}) && !r.Preview {
		if err := o.amendIfAble(ctx, inPlaceOf(r)); err != nil {
			return Effect{}, err
		}
	}
	effect, err := o.Client.Revoke(ctx, r)
	if err != nil || r.Preview {
		return effect, err
	}
	return effect, o.amendIfAble(ctx, dropWithdrawn)
}

// SetSeats is Client.SetSeats, after the chips of new seats have been logged, and followed by an approval without any seats that it retired.
func (o *Operator) SetSeats(ctx context.Context, order SeatOrder) (Effect, error) {
	if order.Action == Add && !order.Preview {
		if err := o.enrolAll(ctx); err != nil {
			return Effect{}, err
		}
	}
	effect, err := o.Client.SetSeats(ctx, order)
	if err != nil || order.Preview || order.Action != Retire {
		return effect, err
	}
	return effect, o.amendIfAble(ctx, dropWithdrawn)
}

type offlineKeys []signers.OfflineSigner

// offlineKeys reads those that lie beside the approver's key.
func (o *Operator) offlineKeys() (offlineKeys, error) {
	if o.Config.ApproverKey == "" {
		return nil, ErrNoOfflineKeys
	}
	dir := filepath.Dir(string(o.Config.ApproverKey))
	names, _ := fs.Glob(os.DirFS(dir), "root-*.key") // It fails only for a bad pattern.
	if len(names) == 0 {
		return nil, ErrNoOfflineKeys
	}
	var held offlineKeys
	for _, name := range names {
		seed, err := config.Secret(config.Path(filepath.Join(dir, name)))
		if err != nil {
			return nil, err
		}
		held = append(held, signers.NewOfflineSigner(seed))
	}
	return held, nil
}

// among returns threshold of the keys that are trusted, or nil if there are too few.
func (k offlineKeys) among(trusted []manifest.OfflineKey, threshold int) offlineKeys {
	usable := slices.DeleteFunc(slices.Clone(k), func(s signers.OfflineSigner) bool { return !slices.Contains(trusted, s.Key()) })
	if len(usable) < threshold {
		return nil
	}
	return usable[:threshold]
}
