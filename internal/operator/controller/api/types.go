// Package api is the controller's interface: the messages that operators,
// platforms and gateways exchange with it, and a client that finds the leader.
package api

import (
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/launch"
)

// Prefix begins the path of every call.
const Prefix = "/v1/control/"

// MaxBinary is the size of the largest node binary that can be published.
const MaxBinary = 1 << 30

const (
	// LeastInterval is the time between a platform's heartbeats in a small fleet.
	LeastInterval = 500 * time.Millisecond
	// LongestInterval is that time in the largest fleets.
	LongestInterval = 10 * time.Second
)

// A Heartbeat is a platform's report on its seats.
type Heartbeat struct {
	Zone  string       `json:"zone"`
	Seats []SeatHealth `json:"seats"`
	// Port is where, on its seats' host, the platform gives other platforms the releases that it runs.
	Port uint16 `json:"port,omitempty"`
	// Known is the Tag of the orders that the platform has. If the heartbeat is a request, the
	// controller holds its reply until they change, for at most Wait.
	Known uint64          `json:"known,omitempty"`
	Wait  config.Duration `json:"wait,omitempty"`
}

// A Sender is what a gateway says of itself. That counts only with a leader whose config does not list it.
type Sender struct {
	Zone string `json:"zone,omitempty"`
}

// A Report lists the seats whose nodes a gateway reaches, and that take its questions.
type Report struct {
	Sender
	Reached manifest.Roster `json:"reached"`
	// Queued says that the gateway's own network has lately had a queue, behind which a sound node can seem silent.
	Queued bool `json:"queued,omitempty"`
	// NoLedger says that the gateway can spend no token.
	NoLedger bool `json:"no_ledger,omitempty"`
	// VotingShards lists the shards of its config of which the gateway reaches a voting quorum just now, and StoppedShards the others.
	VotingShards  []uint16 `json:"voting_shards,omitempty"`
	StoppedShards []uint16 `json:"stopped_shards,omitempty"`
}

// Doubts answer a Report.
type Doubts struct {
	// Seats are those that the gateway should dial or probe again now.
	Seats manifest.Roster `json:"seats"`
	// Directory is the Version that a Directory would have now.
	Directory uint64 `json:"directory"`
}

// SeatHealth is the condition of one seat's node.
type SeatHealth struct {
	Seat attest.Seat `json:"seat"`
	Addr string      `json:"addr"`
	// Running is what the platform measured when it last launched the node.
	Running attest.Measurement `json:"running,omitzero"`
	Ready   bool               `json:"ready,omitempty"`
	// Fetching says that its platform is still downloading a release.
	Fetching bool `json:"fetching,omitempty"`
	// FetchError says why its last try at that failed.
	FetchError string `json:"fetch_error,omitempty"`
	// Finishing says that the node, or its whole platform, has been told to stop and still holds questions, so the next cannot start. The platform bounds that.
	Finishing bool `json:"finishing,omitempty"`
	// Standby is set while the platform runs the release of Orders.Next beside the present one.
	Standby Standby `json:"standby,omitempty"`
	// RoomWait is for how many seconds that node's launch has waited for open answers to free its devices.
	RoomWait uint32 `json:"room_wait,omitempty"`
	// Doubted says that the node is not ready only because its model does no useful work, which a user's open answer may have caused.
	Doubted bool `json:"doubted,omitempty"`
	// Load is the number of questions that the node runs or queues, for each of its slots.
	Load float64 `json:"load,omitempty"`
	// Slots is how many it has.
	Slots int `json:"slots,omitempty"`
	// Abandoned is how many of its answers a stop would not wait for.
	Abandoned int `json:"abandoned,omitempty"`
	// Speed is what the node has measured of itself. It changes seldom, and is never urgent. Release 3c689641 sends none.
	Speed launch.Speed `json:"speed,omitzero"`
	// Crashes counts the exits in a row of this measurement's node.
	Crashes int `json:"crashes,omitempty"`
	// Cause says why the node last ended, until it is ready again. It holds nothing of any question.
	Cause    string `json:"cause,omitempty"`
	Answered uint64 `json:"answered,omitempty"`
	Failed   uint64 `json:"failed,omitempty"`
	// Counts are a model's. Only a few seats of each pool and release send them, and they are never urgent.
	Counts *launch.Counts `json:"counts,omitempty"`
	// Guest is nil unless the seat's chip has given a report.
	Guest *Guest `json:"guest,omitempty"`
}

// MaxCause is how many bytes of a Cause or a FetchError the controller keeps.
const MaxCause = 1280

