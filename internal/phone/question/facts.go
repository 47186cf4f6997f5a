package question

import "time"

// A Goal is how far a call goes.
type Goal uint8

// The goals.
const (
	Answer  Goal = iota // a whole answer
	Prepare             // a seat, its verified bundle, and the upload of any part
	Refresh             // a verified view
	Issue               // a good reply from any issuer
)

// A Call describes the call that a Machine serves.
type Call struct {
	Goal Goal
	// Deadline is the caller's, or zero. The driver ends the call then, with the Machine's Reason.
	Deadline time.Time
	// Attended says that the caller has a limit which it cannot state, and ends the call itself, as a proxy's clients do.
	// The wait for a seat's planned restart then does not count against the patience of a call without a deadline.
	Attended bool
	// MaxAttempts bounds the envelopes that are sealed. Zero means the default.
	MaxAttempts int
	// Linger is how long the node was asked to wait for a reader, or zero.
	Linger time.Duration
	// Size is that of the body, and PartSize that of the stretch of it that could travel ahead, if any.
	Size, PartSize int
	// NewView asks for a view from the network, however recent the device's is.
	NewView bool
	// Admission asks for the same before a draw, so that overloaded relays can refuse a question that has no seat yet.
	Admission bool
	// Jitter returns a random duration from 0 to d.
	Jitter func(d time.Duration) time.Duration
}

// Facts are what the device knows at one moment. Other questions change them too.
type Facts struct {
	View View
	Gate Gate
	// Paid is when the first envelope left that may have started an answer at the question's seat, or zero.
	Paid time.Time
	// Failing is since when earlier calls have waited in vain at that seat, or zero.
	Failing time.Time
	// Sources are the servers that may be asked for a view. They are needed only while it is doubtful.
	Sources []string
	// Relays is the number of the relays.
	Relays int
	// Elsewhere says that another region could serve the call, and RegionLost that the device has lost the call's own.
	Elsewhere, RegionLost bool
	// Redraws is the number of moves that the budget would pay for.
	Redraws int
	// EmptyWallet says that a token would have to come from an issuer. FirstContact says that the device has never
	// had one, so that the issuer knows when it asks whatever it does.
	EmptyWallet, FirstContact bool
	// Trip is the usual time from a request to the first sign of its server, and more if that varies.
	Trip time.Duration
	// NoAcks says that something on the way has lately held back an ack, so none can be counted on.
	NoAcks bool
	// Strained says that a server has recently refused this device for overload, and Crowded that one has refused an early copy.
	Strained, Crowded bool
	// Short says that some pool may be short of nodes. A question then asks a gateway for room before it draws,
	// since at a full seat it would spend redraws, and its failure would count toward the steering alarm.
	Short bool
	// Wary has the question ask for room too, to learn whether the ledger is down.
	Wary bool
	// Waiting is the number of the device's other questions that are backing off.
	Waiting int
}

// A Gate says whether the bytes that the question has sealed to its seat may leave the device.
type Gate uint8

// The states of the gate.
const (
	Open    Gate = iota
	Closing      // they may, and an upload should ask for a newer view now
	Shut         // not until there is one
	Revoked      // never, since a revoked release could read them
)

// View describes the newest view that a question has.
type View struct {
	// Fresh says that the witnesses' cosignatures are verified and have not expired. The view may then be drawn from.
	Fresh bool
	// Proven says that the consistency proof is verified too.
	Proven bool
	// Doubtful says that the view's server may be out of touch with the log, or hiding a newer one.
	Doubtful bool
	// Lags says that its cosignatures are older than a relay that is in touch with the log would show.
	Lags bool
	// Lapsed says that they have become that old since the fetch, which no other server confirmed.
	Lapsed bool
	// Bars says that nothing may be sealed to the question's seat.
	Bars bool
	// Leaves says that a move would be to another pool than that seat's. AtFloor says that the seat's pool can drop no more, so it may list dead seats.
	Leaves, AtFloor bool
	// Restarting says that a barred seat is out to start a later release, which the question could follow.
	// Switching says that its next node has loaded already.
	Restarting, Switching bool
	// Gateway says that the view's gateway key may be used, which can be so when it is no longer Fresh.
	Gateway bool
	// Size is that of its checkpoint.
	Size uint64
	// Age is the time since the fetch, and Cosigned the time since the cosignatures.
	Age, Cosigned time.Duration
}
