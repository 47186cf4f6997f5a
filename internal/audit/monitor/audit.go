package monitor

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/manifest/trials"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/launch"
)

const (
	// maxEvents bounds the alerts that are kept, and the notices.
	maxEvents = 200
	// maxAcceptedKeys is a previous and a next one.
	maxAcceptedKeys = 2
	// firstRunLookback covers the last day of a log whose keys rotate daily.
	firstRunLookback = 48 * time.Hour
)

// An audit reads the log's entries in order and judges each. It does no I/O.
// Its exported fields are the monitor's stored state.
type audit struct {
	// Next is the index of the first entry not yet read.
	Next uint64 `json:"next"`
	// Manifest is the last one read, and Successors the trust roots that followed
	// the configured one.
	Manifest   []byte   `json:"manifest"`
	Successors [][]byte `json:"successors,omitempty"`
	// Proposed holds, by index, the trust roots logged since that manifest.
	Proposed map[uint64][]byte `json:"proposed,omitempty"`
	Releases []*Release        `json:"releases"`
	Events   []Finding         `json:"events"`
	Fleet    fleet             `json:"fleet"`
	// Pools holds by name what Fleet does for the first pool.
	Pools map[string]*fleet `json:"pools,omitempty"`
	// Serial is the highest of any approval that the app team signed.
	Serial uint32 `json:"serial,omitempty"`
	// Chips has the first that was logged for each seat.
	Chips map[attest.Seat]evidence.Chip `json:"chips,omitempty"`
	// ChipRoots are those of the enrolments that follow the last manifest.
	ChipRoots []tlog.Hash `json:"chip_roots,omitempty"`
	// Cosigned is the witnesses' time for the last checkpoint that was read to its
	// end. Every entry from Next on was logged later.
	Cosigned time.Time `json:"cosigned,omitzero"`

	root *trustroot.Root
	last *manifest.Manifest
	// trials are those that the app team has signed for the newest manifest.
	trials trials.List
	// now is the witnesses' time for the checkpoint being read.
	now time.Time
	// emit is told of each event.
	emit func(Finding)
}

// A Release is a measurement that the log has named.
type Release struct {
	Measurement attest.Measurement `json:"measurement"`
	// Entry is the first that named it.
	Entry    uint64 `json:"entry"`
	Binary   string `json:"binary,omitempty"`
	Commit   string `json:"commit,omitempty"`
	Config   string `json:"config,omitempty"`
	Approver string `json:"approver,omitempty"`
	// Problem says why the release does not count as approved.
	Problem string `json:"problem,omitempty"`
	// Dropped is set once a manifest has revoked it, whatever later ones say.
	Dropped bool `json:"dropped,omitempty"`
	// DroppedAt bounds when. It is zero if an earlier release of the monitor read that manifest.
	DroppedAt Span `json:"dropped_at,omitzero"`
	// Serving is set while seats are live or draining on it. Began bounds the first time that it was so, and Ended the last end of that.
	Serving bool `json:"serving,omitempty"`
	Began   Span `json:"began,omitzero"`
	Ended   Span `json:"ended,omitzero"`
	// ServedFrom and ServedUntil are when the monitor saw those two.
	ServedFrom  time.Time `json:"served_from,omitzero"`
	ServedUntil time.Time `json:"served_until,omitzero"`
}

// resume restores what is derived from the stored fields.
func (a *audit) resume(shipped *trustroot.Root) (err error) {
	a.root, a.last = shipped, new(manifest.Manifest)
	if a.Manifest != nil {
		if a.last, err = manifest.Parse(a.Manifest); err != nil {
			return err
		}
	}
	// The config may have been updated past some of them.
	newer := int(a.last.RootVersion()) - int(shipped.Version)
	for _, entry := range a.Successors[len(a.Successors)-min(max(newer, 0), len(a.Successors)):] {
		if a.root, err = logentry.FollowRoot(a.root, entry); err != nil {
			return err
		}
	}
	return nil
}

