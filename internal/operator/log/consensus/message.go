package consensus

import (
	"encoding/binary"
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"larchmere.example/blindlot/internal/verify/checkpoint"
)

// A Message goes from one run of a replica to one run of another. It holds a
// Hello or a Raft message.
type Message struct {
	From, To ID
	FromRun  uint64
	ToRun    uint64 // the run of To that From has accepted, or zero
	// Runs holds the run of each replica that From has accepted. It is nil among three replicas.
	Runs *[MostReplicas]uint64

	Hello *Hello
	Raft  *pb.Message
}

// A Hello introduces a run, and reports what is on its disk.
type Hello struct {
	Generations Generations
	Challenge   uint64 // what the receiver must answer to be accepted
	Answer      uint64 // the receiver's challenge, or zero
	Ask         bool   // a Hello is wanted in return
	Term        uint64
	Last        Position
	Cosigned    checkpoint.Tree // of the newest checkpoint up to Last
}

// Three replicas speak version 1. Five speak version 2, which has Runs after the header.
const versionOfThree, versionOfFive = 1, 2

// header is the start of an encoded message. The rest is a Hello, field by
// field in big-endian order, or Raft's protocol buffer.
type header struct {
	Version        uint8
	From, To       ID
	FromRun, ToRun uint64
	IsHello        bool
}

// helloFields returns the fields of m's Hello in the order of their encoding.
func (m Message) helloFields() []any {
	h := m.Hello
	generations := h.Generations[:FewestReplicas]
	if m.Runs != nil {
		generations = h.Generations[:]
	}
	return []any{generations, &h.Challenge, &h.Answer, &h.Ask, &h.Term, &h.Last.Term, &h.Last.Index, &h.Cosigned}
}

// Marshal encodes m.
func (m Message) Marshal() (b []byte) {
	h := &header{versionOfThree, m.From, m.To, m.FromRun, m.ToRun, m.Hello != nil}
	fields := []any{h}
	if m.Runs != nil {
		h.Version, fields = versionOfFive, append(fields, m.Runs[:])
	}
	if m.Hello != nil {
		fields = append(fields, m.helloFields()...)
	}
	var err error
	for _, field := range fields {
		b, err = binary.Append(b, binary.BigEndian, field)
		must(err)
	}
	if m.Hello == nil {
		b, err = proto.MarshalOptions{}.MarshalAppend(b, m.Raft)
		must(err)
	}
	return b
}

var errTooShort = errors.New("the message is too short: upgrade its sender to v0.6 first")

// ParseMessage is the inverse of Marshal.
func ParseMessage(b []byte) (Message, error) {
	var h header
	n, err := binary.Decode(b, binary.BigEndian, &h)
	if err != nil || h.Version != versionOfThree && h.Version != versionOfFive || h.FromRun == 0 {
		return Message{}, errors.New("not a replica's message of a known version")
	}
	m := Message{From: h.From, To: h.To, FromRun: h.FromRun, ToRun: h.ToRun}
	var fields []any
	if h.Version == versionOfFive {
		m.Runs = new([MostReplicas]uint64)
		fields = append(fields, m.Runs[:])
	}
	if h.IsHello {
		m.Hello = new(Hello)
		fields = append(fields, m.helloFields()...)
	}
	for _, field := range fields {
		size, err := binary.Decode(b[n:], binary.BigEndian, field)
		if err != nil {
			return Message{}, errTooShort
		}
		n += size
	}
	if h.IsHello {
		return m, nil // later versions may add fields
	}
	m.Raft = new(pb.Message)
	if err := proto.Unmarshal(b[n:], m.Raft); err != nil {
		return Message{}, err
	}
	if m.Raft.GetFrom() != uint64(m.From) || m.Raft.GetTo() != uint64(m.To) {
		return Message{}, errors.New("a Raft message names other replicas than its header")
	}
	return m, nil
}
