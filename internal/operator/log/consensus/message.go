package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A Message goes from one run of a replica to one run of another. It holds a
// Hello or a Raft message.
type Message struct {
	From, To ID
	FromRun  uint64
	ToRun    uint64 // the run of To that From has accepted, or zero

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
}

const messageVersion = 1

// header is the start of an encoded message. The rest is a Hello, field by
// field in big-endian order, or Raft's protocol buffer.
type header struct {
	Version        uint8
	From, To       ID
	FromRun, ToRun uint64
	IsHello        bool
}

// Marshal encodes m.
func (m Message) Marshal() []byte {
	b, err := binary.Append(nil, binary.BigEndian, header{messageVersion, m.From, m.To, m.FromRun, m.ToRun, m.Hello != nil})
	must(err)
	if m.Hello != nil {
		b, err = binary.Append(b, binary.BigEndian, m.Hello)
	} else {
		b, err = proto.MarshalOptions{}.MarshalAppend(b, m.Raft)
	}
	must(err)
	return b
}

// ParseMessage is the inverse of Marshal.
func ParseMessage(b []byte) (Message, error) {
	var h header
	n, err := binary.Decode(b, binary.BigEndian, &h)
	if err != nil || h.Version != messageVersion || h.FromRun == 0 {
		return Message{}, fmt.Errorf("not a replica's message of version %d", messageVersion)
	}
	m := Message{From: h.From, To: h.To, FromRun: h.FromRun, ToRun: h.ToRun}
	if h.IsHello {
		m.Hello = new(Hello)
		_, err = binary.Decode(b[n:], binary.BigEndian, m.Hello) // later versions may add fields
		return m, err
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