// A Standby is how far the next node of a seat has come, while the last one serves.
type Standby string

// The states of a next node.
const (
	Loading Standby = "loading"
	// Loaded means that its model has passed its tests, so it can take the seat at once.
	Loaded Standby = "loaded"
)

// Orders answer a Heartbeat.
type Orders struct {
	// Run lists the seats that must run each release. A seat that is left out
	// must run nothing.
	Run map[attest.Measurement][]attest.Seat `json:"run"`
	// Fetch is a release that some of these seats will soon be told to run.
	Fetch attest.Measurement `json:"fetch,omitzero"`
	// Next lists the seats that will soon be told to run each release. A platform with room launches it ahead of the order.
	Next map[attest.Measurement][]attest.Seat `json:"next,omitempty"`
	// Root and Approval are the trust root's version and the approval's serial. A platform whose
	// view has earlier ones should refresh it.
	Root     uint32 `json:"root,omitempty"`
	Approval uint32 `json:"approval,omitempty"`
	// Tag changes whenever Run or Fetch does. Interval is the time between heartbeats that
	// bring no news.
	Tag      uint64          `json:"tag,omitempty"`
	Interval config.Duration `json:"interval,omitempty"`
	// Term is higher for each later leader: it is the log's size once that had logged its first manifest. Release 3c689641 leaves it out.
	Term uint64 `json:"term,omitempty"`
}

// A Notice is what a replica sends on a session: one for each heartbeat or report, and one whenever a platform's orders change.
type Notice struct {
	// The leader sends Orders to a platform, and Doubts to a gateway.
	Orders *Orders `json:"orders,omitempty"`
	Doubts *Doubts `json:"doubts,omitempty"`
	// Any other replica sends Replicas, which is as in Refer.
	Replicas []serve.Endpoint `json:"replicas,omitempty"`
}

// A Place says where a seat's node listens.
type Place struct {
	Seat attest.Seat `json:"seat"`
	Addr string      `json:"addr"`
	Zone string      `json:"zone"`
}

// A Rollout is the order to move the fleet to a release.
type Rollout struct {
	// Pool may be empty if the fleet has one pool, or only one lists the release.
	Pool    string             `json:"pool,omitempty"`
	Release attest.Measurement `json:"release"`
	// Waves, unless it is zero, lets no more than that fraction of the seats restart at once.
	Waves int `json:"waves,omitempty"`
	// Over is the time to spread the restarts over. The default is as fast as is safe.
	Over config.Duration `json:"over,omitempty"`
	// Except lists seats that stay as they are.
	Except []attest.Seat `json:"except,omitempty"`
	// Force lets it go on however many seats fail on the release. Each of those still goes back.
	Force bool `json:"force,omitempty"`
	// Back makes it a rollback, whose Release must be the From of the latest rollout.
	Back bool `json:"back,omitempty"`
}

// A Phase is how far a rollout has come.
type Phase string

// The phases of a rollout.
const (
	Running Phase = "running"
	// Paused means that much of the fleet has been lost meanwhile. It resumes by itself.
	Paused Phase = "paused"
	// Halted means that the release proved unhealthy or was revoked.
	Halted Phase = "halted"
	// Done means that no seat is left that could move now.
	Done Phase = "done"
)

// Progress describes the latest rollout. Its counts are of seats.
type Progress struct {
	Release attest.Measurement `json:"release"`
	// From is where a rollback goes: the release that the fleet had settled on when this rollout was ordered.
	// It is zero if the fleet had not settled, and Release if this is a rollback.
	From       attest.Measurement `json:"from"`
	Back       bool               `json:"back,omitempty"`
	Except     []attest.Seat      `json:"except,omitempty"`
	Phase      Phase              `json:"phase"`
	Reason     string             `json:"reason,omitempty"`
	Started    time.Time          `json:"started"`
	Waiting    int                `json:"waiting"`
	Draining   int                `json:"draining"`
	Restarting int                `json:"restarting"`
	// Proving seats serve the release, but have not yet done so for long enough to count as Moved.
	Proving int `json:"proving"`
	Moved   int `json:"moved"`
	// HeldBack says why seats whose turn has come are not moving.
	HeldBack string `json:"held_back,omitempty"`
	// Cramped says that no more will until another seat is in service.
	Cramped bool `json:"cramped,omitempty"`
	// Overrun is the least time by which a running rollout will miss its order's Over, or zero.
	Overrun config.Duration `json:"overrun,omitempty"`
	// Failed seats did not come up on the release. They went back, but for the Stranded, which had no release to go to.
	Failed   []attest.Seat `json:"failed,omitempty"`
	Stranded []attest.Seat `json:"stranded,omitempty"`
	// Behind lists the seats that a rollout is done without. They get the release when they can.
	Behind []attest.Seat `json:"behind,omitempty"`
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
	// Pool is the one that Add puts new seats in. A fleet with several needs it, unless a roster has them already.
	Pool string `json:"pool,omitempty"`
	// Now makes Out skip the drain, which costs redraws.
	Now bool `json:"now,omitempty"`
	Guard
}

