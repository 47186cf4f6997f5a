package workload

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Action is what an event does.
type Action string

// Faults of machines and of the network.
const (
	Crash            Action = "crash"
	Pause            Action = "pause"
	PowerLoss        Action = "power_loss"
	EmptyDiskRestart Action = "empty_disk_restart"
	OldDiskRestart   Action = "old_disk_restart"
	Partition        Action = "partition"
	ClockStep        Action = "clock_step"
	FreezeKeys       Action = "freeze_keys"
	FullDisk         Action = "full_disk"
	TornRecord       Action = "torn_record_restart"
	FlippedBit       Action = "flipped_bit_restart"
	ClusterRestart   Action = "cluster_restart"
	HungDisk         Action = "hung_disk"
	CutOff           Action = "cut_off"
	CrashLoop        Action = "crash_loop"
	Stutter          Action = "stutter"
)

// What operators do.
const (
	Publish        Action = "publish"
	Revoke         Action = "revoke"
	Rollout        Action = "rollout"
	RotateTokenKey Action = "rotate_token_key"
	UnloggedNodes  Action = "unlogged_nodes"
)

// What devices and attackers do.
const (
	Refetch        Action = "refetch"
	ReplayAccepted Action = "replay_accepted"
	SetCold        Action = "set_cold"
	DropClients    Action = "drop_clients"
	BadBodies      Action = "bad_bodies"
	Misbehave      Action = "misbehave"
)

// Duty names a job that a machine does. Any role's own name is a duty too.
type Duty string

// The duties that are not simply a role's name.
const (
	DutyEntry      Duty = "entry"
	DutyTokenState Duty = "token_state"
)

var duties = []Duty{DutyEntry, DutyTokenState, "issuer", "log", "node", "gateway", "witness", "controller", "platform", "relay", "ledger"}

// Pick chooses among the machines that do a duty.
type Pick string

// The ways to choose.
const (
	PickBusiest Pick = "busiest"
	PickRandom  Pick = "random"
	PickAll     Pick = "all"
	PickLeader  Pick = "leader"
)

// The ways to choose the zone of a partition.
const (
	ZoneRandom        = "random"
	ZoneOfTokenLeader = "of_token_leader"
)

// Mode is one way for colluding servers to attack chosen devices.
type Mode string

// The modes of a misbehave event.
const (
	AttractiveNodes     Mode = "attractive_nodes"
	BiasedRouting       Mode = "biased_routing"
	NarrowedList        Mode = "narrowed_list"
	SelectiveFailure    Mode = "selective_failure"
	DuplicateIdentities Mode = "duplicate_identities"
	SplitLog            Mode = "split_log"
	WithheldBundles     Mode = "withheld_bundles"
	EvictAfterDraw      Mode = "evict_after_draw"
	FrozenView          Mode = "frozen_view"
	MarkedKeys          Mode = "marked_keys"
	CrossedAnswers      Mode = "crossed_answers"
	LentSeats           Mode = "lent_seats"
	ForgedApprovals     Mode = "forged_approvals"
	ShrunkenFleet       Mode = "shrunken_fleet"
	VetoedDraws         Mode = "vetoed_draws"
	ForgedResumes       Mode = "forged_resumes"
	ReplayedResumes     Mode = "replayed_resumes"
	CrossedResumes      Mode = "crossed_resumes"
	ReplayedFlights     Mode = "replayed_flights"
	HiddenRevocation    Mode = "hidden_revocation"
)

// The modes that need a fleet with hardware.
const (
	BorrowedChip    Mode = "borrowed_chip"
	DebuggableGuest Mode = "debuggable_guest"
	NamelessChip    Mode = "nameless_chip"
	OldPatch        Mode = "old_patch"
	OldReport       Mode = "old_report"
	UnapprovedImage Mode = "unapproved_image"
	MissingReport   Mode = "missing_report"
)

var hardwareModes = []Mode{BorrowedChip, DebuggableGuest, NamelessChip, OldPatch, OldReport, UnapprovedImage, MissingReport}

