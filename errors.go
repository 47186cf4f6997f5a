package blindlot

import "larchmere.example/blindlot/internal/phone/call"

// An Error is what every failed call returns: a Code, and its cause in Err.
// Its text holds no part of a question, and no words of any server but a node that sealed them.
type Error = call.Error

// A Code names why a call failed. Codes never change meaning, so an app may store and translate them.
// Test for one with errors.Is(err, blindlot.Offline).
//
// Its Refusal method reports whether it is a refusal on grounds of trust,
// and its Advice method says in English what a user can do about it.
type Code = call.Code

// CodeOf returns the code of an error from this package, or "" for any other.
func CodeOf(err error) Code { return call.CodeOf(err) }

// Refusals: the client could not trust what it was shown, and sealed nothing to it.
const (
	UntrustedLog  = call.UntrustedLog  // the log's signature, cosignatures or proofs are not good
	SplitView     = call.SplitView     // the log contradicts what this device saw before
	StaleLog      = call.StaleLog      // the newest checkpoint on offer is too old
	WrongClock    = call.WrongClock    // this device's clock is too far from the witnesses'
	FleetTooSmall = call.FleetTooSmall // fewer seats are live than the floor, or too few have been for too long
	UntrustedNode = call.UntrustedNode // the seat's attestation is not good, or not for a logged release
	UpdateApp     = call.UpdateApp     // the service uses a format or trust root that this version cannot follow
)

// Other failures.
const (
	Offline           = call.Offline           // the system cannot reach any relay
	Unavailable       = call.Unavailable       // the service did not answer in time
	Busy              = call.Busy              // the service is overloaded
	SteeringSuspected = call.SteeringSuspected // so many questions failed that new draws are being spaced
	SameWords         = call.SameWords         // never returned; it stays so that programs which name it still compile
	Interrupted       = call.Interrupted       // the answer broke off, and what came is not the whole of it
	Unauthorized      = call.Unauthorized      // the issuer refused the account token
	Barred            = call.Barred            // the operator has barred the account
	QuotaExceeded     = call.QuotaExceeded     // the account has used today's questions
	TooLarge          = call.TooLarge          // the question or its answer is over the limit
	Rejected          = call.Rejected          // the node could not use the question
	UnknownModel      = call.UnknownModel      // the fleet has several pools, and none serves the model that was named
	Truncated         = call.Truncated         // the model reached its limit before the answer's end
	EmptyAnswer       = call.EmptyAnswer       // the model finished without a word
	ModelFailed       = call.ModelFailed       // the model failed, perhaps for this question, so only the user should send it again
	StorageFailed     = call.StorageFailed     // the device's state could not be read or saved
	InvalidConfig     = call.InvalidConfig     // the configuration is not valid, or not this state's
	Canceled          = call.Canceled          // the caller gave up, or closed the client
)
