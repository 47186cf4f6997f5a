// Package api is the controller's interface: the messages that operators,
// platforms and gateways exchange with it, and a client that finds the leader.
package api

import (
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/verify/attest"
)

// Prefix begins the path of every call.
const Prefix = "/v1/control/"

// MaxBinary is the size of the largest node binary that can be published.
const MaxBinary = 1 << 30

// A Heartbeat is a platform's report on its seats.
type Heartbeat struct {
	Zone  string       `json:"zone"`
	Seats []SeatHealth `json:"seats"`
}

// SeatHealth is the condition of one seat's node.
type SeatHealth struct {
	Seat attest.Seat `json:"seat"`
	Addr string      `json:"addr"`
	// Running is what the platform measured when it last launched the node.
	Running attest.Measurement `json:"running,omitzero"`
	Ready   bool               `json:"ready,omitempty"`
	// Load is the number of questions that the node runs or queues, for each of its slots.
	Load float64 `json:"load,omitempty"`
	// Crashes counts the exits in a row of this measurement's node.
	Crashes  int    `json:"crashes,omitempty"`
	Answered uint64 `json:"answered,omitempty"`
	Failed   uint64 `json:"failed,omitempty"`
}

// Orders answer a Heartbeat.
type Orders struct {
	// Run lists the seats that must run each release. A seat that is left out
	// must run nothing.
	Run map[attest.Measurement][]attest.Seat `json:"run"`
	// Fetch is a release that some of these seats will soon be told to run.
	Fetch attest.Measurement `json:"fetch,omitzero"`
}

// A Place says where a seat's node listens.
type Place struct {
	Seat attest.Seat `json:"seat"`
	Addr string      `json:"addr"`
	Zone string      `json:"zone"`
}

// A Rollout is the order to move the fleet to a release.
type Rollout struct {
	Release attest.Measurement `json:"release"`
	// Waves is the number of equal waves. The default is 12.
	Waves int `json:"waves,omitempty"`
	// Over is the time to spread them over. The default is as fast as is safe.
	Over config.Duration `json:"over,omitempty"`
	// Except lists seats that stay as they are.
	Except []attest.Seat `json:"except,omitempty"`
}

// A Phase is how far a rollout has come.
type Phase string

// The phases of a rollout.
const (
	Running Phase = "running"
	// Paused means that much of the fleet is silent. It resumes by itself.
	Paused Phase = "paused"
	// Halted means that the release proved unhealthy or was revoked.
	Halted Phase = "halted"
	Done   Phase = "done"
)

// Progress describes the latest rollout. Its counts are of seats.
type Progress struct {
	Release    attest.Measurement `json:"release"`
	From       attest.Measurement `json:"from"`
	Phase      Phase              `json:"phase"`
	Reason     string             `json:"reason,omitempty"`
	Started    time.Time          `json:"started"`
	Waiting    int                `json:"waiting"`
	Draining   int                `json:"draining"`
	Restarting int                `json:"restarting"`
	Moved      int                `json:"moved"`
	// HeldBack says why seats whose turn has come are not moving.
	HeldBack string `json:"held_back,omitempty"`
	// Failed seats did not come up on the release, and went back to their own.
	Failed []attest.Seat `json:"failed,omitempty"`
}

// A SeatAction is an operator's order about seats.
type SeatAction string

// The orders about seats.
const (
	// Add brings new seat numbers into the fleet.
	Add SeatAction = "add"
	// Out drains seats and keeps them out, as far as the floor allows.
	Out SeatAction = "out"
	// In undoes Out.
	In SeatAction = "in"
	// Retire takes seats out at once and for good, whatever the floor.
	Retire SeatAction = "retire"
)

// A SeatOrder applies an action to seats.
type SeatOrder struct {
	Action SeatAction    `json:"action"`
	Seats  []attest.Seat `json:"seats"`
	// Now makes Out skip the drain, which costs redraws.
	Now     bool `json:"now,omitempty"`
	Preview bool `json:"preview,omitempty"`
}

// A Revocation withdraws a release.
type Revocation struct {
	Release attest.Measurement `json:"release"`
	Preview bool               `json:"preview,omitempty"`
}

// An Effect is what an order did to the fleet, or would do. Phones refuse while
// LiveAfter is under Floor.
type Effect struct {
	LiveBefore int `json:"live_before"`
	LiveAfter  int `json:"live_after"`
	Floor      int `json:"floor"`
}

// A KeyKind names a key that the manifest carries.
type KeyKind string

// The keys that rotate.
const (
	GatewayKey KeyKind = "gateway"
	TokenKey   KeyKind = "token"
)

// Logged acknowledges an entry: it is on a majority's disks and cosigned.
type Logged struct {
	Index uint64 `json:"index"`
}

// A Release is a logged release and its place in the fleet.
type Release struct {
	Measurement attest.Measurement `json:"measurement"`
	Index       uint64             `json:"index"`
	Commit      string             `json:"commit,omitempty"`
	Revoked     bool               `json:"revoked,omitempty"`
	// Seats counts the seats that are assigned to it, and Live those of them
	// that phones draw.
	Seats int `json:"seats"`
	Live  int `json:"live"`
}

// An Absence is why phones do not draw a seat.
type Absence string

// The reasons for a seat not to be live.
const (
	Draining       Absence = "draining"
	Retired        Absence = "retired"
	HeldOut        Absence = "held out"
	NoRelease      Absence = "no release"
	ReleaseRevoked Absence = "release revoked"
	Silent         Absence = "silent"
	NotReady       Absence = "not ready"
	WrongRelease   Absence = "wrong release"
	Joining        Absence = "joining"
)

// Status is the leader's picture of the fleet.
type Status struct {
	Leader   string `json:"leader"`
	LogSize  uint64 `json:"log_size"`
	Seats    int    `json:"seats"`
	Live     int    `json:"live"`
	Draining int    `json:"draining"`
	Floor    int    `json:"floor"`
	// NotLive gives the reason for each seat that phones do not draw.
	NotLive map[attest.Seat]Absence `json:"not_live,omitempty"`
	// Failing lists live seats that are unwell but cannot be taken out, since
	// the fleet is at its floor.
	Failing []attest.Seat `json:"failing,omitempty"`
	// Current is the release that a new seat gets.
	Current      attest.Measurement `json:"current,omitzero"`
	Releases     []Release          `json:"releases"`
	Rollout      *Progress          `json:"rollout,omitempty"`
	GatewayEpoch uint32             `json:"gateway_epoch"`
	TokenEpoch   uint32             `json:"token_epoch"`
	RootVersion  uint32             `json:"root_version"`
}
