package health

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

const (
	// A gateway's report counts for reportLife. For gatewayMemory it is still expected to report.
	reportLife    = 3 * servertiming.GatewayReport
	gatewayMemory = 10 * time.Second
	// firstReport is how long a new leader waits before it takes it that no gateway reports.
	firstReport = 2 * time.Second
	// A zone is suspect while two of its listed seats were first missed within newsTime.
	newsTime = time.Second
	// Each seat that a zone or a machine has lost makes suspectsPerLoss of its others suspect.
	suspectsPerLoss = 16
	// mostLate bounds the seats that are suspect only because their platforms are late, as all are for a leader that is cut off.
	mostLate = 64
)

// A Reach says whether phones' questions get to a seat.
type Reach uint8

// A seat is Unknown while the gateways are divided, or too few of them report.
const (
	Unknown Reach = iota
	Reached
	Lost
)

// A Gateway is the sender of a report.
type Gateway struct {
	// Zone is the one that the controller's config gives it or, if that does not list it, the one that it gives itself, which may be empty.
	Name, Zone string
	// OnlyZone says that all gateways of its region stand in that zone.
	OnlyZone bool
}

type report struct {
	reached  manifest.Roster
	zone     string
	onlyZone bool
	at       time.Time
	spends   bool // its gateway reaches the ledger
	queued   bool // as in api.Report
}

// Report notes which seats a gateway reaches, and returns those that it should look at again.
// Gateways probe idle links seldom, so it is the first doubt about a seat that makes them all try.
func (t *Table) Report(now time.Time, from Gateway, r api.Report) api.Doubts {
	if last := t.gateways[from.Name]; last.reached != r.Reached || last.spends == r.NoLedger {
		t.stirred = now
		for _, seat := range last.reached.Without(r.Reached).Seats() {
			if int(seat) < len(t.seats) {
				t.seats[seat].droppedAt = now
			}
		}
		for _, seat := range r.Reached.Without(last.reached).Seats() {
			if int(seat) < len(t.seats) {
				t.seats[seat].noteRegained(now)
			}
		}
	}
	t.gateways[from.Name] = report{r.Reached, from.Zone, from.OnlyZone, now, !r.NoLedger, r.Queued}
	key := viewpoint{r.Reached, t.Atlas.Zones[from.Zone]}
	doubts, known := t.doubts[key]
	if !known {
		doubts = t.doubtsFrom(now, key)
		t.doubts[key] = doubts
	}
	return api.Doubts{Seats: doubts, Directory: t.directory.version}
}

// A viewpoint is all that a gateway's doubts depend on. Most gateways of a region share one.
type viewpoint struct {
	reached manifest.Roster
	region  string
}

func (t *Table) doubtsFrom(now time.Time, v viewpoint) manifest.Roster {
	var doubts []attest.Seat
	for _, seat := range t.suspects {
		if v.reached.Has(seat) {
			doubts = append(doubts, seat)
		}
	}
	for _, seat := range t.all.Without(v.reached).Seats() {
		if s := &t.seats[seat]; s.Ready && !t.overdue(now, s) && t.regionOf(seat) == v.region {
			doubts = append(doubts, seat)
		}
	}
	return manifest.NewRoster(doubts...)
}

// A jury is the reports of one region's gateways at one moment.
type jury struct {
	region string
	// othersReport says that another region has a gateway that reports and can spend tokens, and lost that this one has long had none.
	othersReport, lost bool
	// reporting holds every report that is recent, and counted those that reach half of the fleet.
	reporting, counted []report
	// ofReporting and ofCounted say how many of those reach each seat.
	ofReporting, ofCounted tally
	// sure holds the counted reports of gateways that have had no queue of their own.
	sure   []report
	ofSure tally
	// standing holds the zones in which most seats are reached. It is nil if all counted reports are sure.
	standing map[string]bool
	// quorate says that at least half of the gateways report.
	quorate bool
	// absent says that none has for a long time.
	absent bool
	// deaf says that the leader does not hear most platforms, or is outheard.
	deaf bool
}

