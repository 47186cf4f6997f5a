package nodestate

import (
	"errors"
	"slices"

	"larchmere.example/blindlot/internal/verify/nodeid"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/problem"
)

// DigestSize is the size of the accepted token's digest, which a gateway sends
// a node in front of each message. It is zero unless an envelope follows.
const DigestSize = 32

// A State is what a node tells each gateway when it connects, and at every
// change. With it a gateway serves the bundle, and refuses a question that the
// node would refuse, before the token is spent.
type State struct {
	// Serving is false until the node has a quoted key, and once it is stopping.
	Serving bool
	// Vacated says that a stopping node has given up the seat's address to the next node. It still
	// resumes its answers, and Formers says how to reach it.
	Vacated bool
	// Datagrams offers to send paced chunks as package datagram does, to a gateway that invites them.
	Datagrams bool
	Load      Load
	// Keys are those that the node can open.
	Keys   []nodeid.KeyID
	Bundle []byte
	// Awaited are the parts for which a vacated node's questions still wait. Gateways send those to it, and all others to
	// the seat's next node. They take the place of the Bundle, which such a node no longer offers.
	Awaited []PartMark
}

// A PartMark is the start of a part's ID.
type PartMark [8]byte

// MarkOf returns a part's mark.
func MarkOf(id envelope.PartID) PartMark { return PartMark(id[:]) }

// maxAwaited is how many marks fit where a gateway that does not know them expects a bundle.
const maxAwaited = nodeid.MaxBundleSize / len(PartMark{})

const (
	flagServing = 1 << iota
	flagFull
	flagVersion2 // every node sets it, and every gateway demands it
	flagBusy
	flagPacked
	flagVacated
	flagDatagrams
	flagAwaits
)

// A Load says how long a node's queue is. Each level refuses more kinds of question.
type Load uint8

// The levels of load.
const (
	Free Load = iota
	// Busy refuses a question that can move to another seat.
	Busy
	// Full refuses one of version 1 too, which cannot say whether it can move.
	Full
	// Packed refuses even a patient one.
	Packed
)

// ErrBusy refuses a question for the node's load.
var ErrBusy = problem.New(problem.Busy, "the node's slots and queue are full")

// loadFlags gives each level the flags of those below it, for readers that know only flagFull.
var loadFlags = [...]byte{Free: 0, Busy: flagBusy, Full: flagBusy | flagFull, Packed: flagBusy | flagFull | flagPacked}

// RefusedAt returns the least load that refuses a question of version 2.
func RefusedAt(patient bool) Load {
	if patient {
		return Packed
	}
	return Busy
}

func loadOf(flags byte) Load {
	switch {
	case flags&flagPacked != 0:
		return Packed
	case flags&flagFull != 0:
		return Full
	case flags&flagBusy != 0:
		return Busy
	}
	return Free
}

// Append appends the encoding of s: flags, the number of keys, the keys, and the bundle or the awaited parts.
func (s State) Append(dst []byte) []byte {
	flags := flagVersion2 | loadFlags[s.Load]
	if s.Serving {
		flags |= flagServing
	}
	if s.Vacated {
		flags |= flagVacated
	}
	if s.Datagrams {
		flags |= flagDatagrams
	}
	if len(s.Awaited) > 0 {
		flags |= flagAwaits
		s.Bundle = nil
	}
	dst = append(dst, flags, byte(len(s.Keys)))
	for _, id := range s.Keys {
		dst = append(dst, id[:]...)
	}
	for _, mark := range s.Awaited[:min(len(s.Awaited), maxAwaited)] {
		dst = append(dst, mark[:]...)
	}
	return append(dst, s.Bundle...)
}

var (
	errState  = errors.New("nodestate: malformed node state")
	errTooOld = errors.New("the node's release takes only envelopes of version 1: roll out a newer one")
)

// Parse decodes a state, ignoring flags that it does not know. The result
// shares no memory with data.
func Parse(data []byte) (State, error) {
	const idSize = len(nodeid.KeyID{})
	if len(data) < 2 {
		return State{}, errState
	}
	if data[0]&flagVersion2 == 0 {
		return State{}, errTooOld
	}
	s := State{Serving: data[0]&flagServing != 0, Vacated: data[0]&flagVacated != 0, Load: loadOf(data[0])}
	s.Datagrams = data[0]&flagDatagrams != 0
	keysSize, rest := int(data[1])*idSize, data[2:]
	if len(rest) < keysSize || len(rest)-keysSize > nodeid.MaxHardwareBundleSize {
		return State{}, errState
	}
	for id := range slices.Chunk(rest[:keysSize], idSize) {
		s.Keys = append(s.Keys, nodeid.KeyID(id))
	}
	rest = rest[keysSize:]
	if data[0]&flagAwaits == 0 {
		s.Bundle = slices.Clone(rest)
		return s, nil
	}
	if len(rest)%len(PartMark{}) != 0 || len(rest) > nodeid.MaxBundleSize {
		return State{}, errState
	}
	for mark := range slices.Chunk(rest, len(PartMark{})) {
		s.Awaited = append(s.Awaited, PartMark(mark))
	}
	return s, nil
}