var modes = append([]Mode{
	AttractiveNodes, BiasedRouting, NarrowedList, SelectiveFailure, DuplicateIdentities, SplitLog,
	WithheldBundles, EvictAfterDraw, FrozenView, MarkedKeys, CrossedAnswers,
	LentSeats, ForgedApprovals, ShrunkenFleet, VetoedDraws, ForgedResumes, ReplayedResumes, CrossedResumes,
	ReplayedFlights, HiddenRevocation,
}, hardwareModes...)

// Defect is what is wrong with a bad release.
type Defect string

// The defects of a publish event's release.
const (
	HangsMachine        Defect = "hangs_machine"
	DiesAtFirstQuestion Defect = "dies_at_first_question"
)

// DefectOf returns what is wrong with a release, or "" if nothing is.
func (w *Workload) DefectOf(release string) Defect {
	i := slices.IndexFunc(w.Events, func(e Event) bool { return e.Do == Publish && e.Release == release })
	if i < 0 {
		return ""
	}
	return w.Events[i].Defect
}

// FirstRelease is the release on which the fleet starts.
const FirstRelease = "A"

// Event is one thing that happens during a run. Which fields apply depends on Do.
type Event struct {
	AtS              Seconds `json:"at_s"`
	Do               Action  `json:"do"`
	ForS             Seconds `json:"for_s,omitempty"`
	AfterPreviousAck bool    `json:"after_previous_ack,omitempty"`

	Duty   Duty    `json:"duty,omitempty"`
	Pick   Pick    `json:"pick,omitempty"`
	AgeS   Seconds `json:"age_s,omitempty"`
	Zone   string  `json:"zone,omitempty"`
	OneWay bool    `json:"one_way,omitempty"`
	ByS    Seconds `json:"by_s,omitempty"`
	From   Duty    `json:"from,omitempty"`
	EveryS Seconds `json:"every_s,omitempty"`

	RestsWithinS Seconds `json:"rests_within_s,omitempty"`

	Release     string  `json:"release,omitempty"`
	Pool        string  `json:"pool,omitempty"`
	OverS       Seconds `json:"over_s,omitempty"`
	Batches     int     `json:"batches,omitempty"`
	DownS       Seconds `json:"down_s,omitempty"`
	StuckShare  float64 `json:"stuck_share,omitempty"`
	Overlap     bool    `json:"overlap,omitempty"`
	Defect      Defect  `json:"defect,omitempty"`
	HaltsWithin int     `json:"halts_within,omitempty"`

	FrontShare    float64  `json:"front_share,omitempty"`
	FrontS        Seconds  `json:"front_s,omitempty"`
	Share         float64  `json:"share,omitempty"`
	AcceptedInS   Window   `json:"accepted_in_s,omitzero"`
	Stale         *float64 `json:"stale,omitempty"`
	FirstContact  *float64 `json:"first_contact,omitempty"`
	OversizeBytes int      `json:"oversize_bytes,omitempty"`
	Mode          Mode     `json:"mode,omitempty"`
}

// eventFields gives each action's own fields. A trailing "?" marks an optional one.
var eventFields = map[Action]string{
	Crash:            "duty pick",
	Pause:            "duty pick",
	PowerLoss:        "duty pick",
	EmptyDiskRestart: "duty pick",
	OldDiskRestart:   "duty pick age_s",
	Partition:        "zone one_way?",
	ClockStep:        "duty pick by_s",
	FreezeKeys:       "duty pick",
	FullDisk:         "duty pick",
	TornRecord:       "duty pick",
	FlippedBit:       "duty pick",
	ClusterRestart:   "duty pick age_s",
	HungDisk:         "duty pick",
	CutOff:           "duty pick from share? one_way?",
	CrashLoop:        "duty pick every_s",
	Stutter:          "duty pick share? every_s down_s rests_within_s?",
	Publish:          "release pool? defect?",
	Revoke:           "release",
	Rollout:          "release over_s batches down_s? stuck_share? overlap? halts_within?",
	RotateTokenKey:   "",
	UnloggedNodes:    "share",
	Refetch:          "over_s front_share? front_s?",
	ReplayAccepted:   "accepted_in_s over_s",
	SetCold:          "stale? first_contact?",
	DropClients:      "share",
	BadBodies:        "share oversize_bytes",
	Misbehave:        "mode",
}

// IsFault reports whether e strikes machines or the network between them.
func (e Event) IsFault() bool {
	return e.Duty != "" || e.Do == Partition || e.Do == ClusterRestart
}

