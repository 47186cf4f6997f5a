package monitor

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/memo"
	"larchmere.example/blindlot/internal/verify/manifest/seatcount"
	"larchmere.example/blindlot/internal/verify/manifest/trials"
	"larchmere.example/blindlot/internal/verify/view"
)

const (
	// alertLife is how long a past event counts as an alert.
	alertLife = time.Hour
	// unconfirmedAfter is how old the newest cosignatures may be before the monitor stops vouching for the present.
	unconfirmedAfter = 45 * time.Second
)

// A Report is the monitor's picture of the log. It never changes.
type Report struct {
	Summary     Summary         `json:"summary"`
	Time        time.Time       `json:"time"`
	Fleet       string          `json:"fleet"`
	Origin      string          `json:"origin"`
	RootVersion uint32          `json:"root_version"`
	Checkpoint  checkpoint.Tree `json:"checkpoint"`
	Cosigned    time.Time       `json:"cosigned,omitzero"`
	// LogHeard says that a relay has just vouched that the log runs. Deputies keep it cosigned even if it does not.
	LogHeard bool `json:"log_heard"`
	// Development says that one party holds every key of the trust root, the witnesses' among them.
	Development bool `json:"development,omitempty"`

	// Alerts are those in force, and History the latest other findings, newest first.
	Alerts  []Finding `json:"alerts"`
	History []Finding `json:"history"`

	Seats    int                `json:"seats"`
	Live     int                `json:"live"`
	Draining int                `json:"draining"`
	Floor    int                `json:"floor"`
	Approval *manifest.Approval `json:"approval,omitempty"`
	// Pools is nil unless the approval names any.
	Pools []PoolReport `json:"pools,omitempty"`
	// Releases are newest first.
	Releases  []ReleaseReport `json:"releases"`
	Rollout   *Rollout        `json:"rollout,omitempty"`
	Witnesses []Witness       `json:"witnesses"`
	Quorum    int             `json:"quorum"`

	manifest     *manifest.Manifest
	live, floors []int
	// conditions are the findings that describe the present, not an entry.
	conditions []Finding
}

// A ReleaseReport is a release and its place in the fleet.
type ReleaseReport struct {
	Release
	// Number counts releases in the log's order, from 1.
	Number  int  `json:"number"`
	Revoked bool `json:"revoked,omitempty"`
	// Approved says that the approval in force lists it.
	Approved bool `json:"approved,omitempty"`
	// Seats counts those that are live or draining on it, and Draining the latter.
	Seats    int `json:"seats"`
	Draining int `json:"draining,omitempty"`
	// Roster has their numbers.
	Roster manifest.Roster `json:"roster,omitzero"`
	// Trial is set while the release runs under one that the app team has signed.
	Trial trials.Trial `json:"trial,omitzero"`
}

// A Rollout is inferred from seats that come back on another release.
type Rollout struct {
	To attest.Measurement `json:"to"`
	// Moved seats last ran To, out of the Total that have ever been live and may be again.
	Moved int `json:"moved"`
	Total int `json:"total"`
	// Back says that seats are returning from a later release. Most of Moved may then never have left.
	Back bool `json:"back,omitempty"`
}

// Left counts the seats that have yet to move.
func (r Rollout) Left() int { return r.Total - r.Moved }

// A Witness is one of the trust root's, with the time of its last cosignature.
type Witness struct {
	Name     string    `json:"name"`
	Cosigned time.Time `json:"cosigned,omitzero"`
}

// Report returns the outcome of the last Sync or Submit. Its summary ages even while a Sync hangs.
func (m *Monitor) Report() *Report {
	r, now := m.report.Load(), m.opts.Now()
	if !fresh(r.Cosigned, r.Time) || fresh(r.Cosigned, now) {
		return r
	}
	aged := *r
	aged.Time = now
	aged.Summary = aged.summarize()
	m.report.CompareAndSwap(r, &aged)
	return &aged
}

// fresh reports whether a cosignature speaks of the present. One from far ahead shows only that some clock is wrong.
func fresh(cosigned, now time.Time) bool {
	return now.Sub(cosigned) <= unconfirmedAfter && cosigned.Sub(now) <= view.ClockSlack
}

// publish needs mu.
func (m *Monitor) publish() *Report {
	a, now := &m.state.Audit, m.opts.Now()
	r := &Report{
		Time: now, Fleet: a.root.Fleet, Origin: a.root.Log.Origin, RootVersion: a.root.Version,
		Checkpoint: m.head.Tree, Cosigned: a.Cosigned, Quorum: a.root.WitnessQuorum, LogHeard: m.logHeard, Development: a.root.Development(),
		Draining: seatcount.In(a.last, manifest.Draining), Approval: a.last.Approval,
		Releases: a.releaseReports(now), manifest: a.last,
		Alerts: append([]Finding{}, m.state.Forks...), History: []Finding{},
	}
	r.addPools(a)
	for _, w := range a.root.Witnesses {
		r.Witnesses = append(r.Witnesses, Witness{w.Name(), m.lastCosigned(w)})
	}
	r.conditions = m.conditions(now)
	findings := slices.Concat(a.Events, r.conditions)
	for _, f := range slices.Backward(findings) {
		if f.Alert && now.Sub(f.Time) < alertLife {
			r.Alerts = append(r.Alerts, f)
		} else {
			r.History = append(r.History, f)
		}
	}
	r.Summary = r.summarize()
	m.report.Store(r)
	return r
}