// A Revocation withdraws a release.
type Revocation struct {
	Release attest.Measurement `json:"release"`
	// Then is a release to roll out in the same order, if any.
	Then attest.Measurement `json:"then,omitzero"`
	Guard
}

// A Naming gives a release a label for people.
type Naming struct {
	Release attest.Measurement `json:"release"`
	Name    string             `json:"name"`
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
	// Name is the operator's label for it. It is not logged.
	Name       string `json:"name,omitempty"`
	Index      uint64 `json:"index"`
	Commit     string `json:"commit,omitempty"`
	Revoked    bool   `json:"revoked,omitempty"`
	Unapproved bool   `json:"unapproved,omitempty"`
	// LostBinary is the SHA-256 of its binary in hex, if no log replica in reach holds that.
	LostBinary string `json:"lost_binary,omitempty"`
	// Seats counts the seats that are assigned to it, and Live those of them
	// that phones draw.
	Seats int `json:"seats"`
	Live  int `json:"live"`
	// Answered and Failed count the questions that its nodes' engines have finished and failed, since each node started.
	Answered uint64 `json:"answered"`
	Failed   uint64 `json:"failed"`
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
	Unapproved     Absence = "release not approved"
	OffRoster      Absence = "not in the roster"
	OffShift       Absence = "off shift"
	Unreachable    Absence = "gateways cannot reach it"
	// Exiting means that the node keeps ending, as it does when its model fails a test question.
	Exiting Absence = "node or model exits"
	// Resting means that the node measures itself as much slower than its peers. The manifest lists it as draining.
	Resting Absence = "resting, since it is slow"
	// BackingOff means that the seat is well, and waits because it was taken out lately.
	BackingOff Absence = "waiting to return"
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
	// Slow gives the measurements of each seat that is much slower than its peers. NotLive says which of them rest.
	Slow map[attest.Seat]launch.Speed `json:"slow,omitempty"`
	// Causes says why nodes that are not ready last ended, in their platforms' words.
	Causes map[attest.Seat]string `json:"causes,omitempty"`
	// FetchErrors says why platforms cannot get a release that their seats need.
	FetchErrors map[attest.Seat]string `json:"fetch_errors,omitempty"`
	// Leaving lists the seats that are held out and still listed.
	Leaving []attest.Seat `json:"leaving"`
	// Unheard lists seats that serve although their platform is silent.
	Unheard []attest.Seat `json:"unheard,omitempty"`
	// FleetUnheard says that over half of the seats in service are missing. Gone then lists those whose platforms
	// the leader does not hear, and Unreached those that are ready and that most gateways do not reach.
	FleetUnheard bool          `json:"fleet_unheard,omitempty"`
	Gone         []attest.Seat `json:"gone,omitempty"`
	Unreached    []attest.Seat `json:"unreached,omitempty"`
	// Load is the share of live seats' slots that questions fill or wait for.
	Load float64 `json:"load"`
	// Gateways is the number of gateways whose reports decide which seats are live.
	Gateways int `json:"gateways"`
	// Pools is nil unless the approval names any.
	Pools []PoolStatus `json:"pools,omitempty"`
	// Regions is nil unless the log's config names any.
	Regions []RegionStatus `json:"regions,omitempty"`
	// Ledger is nil if the leader is of an earlier release.
	Ledger *LedgerStatus `json:"ledger,omitempty"`
	// Current is the release that a new seat gets. It and Rollout are the first pool's.
	Current  attest.Measurement `json:"current,omitzero"`
	Releases []Release          `json:"releases"`
	// Cohorts are in the order of their pools, and then of the log.
	Cohorts      []Cohort  `json:"cohorts,omitempty"`
	Rollout      *Progress `json:"rollout,omitempty"`
	GatewayEpoch uint32    `json:"gateway_epoch"`
	TokenEpoch   uint32    `json:"token_epoch"`
	RootVersion  uint32    `json:"root_version"`
}