func (t *Table) convene(now time.Time, region string, seats []attest.Seat, listed []bool, deaf bool) jury {
	maps.DeleteFunc(t.gateways, func(_ string, r report) bool { return now.Sub(r.at) > gatewayMemory })
	j, expected := jury{region: region, deaf: deaf || t.Outheard}, 0
	counts := map[manifest.Roster]bool{}
	for _, r := range t.gateways {
		if t.Atlas.Zones[r.zone] != region {
			j.othersReport = j.othersReport || r.spends && now.Sub(r.at) <= reportLife
			continue
		}
		expected++
		if now.Sub(r.at) > reportLife {
			continue
		}
		j.reporting = append(j.reporting, r)
		if _, seen := counts[r.reached]; !seen {
			counts[r.reached] = most(listed, func(i int) bool { return r.reached.Has(seats[i]) })
		}
		if counts[r.reached] {
			j.counted = append(j.counted, r)
		}
	}
	j.ofReporting, j.ofCounted = newTally(j.reporting), newTally(j.counted)
	j.sure = slices.DeleteFunc(slices.Clone(j.counted), func(r report) bool { return r.queued })
	if j.ofSure = newTally(j.sure); len(j.sure) < len(j.counted) {
		j.standing = t.standingZones(j, seats, listed)
	}
	j.quorate = 2*len(j.reporting) >= expected
	j.absent = expected == 0 && now.Sub(t.began) > firstReport
	return j
}

func (t *Table) standingZones(j jury, seats []attest.Seat, listed []bool) map[string]bool {
	lead, standing := map[string]int{}, map[string]bool{}
	for i, seat := range seats {
		switch zone := t.seats[seat].zone; {
		case !listed[i] && !t.seats[seat].Ready: // Those that were just evicted still count.
		case 2*j.ofCounted.reaching(seat) >= len(j.counted):
			lead[zone]++
		default:
			lead[zone]--
		}
	}
	for zone, n := range lead {
		standing[zone] = n > 0
	}
	return standing
}

// excuses reports whether a seat may be missed only for the gateways' own queues: those that have none are no majority
// against it, and its zone stands.
func (j jury) excuses(seat attest.Seat, s *Seat) bool {
	return j.standing[s.Zone] && 2*(len(j.sure)-j.ofSure.reaching(seat)) <= len(j.counted)
}

// size returns the number of gateways that vote: those that count or, if none does, all that report.
func (j jury) size() int { return cmp.Or(len(j.counted), len(j.reporting)) }

// reach gives the verdict on one seat. With no gateway to ask, the leader's own hearing decides, while it hears most platforms.
// vouched says that the seat's platform has missed no heartbeat, and says that its node answers.
func (j jury) reach(seat attest.Seat, s *Seat, vouched bool) Reach {
	voters, votes := j.counted, j.ofCounted
	// Gateways that do not count can still vouch for what they do reach, so the one that does count cannot outvote them.
	if len(voters) == 0 || 2*j.ofReporting.reaching(seat) > len(j.reporting) {
		voters, votes = j.reporting, j.ofReporting
	}
	switch yes := votes.reaching(seat); {
	case j.lost:
		return Lost
	case j.absent && j.othersReport && s.Heard:
		return Unknown
	case j.absent && s.Heard, 2*yes > len(voters):
		return Reached
	case j.absent && s.Silent && !j.deaf:
		return Lost
	case 2*yes == len(voters) || !j.quorate || vouched && j.excuses(seat, s):
		return Unknown
	case len(j.counted) > 0:
		return Lost
	case s.Gone && fromTwoZones(voters, func(r report) bool { return !r.reached.Has(seat) }):
		// Every gateway misses most of the fleet. No one cut in the network hides a seat from two zones and from the leader.
		return Lost
	}
	return Unknown
}