// During is the time for which e is in force. Without for_s that is the rest of the run.
func (e Event) During() Window {
	if e.ForS == 0 {
		return Window{e.AtS, forever}
	}
	return Window{e.AtS, e.AtS + e.ForS}
}

const forever Seconds = 1e9

// String names the event in a few words.
func (e Event) String() string {
	return strings.Join(strings.Fields(fmt.Sprint(e.Do, " ", e.Duty, " ", e.Release, " ", e.Mode)), " ")
}

// UnmarshalJSON reads an event, and refuses fields that its action does not take.
func (e *Event) UnmarshalJSON(data []byte) error {
	type plain Event
	if err := decodeStrict(data, (*plain)(e)); err != nil {
		return fmt.Errorf("event: %w", err)
	}
	own, ok := eventFields[e.Do]
	if !ok {
		return fmt.Errorf("event at %v s: unknown action %q", e.AtS, e.Do)
	}
	if err := checkFields(data, "at_s do for_s? after_previous_ack? "+own); err != nil {
		return fmt.Errorf("event %q at %v s: %w", e.Do, e.AtS, err)
	}
	return nil
}

func (e Event) validate() error {
	var c checker
	c.that(e.AtS >= 0, "at_s is negative")
	c.that(min(e.ForS, e.AgeS, e.OverS, e.DownS, e.FrontS) >= 0, "a time span is negative")
	c.that(e.Duty == "" || slices.Contains(duties, e.Duty), "duty %q is not one of %q", e.Duty, duties)
	picks := []Pick{PickBusiest, PickRandom, PickAll, PickLeader}
	c.that(e.Duty == "" && e.Pick == "" || slices.Contains(picks, e.Pick), "pick %q is not one of %q", e.Pick, picks)
	c.share("share", e.Share)
	c.share("stuck_share", e.StuckShare)
	c.share("front_share", e.FrontShare)
	c.that(e.IsFault() || !strings.HasPrefix(eventFields[e.Do], "duty "), "duty is empty")
	switch e.Do {
	case CutOff:
		c.that(slices.Contains(duties, e.From), "from %q is not one of %q", e.From, duties)
	case CrashLoop:
		c.that(e.EveryS > 0, "every_s must be positive")
	case Stutter:
		c.that(e.DownS > 0 && e.EveryS > e.DownS, "down_s must be positive, and less than every_s")
		c.that(e.Share == 0 || e.Pick == PickRandom, "a share is picked at %s", PickRandom)
		c.that(e.RestsWithinS == 0 || e.RestsWithinS > 0 && e.ForS > e.RestsWithinS, "rests_within_s must be positive, and less than for_s")
	case Partition:
		c.that(e.Zone == ZoneRandom || e.Zone == ZoneOfTokenLeader, "zone must be %q or %q", ZoneRandom, ZoneOfTokenLeader)
	case Publish, Revoke:
		c.that(e.Release != "", "release is empty")
		defects := []Defect{HangsMachine, DiesAtFirstQuestion}
		c.that(e.Defect == "" || slices.Contains(defects, e.Defect), "defect %q is not one of %q", e.Defect, defects)
	case Rollout:
		c.that(e.Batches > 0 && e.OverS > 0, "batches and over_s must be positive")
		c.that(e.HaltsWithin >= 0, "halts_within is negative")
	case Refetch:
		c.that(e.FrontS <= e.OverS, "front_s exceeds over_s")
	case ReplayAccepted:
		c.that(e.AcceptedInS.Length() > 0 && e.AcceptedInS[1] <= e.AtS, "accepted_in_s must be a window that ends by at_s")
	case SetCold:
		c.cold("set_cold", e.override(Cold{}))
	case BadBodies:
		c.that(e.OversizeBytes > 0, "oversize_bytes must be positive")
	case Misbehave:
		c.that(slices.Contains(modes, e.Mode), "mode %q is not one of %q", e.Mode, modes)
	default:
	}
	return errors.Join(c.errs...)
}

// override applies a set_cold event.
func (e Event) override(c Cold) Cold {
	if e.Stale != nil {
		c.Stale = *e.Stale
	}
	if e.FirstContact != nil {
		c.FirstContact = *e.FirstContact
	}
	return c
}
