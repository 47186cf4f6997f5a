package founding

import (
	"time"

	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// The rule's timers. They decide only what a fault costs, and never whether a token can be accepted twice.
const (
	// ReportEvery is the longest time between a replica's reports. It also reports at once when its state changes.
	ReportEvery = 500 * time.Millisecond
	// Lapse is how long a report counts.
	Lapse = 3 * time.Second
	// Patience is how long a shard must lack a quorum of voters before they are asked to seal.
	Patience = 2 * time.Second
	// Grace is how long a break waits for a replica that could complete a quorum of seals. It outlasts a stop of 10 s,
	// with the time since the last report, the second in which a replica ends, and its start.
	Grace = 12 * time.Second
	// PlannedGrace is how long a break waits for a replica that may have stopped by plan, however long ago, and so has its seal on its disk.
	// It lets replicas start a few seconds apart in any order. It must not exceed Grace, since the shard takes no token and gives no quota meanwhile.
	PlannedGrace = 8 * time.Second
)

// Header is in the replies by which a gateway, an issuer or a replica of the log shows the controller that it knows lives.
const Header = "Blindlot-Lives"

// A State is what a replica is doing.
type State string

// The states.
const (
	// Joining is a replica that expects to vote without the log's help: it is reading its disk, or copying a quorum of voters.
	Joining State = "joining"
	Voting  State = "voting"
	// Applying is a replica that cannot join, or has sealed.
	Applying State = "applying"
)

// A Report is a replica's word to the controller.
type Report struct {
	Shard uint16 `json:"shard"`
	// Place is the replica's index among the shard's Places, which are three or five.
	Place  int   `json:"place"`
	Places int   `json:"places"`
	State  State `json:"state"`
	// Life is the one that a voter votes in. For any other it is the shard's life in the replica's latest manifest.
	Life uint32 `json:"life"`
	// Run has the machine's generation. An applicant gives the run that it will be as a founder, whose ID it has never announced.
	Run lives.Run `json:"run"`
	// Seal is an applicant's, if it holds all that the sealed run held.
	Seal *Seal `json:"seal,omitempty"`
	// Stopped has a bit for each place whose replica may have stopped by plan, as far as the applicant knows. It decides only how long a break waits.
	Stopped uint8 `json:"stopped,omitempty"`
	// Withdrawn has the IDs of this place's last few runs that never voted, and never will.
	Withdrawn []uint64 `json:"withdrawn,omitempty"`
	// Announced says that the applicant's present run has asked for grants, and may yet vote. It withdraws that run when it is asked to seal.
	Announced bool `json:"announced,omitempty"`
}

// Valid reports whether a replica could have sent r.
func (r Report) Valid() bool {
	known := r.State == Joining || r.State == Voting || r.State == Applying && r.Run.ID != 0 && r.Run.Number == 0
	return known && (r.Places == 3 || r.Places == lives.MaxPlaces) && r.Place >= 0 && r.Place < r.Places
}

// A Seal is what a run knew when it stopped voting and granting for good. The run itself is in its own place of the vector.
type Seal struct {
	Life   uint32       `json:"life"`
	Vector lives.Vector `json:"vector"`
	// Before has, for each place, a run that is no lower than any other that the sealed run knew there, besides the one in Vector.
	// It is not stored, so only the process that made the seal has it.
	Before *lives.Vector `json:"before,omitempty"`
}

// An Answer is the controller's reply to a Report.
type Answer struct {
	// Seal asks the voter that sent the report to seal, and to apply. It asks an applicant to withdraw the run that it has announced.
	Seal bool `json:"seal,omitempty"`
}
