package refusal

import (
	"bytes"
	"slices"
)

// A Priority tells an overloaded relay what a refusal would cost. The relay refuses the lowest first.
type Priority uint8

// The priorities, lowest first.
const (
	Unstated Priority = iota // from a client that states none, and so may be resuming an answer
	Spare                    // a call that no user is waiting for, and that will not wait for room
	New                      // a question that has not been let in
	Waiting                  // the same, once it or its device has been made to wait for room
	Begun                    // a call that has been let in: a prepared question, a later turn or a resume too
)

// PriorityField states the Priority of a request that asks for a view.
const PriorityField = "Blindlot-Priority"

var priorityNames = []string{Unstated: "", Spare: "spare", New: "new", Waiting: "waiting", Begun: "begun"}

// String returns the value of PriorityField.
func (p Priority) String() string { return priorityNames[p] }

// ParsePriority reads the value of PriorityField. One that it does not know is Unstated.
func ParsePriority(value string) Priority {
	return Priority(max(slices.Index(priorityNames, value), 0))
}

// HelloSize returns the size of the first datagram of a QUIC connection that is opened for a request with this priority.
// A relay can read that without any of the work that a refusal is meant to spare it.
func (p Priority) HelloSize() int { return 1280 - int(p) }

// IPv6Headers is taken off a HelloSize over IPv6, so that the packet fits the smallest path.
const IPv6Headers = 48

// BegunProtocol is the ALPN name by which a TLS hello over TCP states Begun. No server picks it.
const BegunProtocol = "begun"

// StatesBegun reports whether the start of a TLS hello lists BegunProtocol. It parses nothing, since anybody may state any priority.
func StatesBegun(hello []byte) bool {
	return bytes.Contains(hello, []byte(string(rune(len(BegunProtocol)))+BegunProtocol))
}
