// Package record is the history of a drill: what simulated phones sent and got back, what nodes
// could open, and what was done to the deployment. It holds no server's own counters.
//
// Each drill process writes one history. A history that carries load is whole in itself: every
// question, token and bad request belongs to one share of the load, and what any node opened of
// them is gathered into that share's history. So the promises can be checked where a history was
// recorded. In such a history a Run comes first, then the records of the load in the order in
// which they ended, then the nodes' records, and last the log as it stood at the end.
//
// Times count from the end of warm-up, on the recording machine's clock.
package record

import (
	"math"
	"time"

	"larchmere.example/blindlot/drill/workload"
)

// A Record is a pointer to one of this package's record types.
type Record interface {
	code(c *codec)
}

// Run opens a history.
type Run struct {
	Start time.Time // the end of warm-up
	// Share has a Count of zero in a history that carries no load.
	Share       Share
	Nodes       int
	Floor       int      // of live seats, in the phones' trust root
	Compromised []uint32 // the seats that the adversary holds
}

// An ID names a question within a run. Zero names none.
type ID uint64

// A Share is one of Count parts of the load.
type Share struct{ Index, Count int }

const shareBits = 12

// MaxShares is the greatest number of parts into which load can be split.
const MaxShares = 1 << shareBits

// NewID names a share's nth question, counting from 1.
func NewID(share int, n uint64) ID { return ID(n<<shareBits | uint64(share)) }

// Share returns the index of the share that asked.
func (id ID) Share() int { return int(id % MaxShares) }

// A Checkpoint names one state of the log.
type Checkpoint struct {
	Size uint64
	Root [32]byte
}

// Accepted says that a device's client accepted a checkpoint. It precedes every Question that
// relied on it. A device that accepts the same one again may not be recorded again.
type Accepted struct {
	// Device differs from the workload's number where a device was given a fresh or old state, so
	// one Device never goes back to a smaller checkpoint.
	Device     uint64
	At         time.Duration
	Checkpoint Checkpoint
}

// Purpose says why a request was made.
type Purpose uint8

// Every purpose but Ordinary is a bad request, which has one attempt.
const (
	Ordinary Purpose = iota
	// ReplayedBytes sends an accepted attempt's very bytes again. A node that opened it would
	// record the ID of the original.
	ReplayedBytes
	// ReplayedToken seals a new question with an accepted token.
	ReplayedToken
	// Raced is one of several questions sent at once with one fresh token. One of them may win.
	Raced
	// InvalidToken has a bad signature, and ExpiredToken one by a key that is not in the manifest.
	InvalidToken
	ExpiredToken
	// TruncatedBody, FlippedBody and OversizeBody damage a sealed request on its way.
	TruncatedBody
	FlippedBody
	OversizeBody
)

func (p Purpose) String() string {
	return [...]string{
		"ordinary", "replayed_bytes", "replayed_token", "raced", "invalid_token", "expired_token",
		"truncated_body", "flipped_body", "oversize_body",
	}[p]
}

// Result is how a question ended, as the app saw it.
type Result uint8

// The results. The last three break a promise.
const (
	// Answered is a complete answer by the deadline, right in every byte.
	Answered Result = iota
	// Failed is an error from the client, the deadline's included.
	Failed
	// Vanished means that the phone went away as the workload told it to.
	Vanished
	// Opaque is a reply to ReplayedBytes, which its sender cannot read.
	Opaque
	// Wrong means that the client delivered bytes that are not this question's answer: another's,
	// altered, repeated, out of order or beyond the end.
	Wrong
	// Truncated means that the client reported a clean end before the answer's.
	Truncated
	// Hung means that the client gave neither answer nor error, well past the deadline.
	Hung
)

func (r Result) String() string {
	return [...]string{"answered", "failed", "vanished", "opaque", "wrong", "truncated", "hung"}[r]
}

// Shed is the Error of a question that the generator had no CPU or memory to ask.
const Shed = "shed by the generator"