// earliest returns a time before which the entry being read cannot have been logged.
func (a *audit) earliest() time.Time {
	t := slices.MaxFunc([]time.Time{a.Cosigned, a.last.Gateway.NotBefore, a.last.Token.NotBefore}, time.Time.Compare)
	if t.After(a.now) {
		return a.now
	}
	return t
}

// logged bounds the time of the entry being read.
func (a *audit) logged() Span { return Span{a.earliest(), a.now} }

// seen returns the time to put on what the entry being read shows.
func (a *audit) seen() time.Time {
	if a.Cosigned.IsZero() {
		return a.earliest()
	}
	return a.now
}

func (a *audit) report(alert bool, kind Kind, format string, args ...any) {
	f := Finding{Alert: alert, Kind: kind, Text: fmt.Sprintf(format, args...), Time: a.seen(), Logged: a.logged(), Entry: a.Next}
	a.emit(f)
	// Alerts and notices are bounded apart, so that notices cannot flush out an alert.
	same := func(e Finding) bool { return e.Alert == alert }
	a.Events = append(a.Events, f)
	if len(a.Events) > maxEvents && count(a.Events, same) > maxEvents {
		oldest := slices.IndexFunc(a.Events, same)
		a.Events = slices.Delete(a.Events, oldest, oldest+1)
	}
}

func count[T any](items []T, is func(T) bool) (n int) {
	for _, item := range items {
		if is(item) {
			n++
		}
	}
	return n
}

// read judges entry number Next.
func (a *audit) read(entry []byte) {
	switch e, err := logentry.Parse(entry); e := e.(type) {
	case *logentry.Release:
		a.readRelease(e)
	case *logentry.Enrolment:
		a.readEnrolment(e)
	case *manifest.Successor:
		if a.Proposed == nil {
			a.Proposed = map[uint64][]byte{}
		}
		a.Proposed[a.Next] = bytes.Clone(entry)
	case *manifest.Manifest:
		a.checkRoots(e)
		a.checkReleases(e)
		a.checkApproval(e)
		a.checkTrials(e)
		a.checkApproved(e)
		a.checkKeys(e)
		a.checkLedger(e)
		a.checkSeats(e)
		a.checkChipRoots(e)
		a.last, a.Manifest = e, entry
	default:
		a.report(true, KindBadEntry, "an entry cannot be read: %v", err)
	}
	a.Next++
}

// finish records that every entry under the checkpoint has been read.
func (a *audit) finish() {
	if a.Cosigned.IsZero() {
		// On the first run, only the keys' dates say when an entry was logged. Whatever
		// may be recent counts as new.
		since := a.earliest()
		for i, e := range a.Events {
			if e.Alert && (!e.Time.Before(since) || a.now.Sub(e.Time) < firstRunLookback) {
				a.Events[i].Time = a.now
			}
		}
		for _, own := range a.eachPool(a.last, Span{a.now, a.now}) {
			own.Fleet.redate(own.last, since, a.now)
		}
	}
	a.Cosigned = a.now
}

func (a *audit) release(m attest.Measurement) *Release {
	for _, r := range slices.Backward(a.Releases) {
		if r.Measurement == m {
			return r
		}
	}
	return nil
}

func (a *audit) readRelease(e *logentry.Release) {
	r := &Release{Measurement: e.Measurement(), Entry: a.Next, Binary: hex.EncodeToString(e.Binary[:]), Commit: e.Commit, Config: string(e.Config), Approver: e.Approver.String()}
	switch err := e.Verify(a.root.Fleet, a.root.Approvers); {
	case err == nil:
		a.report(false, KindRelease, "new release %s, from commit %.12q", short(r.Measurement), e.Commit)
	case a.last.RootVersion() < a.root.Version:
		a.report(false, KindRelease, "release %s was logged under a trust root older than this monitor's, so its approval is unchecked", short(r.Measurement))
	default:
		r.Problem = "no approver signed it"
		a.report(true, KindUnapproved, "%v", err)
	}
	if fault := launch.ProductionFault(e.Config); fault != nil && !a.root.Development() {
		r.Problem = "its model server is not a safe one"
		a.report(true, KindUnapproved, "release %s: %v", short(r.Measurement), fault)
	}
	if old := a.release(r.Measurement); old == nil {
		a.Releases = append(a.Releases, r)
	} else if old.Problem != "" {
		r.Entry, r.Dropped, r.DroppedAt, r.Serving = old.Entry, old.Dropped, old.DroppedAt, old.Serving
		r.Began, r.Ended, r.ServedFrom, r.ServedUntil = old.Began, old.Ended, old.ServedFrom, old.ServedUntil
		*old = *r
	}
}

