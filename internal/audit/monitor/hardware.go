package monitor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/audit/collateral"
	"larchmere.example/blindlot/internal/audit/survey"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/enrolments"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/pool"
)

// surveyEvery is how often a monitor fetches every live seat's bundle, in a fleet that demands hardware.
const surveyEvery = 10 * time.Minute

// readEnrolment records which chips hold which seats.
func (a *audit) readEnrolment(e *logentry.Enrolment) {
	if a.Chips == nil {
		a.Chips = map[attest.Seat]evidence.Chip{}
	}
	a.ChipRoots = append(a.ChipRoots, enrolments.Root(e))
	var added, forged, changed []attest.Seat
	for _, c := range e.Certificates {
		signed := c.Fleet == a.root.Fleet && slices.ContainsFunc(a.root.HardwareAuthorities, c.IssuedBy)
		switch was, known := a.Chips[c.Seat]; {
		case c.Seat >= manifest.MaxSeats:
			a.report(true, KindBadEntry, "a chip was logged for seat %d, which no fleet has", c.Seat)
		case !signed && a.last.RootVersion() >= a.root.Version: // An older trust root may have had another authority.
			forged = append(forged, c.Seat)
		case !known:
			a.Chips[c.Seat], added = c.Chip, append(added, c.Seat)
		case was != c.Chip:
			changed = append(changed, c.Seat)
		}
	}
	say := func(alert bool, seats []attest.Seat, format string) {
		if seats != nil {
			a.report(alert, KindHardware, format, manifest.NewRoster(seats...))
		}
	}
	say(false, added, "chips were enrolled for seats %s")
	say(true, forged, "no hardware authority signed the chips that were logged for seats %s")
	say(true, changed, "a second chip was certified for seats %s")
}

// checkChipRoots checks that each root which a manifest adds is that of an enrolment just before it. Phones accept any chip under a listed root.
func (a *audit) checkChipRoots(m *manifest.Manifest) {
	known := a.ChipRoots
	var root tlog.Hash
	for roots := cryptobyte.String(a.last.Extension(manifest.ExtensionChips)); roots.CopyBytes(root[:]); {
		known = append(known, root)
	}
	for roots := cryptobyte.String(m.Extension(manifest.ExtensionChips)); roots.CopyBytes(root[:]); {
		if !slices.Contains(known, root) {
			a.report(true, KindHardware, "the manifest vouches for chips that no enrolment has logged, under the root %s", root)
		}
	}
	a.ChipRoots = nil
}

// chipConditions returns what is wrong with the chips of the approval's seats. A chip may take a new seat once its old one has left the approval.
func (a *audit) chipConditions() (found []Finding) {
	if !a.last.Approval.Has(manifest.AnnexHardware) {
		return nil
	}
	holder := map[evidence.Chip]attest.Seat{}
	var missing, shared []attest.Seat
	pools, _ := pool.All(a.last, 0) // approvalConditions reports pools that cannot be read.
	for _, p := range pools {
		for _, seat := range p.Roster.Seats() {
			chip, logged := a.Chips[seat]
			if other, taken := holder[chip]; !logged {
				missing = append(missing, seat)
			} else if taken {
				shared = append(shared, other, seat)
			}
			holder[chip] = seat
		}
	}
	if shared != nil {
		found = append(found, hardwareFinding(true, "one chip holds more than one of the seats %s", manifest.NewRoster(shared...)))
	}
	if missing != nil {
		found = append(found, hardwareFinding(true, "the log names no chip for seats %s", manifest.NewRoster(missing...)))
	}
	return found
}

func hardwareFinding(alert bool, format string, args ...any) Finding {
	text := fmt.Sprintf(format, args...)
	return Finding{Alert: alert, Kind: KindHardware, Text: text, subject: text}
}

// Survey checks the bundle of every live seat, if the trust root demands hardware, and updates the Report.
// It reports false if no Sync has yet read the log to its end.
func (m *Monitor) Survey(ctx context.Context) bool {
	m.mu.Lock()
	log, logged, doubted := m.read, map[attest.Seat]evidence.Chip{}, m.doubted
	maps.Copy(logged, m.state.Audit.Chips)
	m.mu.Unlock()
	if log == nil || !log.Root().Hardware {
		return log != nil
	}
	client := NewClient(log.Root())
	defer client.CloseIdleConnections()
	s := survey.Survey{Log: log, Fetch: survey.ThroughRelays(client, log), Approval: log.Manifest().Approval, Logged: logged, Now: m.opts.Now()}
	var found []Finding
	var err error
	if m.opts.Collateral == "" {
		found = append(found, hardwareFinding(!log.Root().Development(), "this monitor has no collateral, so it cannot tell whether a vendor has revoked a chip"))
	} else if s.Collateral, err = collateral.Load(m.opts.Collateral); err != nil {
		found = append(found, hardwareFinding(true, "the collateral cannot be read: %v", err))
	}
	problems := s.Run(ctx)
	if ctx.Err() != nil {
		return false
	}
	var doubtful manifest.Roster
	for _, p := range problems {
		// A seat may be restarting, and the evidence of its GPUs takes a while to be published. Those are alerts once they last.
		passing := errors.Is(p.Err, survey.ErrNoBundle) || errors.Is(p.Err, collateral.ErrNoGPUEvidence)
		if passing {
			doubtful = doubtful.With(p.Seats)
		}
		found = append(found, hardwareFinding(!passing || m.opts.Patience == 0 || p.Seats.Without(doubted) != p.Seats, "%s", p))
	}
	m.syncing.Lock()
	defer m.syncing.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.surveyed, m.doubted = found, doubtful
	m.announce(m.publish())
	return true
}

// keepSurveying surveys as soon as the log has been read, for which it looks at the given interval, and then every surveyEvery.
func (m *Monitor) keepSurveying(ctx context.Context, wait time.Duration) {
	for sleep.For(ctx, wait) == nil {
		if m.Survey(ctx) {
			wait = surveyEvery
		}
	}
}