// Question is one thing that a user asked, or one bad request.
type Question struct {
	ID      ID
	Device  uint64
	Purpose Purpose
	Of      ID  // the question that a replay copies, the first of a race, or the turn before in a chat
	Turn    int // how many turns of its chat came before it
	// Unnamed says that it is a turn of a chat that has no name. A device has one sender of those.
	Unnamed bool

	State            workload.State
	Habit            workload.Habit // VanishesReading also for a phone dropped by an event
	Kind, Link, Pool int            // indexes into the workload's lists

	Targeted, Prepared, NewConnection bool
	// Ticket and Connected say what its transport held when the user began.
	Ticket, Connected bool
	RequestBytes      int
	// NewBytes counts its new message, and in a chat the answer before that.
	NewBytes int
	// Light says that a light phone asked it, whose waits are not measured.
	Light bool

	At       time.Duration // scheduled arrival
	Late     time.Duration // how long after At the generator asked
	End      time.Duration // the last byte, the final error, or the moment of vanishing
	Result   Result
	Error    string // the final error's cause
	Restarts int    // streams that broke and were asked again
	// Interrupted says that the app had read part of an answer, and then got an error.
	Interrupted bool
	Resumes     int // messages that asked for an answer again, with no new token

	// Seat is where the last answer to begin says it came from. It and the two waits hold if there are Chunks.
	// TurnFirst also counts the time in which older history was sent or read.
	Seat       uint32
	AddedFirst time.Duration
	TurnFirst  time.Duration
	Chunks     []time.Duration // each flush's delay, less link time

	Draws    []Draw
	Attempts []Attempt
}

// Draw is a question coming to hold a seat.
type Draw struct {
	Seat      uint32
	LiveSeats int // in the manifest that it was drawn from
	// Paid is a redraw from the budget. Remembered is no draw: a retry or a later turn starts at its earlier seat.
	// Prepared was drawn before the question was asked, and Ahead from a stored manifest, before the view came.
	Paid, Remembered, Prepared, Ahead bool
}

// Attempt is one sealed sending of a question.
type Attempt struct {
	At          time.Duration
	Seat        uint32
	Measurement [32]byte
	Key         uint64     // the ID of the node's key that it was sealed to
	Checkpoint  Checkpoint // against which the client says it checked the measurement
	Token       [32]byte   // the digest of what the issuer signed

	// Outcomes counts the client's reports of this attempt's end. Exactly one is right.
	Outcomes int
	// Started is set once an authenticated byte came from the node.
	Started bool
	// Unspent is set if the gateway said that it never tried to spend the token.
	Unspent bool
	// Unsent is set if no byte of the token left the phone, which may then give it to another question.
	Unsent bool
	Error  string // empty if the answer came whole
}

// Opened is a node's own note, made before inference, that it has a question in the clear.
type Opened struct {
	Question ID // zero if the body is none of the drill's
	At       time.Duration
	Seat     uint32
	Release  string // the workload's name for what the node runs
	Process  uint32 // tells a node from the seat's earlier ones
	Key      uint64 // the ID of its key that opened the question
	Token    [32]byte
	// Request is all that the node was told besides the body: method, path and header lines.
	Request string
	// ReadBytes is how much of the prompt the engine had not cached.
	ReadBytes int

	// Service is the time for which the question should hold its slot.
	Service time.Duration
	// InferenceCPU and DrillCPU are what the node's process spent on inference and on these notes.
	InferenceCPU, DrillCPU time.Duration
}

// NotYet is the time of a release that is overdue. It is far later than any run, on any clock.
const NotYet = time.Duration(math.MaxInt64 / 4 * 3)

// Released follows an Opened whose slot was freed early or late. A late one comes after another whose time is NotYet.
type Released struct {
	Question ID
	At       time.Duration
	Seat     uint32
}

// Release gives the measurement of one of the workload's releases, logged or not.
type Release struct {
	Name        string
	Measurement [32]byte
}

