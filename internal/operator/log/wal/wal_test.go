package wal

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"larchmere.example/blindlot/internal/operator/log/consensus"
)

func change(term, index uint64, data string) consensus.Disk {
	return consensus.Disk{
		Promise: consensus.Promise{Term: term, Vote: 2, Generations: consensus.Generations{0, 7, 0}},
		Entries: []*pb.Entry{{Term: new(term), Index: new(index), Data: []byte(data)}},
	}
}

// sample returns a file, and the encoding of each disk that it has stood for.
func sample(t *testing.T) (file []byte, past [][]byte) {
	path := filepath.Join(t.TempDir(), "raft")
	w, disk, err := Open(path, "owner")
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	past = [][]byte{marshalChange(disk)}
	for _, c := range []consensus.Disk{consensus.Genesis(), change(2, 2, "a"), change(2, 3, "b"), change(3, 3, "replaces b")} {
		if disk, err = disk.With(c); err != nil || w.Write(c) != nil {
			t.Fatal("cannot write the sample", err)
		}
		past = append(past, marshalChange(disk))
	}
	file, _ = os.ReadFile(path)
	return file, past
}

func TestAnyDamageLeavesAnEarlierDisk(t *testing.T) {
	file, past := sample(t)
	age := func(data []byte) int {
		disk, _, err := (&File{header: []byte("\x01owner")}).replay(data)
		i := slices.IndexFunc(past, func(p []byte) bool { return bytes.Equal(p, marshalChange(disk)) })
		if err != nil || i < 0 {
			t.Fatalf("read %+v, %v", disk, err)
		}
		return len(past) - 1 - i
	}
	if age(file) != 0 || age(slices.Concat(file, make([]byte, 4096))) != 0 {
		t.Error("a sound file lost a change")
	}
	for bit := range 8 * len(file) {
		flipped := bytes.Clone(file)
		flipped[bit/8] ^= 1 << (bit % 8)
		if age(flipped) == 0 || age(file[:bit/8]) == 0 {
			t.Fatalf("damage at bit %d went unnoticed", bit)
		}
	}
}

func TestWritesFollowATornRecord(t *testing.T) {
	file, past := sample(t)
	path := filepath.Join(t.TempDir(), "raft")
	os.WriteFile(path, file[:len(file)-1], 0o600)
	w, _, err := Open(path, "owner")
	if err != nil || w.Dropped == 0 || w.Write(change(3, 3, "replaces b")) != nil {
		t.Fatal("cannot write after a torn record", err)
	}
	w.Close()
	w, disk, err := Open(path, "owner")
	if err != nil || w.Dropped != 0 || !bytes.Equal(marshalChange(disk), past[len(past)-1]) {
		t.Errorf("read %+v, %v", disk, err)
	}
	w.Close()
	if kept, _ := os.ReadFile(path + ".damaged"); !bytes.Equal(kept, file[:len(file)-1]) {
		t.Error("the damaged file was not kept")
	}
}

func TestAForeignOrNewerFileIsRefusedAndKept(t *testing.T) {
	for want, header := range map[string]string{"belongs to": "\x01another", "newer release": "\x02owner"} {
		path, file := filepath.Join(t.TempDir(), "raft"), appendRecord(nil, []byte(header))
		os.WriteFile(path, file, 0o600)
		_, _, err := Open(path, "owner")
		if after, _ := os.ReadFile(path); err == nil || !strings.Contains(err.Error(), want) || !bytes.Equal(after, file) {
			t.Errorf("got %v, want %q and the file unchanged", err, want)
		}
	}
}

func FuzzParseChange(f *testing.F) {
	f.Add(marshalChange(consensus.Genesis()), true)
	f.Add(marshalChange(change(2, 2, "a")), false)
	f.Fuzz(func(t *testing.T, data []byte, first bool) {
		if d, err := parseChange(data, first); err == nil && !bytes.Equal(marshalChange(d), data) {
			t.Errorf("%+v has two encodings", d)
		}
	})
}

// Records with good checksums, which a fuzzer would not find, and then any bytes.
func FuzzReplay(f *testing.F) {
	f.Add(marshalChange(consensus.Genesis()), marshalChange(change(2, 2, "a")), []byte{0, 0, 0, 1})
	f.Fuzz(func(t *testing.T, first, second, tail []byte) {
		header := []byte("\x01owner")
		file := append(appendRecord(appendRecord(appendRecord(nil, header), first), second), tail...)
		disk, sound, err := (&File{header: header}).replay(file)
		if err != nil {
			return
		}
		if again, n, err := (&File{header: header}).replay(file[:sound]); err != nil || n != sound || !bytes.Equal(marshalChange(again), marshalChange(disk)) {
			t.Fatalf("the sound part of %x reads differently: %v", file, err)
		}
	})
}