// fromTwoZones reports whether the reports that match come from at least two known zones, or from the only one.
func fromTwoZones(reports []report, match func(report) bool) bool {
	first := ""
	for _, r := range reports {
		switch {
		case r.zone == "" || !match(r):
		case r.onlyZone:
			return true
		case first == "":
			first = r.zone
		case r.zone != first:
			return true
		}
	}
	return false
}

func (j jury) missedByAll(seat attest.Seat) bool {
	return len(j.reporting) > 0 && j.ofReporting.reaching(seat) == 0
}

// A tally holds each distinct set of reached seats once. Gateways nearly always agree, so it is short.
type tally []agreement

type agreement struct {
	reached  manifest.Roster
	gateways int
}

func newTally(reports []report) (t tally) {
	same := map[manifest.Roster]int{}
	for _, r := range reports {
		same[r.reached]++
	}
	for reached, n := range same {
		t = append(t, agreement{reached, n})
	}
	return t
}

func (t tally) reaching(seat attest.Seat) (n int) {
	for _, a := range t {
		if a.reached.Has(seat) {
			n += a.gateways
		}
	}
	return n
}

// suspect returns the listed seats that some gateway has lost, and samples of those whose platform is late,
// or whose machine or zone is losing seats.
func (t *Table) suspect(now time.Time, seats []attest.Seat, listed []bool, j jury) (suspects []attest.Seat) {
	losses, spared := map[string]int{}, map[string]int{}
	for i, seat := range seats {
		r := &t.seats[seat]
		if r.late && listed[i] {
			spared[r.platform]++
		}
		switch {
		case !listed[i] || j.ofCounted.reaching(seat) == len(j.counted):
			r.missedAt = time.Time{}
		case r.missedAt.IsZero():
			// A gateway that has yet to reach a seat, as after a cut, has no news of it. A new leader cannot tell which it is.
			if now.Sub(r.droppedAt) < reportLife+newsTime || now.Sub(t.began) < gatewayMemory {
				r.missedAt = now
			}
		case now.Sub(r.missedAt) < newsTime:
			losses[r.zone]++
		}
	}
	var late []attest.Seat
	inZone, onMachine := map[string][]attest.Seat{}, map[string][]attest.Seat{}
	for i, seat := range seats {
		switch r := &t.seats[seat]; {
		case !listed[i]:
		case !r.missedAt.IsZero():
			suspects = append(suspects, seat)
		case spared[r.platform] > 0:
			onMachine[r.platform] = append(onMachine[r.platform], seat)
		case losses[r.zone] > 1:
			inZone[r.zone] = append(inZone[r.zone], seat)
		case t.overdue(now, r):
			late = append(late, seat)
		}
	}
	// Every gateway pings every suspect, and those pongs can make the queue behind which it loses more seats. So suspicion
	// spreads only as fast as it is borne out. A lost zone shows in a sample, and is suspect as a whole a round or two later.
	t.rounds++
	for platform, others := range onMachine {
		suspects = t.appendSample(suspects, others, suspectsPerLoss*spared[platform])
	}
	for zone, others := range inZone {
		suspects = t.appendSample(suspects, others, suspectsPerLoss*losses[zone])
	}
	for _, seat := range t.appendSample(nil, late, mostLate) {
		// A heartbeat that waits to be read, as after a pause of the leader, is not late.
		if s := t.seats[seat].session; s == nil || !s.Unread() {
			suspects = append(suspects, seat)
		}
	}
	return suspects
}

// appendSample appends at most so many seats, and others in each round.
func (t *Table) appendSample(dst, among []attest.Seat, most int) []attest.Seat {
	for step, i := (len(among)+most-1)/most, 0; i < len(among); i += step {
		dst = append(dst, among[(i+t.rounds)%len(among)])
	}
	return dst
}