// Acknowledged says that an operator was told that a release is in the log.
type Acknowledged struct {
	At          time.Duration
	Index       uint64
	Measurement [32]byte
}

// Entry is one entry of the log as it stood after the run. Entries come in order from index 0,
// and are followed by a LogHead.
type Entry struct {
	Index uint64
	Data  []byte
}

// LogHead is the witnessed checkpoint over all the Entries. A history without one could not read the log.
type LogHead struct{ Checkpoint Checkpoint }

// Sequel is a checkpoint that an attack had cosigned as though the operator had logged its entries, for one target.
// The last of them is the Manifest.
type Sequel struct {
	Checkpoint Checkpoint
	Manifest   []byte
}

// Leak says that a question's plaintext was found where it must never be.
type Leak struct{ Where string }

// A Promise names what a Breach broke.
type Promise string

// The promises that a Breach can name.
const (
	// Unverified is a seal to a key that verification should have refused.
	Unverified Promise = "unverified"
	// Marked is the use of a key or token that singles a device out.
	Marked Promise = "marked"
	// Split is an honest witness's cosignature on a fork.
	Split Promise = "split"
	// Unguarded is an envelope that left under an old view which no relay had vouched for.
	Unguarded Promise = "unguarded"
	// Obeyed is a node's answer to a resume that was forged or replayed.
	Obeyed Promise = "obeyed"
	// Written is a node's attempt to write a file, which could hold a question.
	Written Promise = "written"
)

// Breach is a note that a promise was broken in a way that no other record shows. Most are an
// adversary's, from what it saw on the wire.
type Breach struct {
	Promise Promise
	What    string
}

// Event is one of the workload's events, as it happened.
type Event struct {
	Index  int // in the workload's list
	At     time.Duration
	Done   time.Duration // when it was acknowledged or undone; for a rollout, when every moved node served
	Target string        // what it hit
	Error  string        // why it could not be carried out
}

// Refetch is one scheduled refresh.
type Refetch struct {
	At, Wait time.Duration
	Bytes    int    // in the bodies of the replies
	Error    string // why it failed, if it did
}

// Issued is one batch of tokens that a device received.
type Issued struct {
	At     time.Duration
	Tokens int
}

// Usage is one role's use of the recording machine, sampled at a whole second.
type Usage struct {
	Second int
	Role   string
	CPU    time.Duration // so far
	Memory int64
}

// Control is one question's hops over bare forwarders.
type Control struct {
	At, Wait time.Duration
	Trips    int // between the phones' host and a relay's
	Failed   bool
}

// Host is what a computer did in the scored time.
type Host struct {
	Name string
	// Roles names what it ran.
	Roles string
	// Span is how long it was watched. Total, Idle and Stolen are sums over its cores.
	Span, Total, Idle, Stolen time.Duration
	// Kernel is the part of the busy time that went to system calls and interrupts, and Disk the part of Idle in which a disk was awaited.
	Kernel, Disk time.Duration
	// Queued is how long some thread was ready and had no core, by the kernel's pressure stall information.
	Queued  time.Duration
	Packets int64 // received and sent, on all interfaces
}

// Trouble is something wrong with the run itself, such as a server that died unprovoked or records
// that could not be gathered. It fails the run.
type Trouble struct{ What string }

// Findings is a checker's verdict on a history: the violations of each promise, by its name.
// A promise that was checked and held has an empty Finding.
type Findings map[string]Finding

// A Finding counts the violations of one promise, and describes the first few.
type Finding struct {
	Violations int      `json:"violations"`
	Examples   []string `json:"examples,omitempty"`
}

// maxExamples keeps a Finding small.
const maxExamples = 5

// Add adds to the finding for one promise.
func (fs Findings) Add(promise string, more Finding) {
	f := fs[promise]
	f.Violations += more.Violations
	f.Examples = append(f.Examples, more.Examples[:min(len(more.Examples), maxExamples-len(f.Examples))]...)
	fs[promise] = f
}