func short(m attest.Measurement) string { return m.String()[:12] }

func (a *audit) checkReleases(m *manifest.Manifest) {
	for _, listed := range m.Releases {
		switch r := a.release(listed); {
		case slices.Contains(a.last.Releases, listed):
		case r != nil && r.Dropped:
			a.report(true, KindOldRelease, "release %s is listed again, though it was revoked", short(listed))
		case r == nil:
			a.Releases = append(a.Releases, &Release{Measurement: listed, Entry: a.Next, Problem: "it has no release entry"})
			a.report(true, KindUnapproved, "a manifest lists %s, which has no release entry", listed)
		}
	}
	for _, was := range a.last.Releases {
		if !slices.Contains(m.Releases, was) {
			r := a.release(was)
			r.Dropped, r.DroppedAt = true, a.logged()
			a.report(false, KindRelease, "release %s was revoked", short(was))
		}
	}
}

func (a *audit) checkRoots(m *manifest.Manifest) {
	if len(m.Roots) < len(a.last.Roots) || !slices.Equal(m.Roots[:len(a.last.Roots)], a.last.Roots) {
		a.report(true, KindTrustRoot, "a manifest rewrites the list of trust roots")
	}
	for i, index := range m.Roots {
		entry, version := a.Proposed[index], uint32(i)+2
		delete(a.Proposed, index)
		if i < len(a.last.Roots) || version <= a.root.Version {
			continue
		}
		next, err := logentry.FollowRoot(a.root, entry)
		if err != nil {
			a.report(true, KindTrustRoot, "trust root %d is invalid: %v", version, err)
			continue
		}
		a.report(false, KindTrustRoot, "trust root %d is in force; it changes %s", version, drafting.Changes(a.root, next))
		a.root, a.Successors = next, append(a.Successors, entry)
	}
	if len(a.Proposed) > 0 {
		a.report(true, KindTrustRoot, "a trust root was logged that the next manifest does not name")
		a.Proposed = nil
	}
}

func (a *audit) checkKeys(m *manifest.Manifest) {
	gateway := func(k manifest.GatewayKey) manifest.TokenKey {
		return manifest.TokenKey{Epoch: k.Epoch, Key: k.Config, NotBefore: k.NotBefore, KeepUntil: k.KeepUntil}
	}
	a.checkKey("gateway", gateway(a.last.Gateway), gateway(m.Gateway))
	a.checkKey("token", a.last.PromisedToken(), m.PromisedToken())
	if m.StandIn && (m.Token.Epoch != a.last.Token.Epoch || !bytes.Equal(m.Token.Key, a.last.Token.Key)) {
		a.report(true, KindStandIn, "the token key of epoch %d stands in for that of epoch %d until %s. That answers a fault of the ledger, and uses up phones' reserves",
			m.Token.Epoch, m.PromisedToken().Epoch, m.PromisedToken().KeepUntil.UTC().Format(time.RFC3339))
	}
	a.checkComingKeys(m)
	accepted := func(m *manifest.Manifest) int { return max(len(m.GatewayAccepted), len(m.TokenAccepted)) }
	if n := accepted(m); n > maxAcceptedKeys && n > accepted(a.last) {
		a.report(true, KindKey, "%d earlier or later keys are accepted at once, which splits devices into small groups", n)
	}
}

