package wal

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/operator/log/consensus"
	"larchmere.example/blindlot/internal/wire/codec"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// appendRecord frames a payload: its length, itself, and a checksum of both.
func appendRecord(file, payload []byte) []byte {
	start := len(file)
	file = append(binary.BigEndian.AppendUint32(file, uint32(len(payload))), payload...)
	return binary.BigEndian.AppendUint32(file, crc32.Checksum(file[start:], castagnoli))
}

// cutRecord splits off the first record, if it is whole and sound.
func cutRecord(file []byte) (payload, rest []byte, ok bool) {
	s := cryptobyte.String(file)
	var sum uint32
	if !codec.ReadBlob(&s, &payload) || !s.ReadUint32(&sum) || sum != crc32.Checksum(file[:4+len(payload)], castagnoli) {
		return nil, file, false
	}
	return payload, s, true
}

func addItem(b *cryptobyte.Builder, at consensus.Position, data []byte) {
	b.AddUint64(at.Term)
	b.AddUint64(at.Index)
	codec.AddBlob(b, data)
}

func readItem(s *cryptobyte.String) (at consensus.Position, data []byte, ok bool) {
	ok = s.ReadUint64(&at.Term) && s.ReadUint64(&at.Index) && codec.ReadBlob(s, &data)
	return at, data, ok
}

// marshalChange encodes the promise, then the snapshot if there is one, then
// the entries. Only a file's first change has a snapshot.
func marshalChange(d consensus.Disk, replicas int) []byte {
	var b cryptobyte.Builder
	b.AddUint64(d.Term)
	b.AddUint8(uint8(d.Vote))
	for _, g := range d.Generations[:replicas] {
		b.AddUint64(g)
	}
	if d.Snapshot != nil {
		addItem(&b, consensus.PositionOf(d.Snapshot.GetMetadata()), d.Snapshot.GetData())
	}
	for _, e := range d.Entries {
		addItem(&b, consensus.PositionOf(e), e.GetData())
	}
	return b.BytesOrPanic()
}

func parseChange(s cryptobyte.String, first bool, replicas int) (consensus.Disk, error) {
	var d consensus.Disk
	ok := s.ReadUint64(&d.Term) && s.ReadUint8((*uint8)(&d.Vote))
	for i := range replicas {
		ok = ok && s.ReadUint64(&d.Generations[i])
	}
	if ok && first {
		at, data, whole := readItem(&s)
		d.Snapshot, ok = consensus.NewSnapshot(at, data), whole
	}
	for ok && !s.Empty() {
		at, data, whole := readItem(&s)
		d.Entries, ok = append(d.Entries, &pb.Entry{Term: new(at.Term), Index: new(at.Index), Data: data}), whole
	}
	if !ok {
		return consensus.Disk{}, errors.New("malformed record")
	}
	return d, nil
}