// lastCosigned also counts earlier checkpoints, since the log publishes a new one as soon as a bare quorum has cosigned.
func (m *Monitor) lastCosigned(w checkpoint.WitnessKey) time.Time {
	if i := slices.IndexFunc(m.head.Cosignatures, func(c checkpoint.Cosignature) bool { return c.KeyID == w.KeyHash() }); i >= 0 {
		return time.Unix(m.head.Cosignatures[i].Time, 0)
	}
	for _, last := range cmp.Or(m.report.Load(), new(Report)).Witnesses {
		if last.Name == w.Name() {
			return last.Cosigned
		}
	}
	return time.Time{}
}

func (m *Monitor) conditions(now time.Time) []Finding {
	a, found := &m.state.Audit, slices.Concat(m.outageAlerts(), m.trouble, m.surveyed)
	if !a.Cosigned.IsZero() {
		found = slices.Concat(found, a.conditions(now), a.chipConditions())
		// It is an alert at half the greatest age, so that there is time to act before phones refuse.
		age := now.Sub(a.Cosigned)
		if alert := age > a.root.ManifestAge()/2; alert || age > unconfirmedAfter {
			found = append(found, Finding{Alert: alert, Kind: KindStale, Text: fmt.Sprintf(
				"nothing has been confirmed since %s; phones refuse after %s", stamp(a.Cosigned), a.root.ManifestAge())})
		}
	}
	for _, h := range m.state.Ahead {
		if now.Sub(h.Time) >= m.opts.Patience {
			found = append(found, Finding{Alert: true, Kind: KindWithheld, Text: fmt.Sprintf(
				"the log signed a checkpoint of %d entries, and no relay shows more than %d", h.checkpoint().Size, m.hashes.Size())})
		}
	}
	for i := range found {
		found[i].Time, found[i].Entry = now, max(m.head.Size, 1)-1
	}
	return found
}

type condition struct {
	kind          Kind
	pool, subject string
}

// announce passes on the conditions that have begun, or become alerts.
func (m *Monitor) announce(r *Report) {
	alerts := map[condition]bool{}
	for _, f := range r.conditions {
		c := condition{f.Kind, f.pool, f.subject}
		if wasAlert, known := m.announced[c]; !known || f.Alert && !wasAlert {
			m.opts.Found(f)
		}
		alerts[c] = alerts[c] || f.Alert
	}
	m.announced = alerts
}

func (a *audit) releaseReports(now time.Time) []ReleaseReport {
	seats, draining, running := seatsOfReleases(a.last), make([]int, len(a.last.Releases)), a.runningTrials(now)
	for _, e := range a.last.Seats {
		if e.State == manifest.Draining {
			draining[e.Release]++
		}
	}
	reports, pools := []ReleaseReport{}, a.pools(a.last)
	for n, r := range slices.Backward(a.Releases) {
		report := ReleaseReport{Release: *r, Number: n + 1, Revoked: true, Approved: a.last.Approval != nil && drafting.AnyPoolLists(pools, r.Measurement)}
		if i := slices.Index(a.last.Releases, r.Measurement); i >= 0 {
			report.Revoked, report.Seats, report.Draining = false, seats[i].Len(), draining[i]
			report.Roster, report.Trial = seats[i], running.Find(r.Measurement, now)
		}
		reports = append(reports, report)
	}
	return reports
}

// Live counts the seats that phones may draw on the release.
func (r ReleaseReport) Live() int { return r.Seats - r.Draining }

// rollout returns the latest rollout while it is unfinished or recent, unless its release is revoked, its seats are gone, or another seems to have begun.
func (a *poolAudit) rollout(now time.Time) *Rollout {
	target := a.release(a.Fleet.Target)
	if target == nil || target.Dropped {
		return nil
	}
	r, retired := &Rollout{To: target.Measurement, Back: a.Fleet.WentBack || a.Fleet.Trial.Entry > target.Entry}, memo.Retired(a.last)
	for i, ran := range a.Fleet.Ran {
		seat := attest.Seat(i)
		listed, _ := a.last.Seat(seat)
		// The operator's word that a seat is gone counts only while the seat is not listed.
		if ran == 0 || listed == manifest.Out && (retired.Has(seat) || !a.pool.Roster.Has(seat)) {
			continue
		}
		if r.Total++; ran == target.Entry+1 {
			r.Moved++
		}
	}
	if r.Moved == 0 || r.Back && r.Left() == 0 || !mixed(a.last, r.To) && (now.Sub(a.Fleet.Moved) >= rolloutQuiet || seatcount.In(a.last, manifest.Draining) > 0 || len(a.Fleet.restartingOnShift()) > 0 && r.Moved == r.Total) {
		return nil
	}
	return r
}