// checkComingKeys reports a token key that is not the one named for its epoch. Some phones would hold tokens under each.
func (a *audit) checkComingKeys(m *manifest.Manifest) {
	named := append(m.KeyPlan().Coming, manifest.ComingKey{Epoch: m.Token.Epoch, Tag: manifest.TagOf(m.Token.Key)})
	for _, old := range a.last.KeyPlan().Coming {
		if slices.ContainsFunc(named, func(k manifest.ComingKey) bool { return k.Epoch == old.Epoch && k.Tag != old.Tag }) {
			a.report(true, KindKey, "the token key of epoch %d changed after it was named", old.Epoch)
		}
	}
}

func (a *audit) checkKey(name string, old, key manifest.TokenKey) {
	same := old.Epoch == key.Epoch && bytes.Equal(old.Key, key.Key)
	if same && old.NotBefore.Equal(key.NotBefore) && old.KeepUntil.Equal(key.KeepUntil) {
		return
	}
	// The manifest's own dates can lie, so they are held against the witnesses' too.
	early := max(old.KeepUntil.Sub(key.NotBefore), old.KeepUntil.Sub(a.now))
	switch life := key.KeepUntil.Sub(key.NotBefore); {
	case life < a.root.KeyLifetime() && a.last.RootVersion() >= a.root.Version:
		a.report(true, KindKey, "the %s key of epoch %d is promised for only %s", name, key.Epoch, life)
	case len(old.Key) == 0: // the first key
	case same && old.NotBefore.Equal(key.NotBefore) && key.KeepUntil.After(old.KeepUntil): // a longer promise
	case key.Epoch <= old.Epoch:
		a.report(true, KindKey, "the %s key of epoch %d was replaced by one of epoch %d", name, old.Epoch, key.Epoch)
	case early > view.ClockSlack:
		a.report(true, KindKey, "the %s key of epoch %d was replaced %s before it was promised to be", name, old.Epoch, early.Round(time.Second))
	case a.Cosigned.Sub(key.NotBefore) > view.ClockSlack:
		a.report(true, KindKey, "the %s key of epoch %d is dated before it can have been logged", name, key.Epoch)
	default:
		a.report(false, KindKey, "the %s key rotated to epoch %d", name, key.Epoch)
	}
}

// checkLives reports a life that could vote in an epoch whose spends it lacks.
func (a *audit) checkLives(m *manifest.Manifest) {
	record, err := lives.Read(m)
	if err != nil {
		a.report(true, KindBadEntry, "%v", err)
	}
	for _, life := range record.Lives {
		old := lives.Of(a.last, life.Shard)
		forgot := life.Number > old.Number && life.Origin == lives.Broken
		switch {
		case old.Origin == lives.Unborn || len(a.last.Ledger) == 0: // it has had no epoch
		case life.Number < old.Number || life.First < old.First || life.Last < old.Last || forgot && life.First <= old.Last:
			a.report(true, KindBadEntry, "life %d of ledger shard %d cannot follow life %d", life.Number, life.Shard, old.Number)
		case forgot:
			a.report(false, KindKey, "ledger shard %d lost its spends, and takes no tokens of epochs before %d", life.Shard, life.First)
		}
	}
}

func (a *audit) checkLedger(m *manifest.Manifest) {
	a.checkLives(m)
	before := homes.Epochs(a.last)
	for _, e := range homes.Epochs(m) {
		old, open := homes.Find(before, e.Kind, e.Number)
		switch {
		case open && !e.Continues(old):
			a.report(true, KindBadEntry, "the shard map of %s epoch %d changed", e.Kind, e.Number)
		case !open && slices.ContainsFunc(a.last.Ledger, func(o manifest.LedgerEpoch) bool { return o.Kind == e.Kind }) &&
			!slices.ContainsFunc(a.last.Ledger, func(o manifest.LedgerEpoch) bool { return o.Kind == e.Kind && o.Number < e.Number }):
			a.report(true, KindBadEntry, "%s epoch %d was closed and is listed again", e.Kind, e.Number)
		}
	}
}
