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
	w, disk, err := Open(path, "owner", 3)
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	past = [][]byte{marshal(disk)}
	for _, c := range []consensus.Disk{consensus.Genesis(), change(2, 2, "a"), change(2, 3, "b"), change(3, 3, "replaces b")} {
		if disk, err = disk.With(c); err != nil || w.Write(c) != nil {
			t.Fatal("cannot write the sample", err)
		}
		past = append(past, marshal(disk))
	}
	file, _ = os.ReadFile(path)
	return file, past
}

func TestAnyDamageLeavesAnEarlierDisk(t *testing.T) {
	file, past := sample(t)
	age := func(data []byte) int {
		disk, _, err := (&File{header: []byte("\x01owner"), replicas: 3}).replay(data)
		i := slices.IndexFunc(past, func(p []byte) bool { return bytes.Equal(p, marshal(disk)) })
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
	w, _, err := Open(path, "owner", 3)
	if err != nil || w.Dropped == 0 || w.Write(change(3, 3, "replaces b")) != nil {
		t.Fatal("cannot write after a torn record", err)
	}
	w.Close()
	w, disk, err := Open(path, "owner", 3)
	if err != nil || w.Dropped != 0 || !bytes.Equal(marshal(disk), past[len(past)-1]) {
		t.Errorf("read %+v, %v", disk, err)
	}
	w.Close()
	if kept, _ := os.ReadFile(path + ".damaged"); !bytes.Equal(kept, file[:len(file)-1]) {
		t.Error("the damaged file was not kept")
	}
}

func TestAFileThatGoesBackWhileOpenTakesNoWriteAndOpensAgain(t *testing.T) {
	for _, emptied := range []bool{true, false} {
		path := filepath.Join(t.TempDir(), "raft")
		w, _, err := Open(path, "owner", 3)
		if err != nil || w.Write(consensus.Genesis()) != nil {
			t.Fatal("cannot begin the file", err)
		}
		old, _ := os.ReadFile(path)
		if emptied {
			old = nil
		}
		if err := w.Write(change(2, 2, "a")); err != nil {
			t.Fatal(err)
		}
		os.WriteFile(path, old, 0o600)
		if w.Write(change(2, 3, "b")) == nil {
			t.Errorf("emptied %v: a change that cannot be read back was called durable", emptied)
		}
		w.Close()
		if w, _, err = Open(path, "owner", 3); err != nil {
			t.Fatalf("emptied %v: %v", emptied, err)
		}
		w.Close()
	}
}

func TestAForeignOrNewerFileIsRefusedAndKept(t *testing.T) {
	for want, header := range map[string]string{"belongs to": "\x01another", "newer release": "\x03owner"} {
		path, file := filepath.Join(t.TempDir(), "raft"), appendRecord(nil, []byte(header))
		os.WriteFile(path, file, 0o600)
		_, _, err := Open(path, "owner", 3)
		if after, _ := os.ReadFile(path); err == nil || !strings.Contains(err.Error(), want) || !bytes.Equal(after, file) {
			t.Errorf("got %v, want %q and the file unchanged", err, want)
		}
	}
}

func FuzzParseChange(f *testing.F) {
	f.Add(marshal(consensus.Genesis()), true)
	f.Add(marshal(change(2, 2, "a")), false)
	f.Fuzz(func(t *testing.T, data []byte, first bool) {
		if d, err := parseChange(data, first, 3); err == nil && !bytes.Equal(marshal(d), data) {
			t.Errorf("%+v has two encodings", d)
		}
	})
}

// Records with good checksums, which a fuzzer would not find, and then any bytes.
func FuzzReplay(f *testing.F) {
	f.Add(marshal(consensus.Genesis()), marshal(change(2, 2, "a")), []byte{0, 0, 0, 1})
	f.Fuzz(func(t *testing.T, first, second, tail []byte) {
		header := []byte("\x01owner")
		file := append(appendRecord(appendRecord(appendRecord(nil, header), first), second), tail...)
		disk, sound, err := (&File{header: header, replicas: 3}).replay(file)
		if err != nil {
			return
		}
		if again, n, err := (&File{header: header, replicas: 3}).replay(file[:sound]); err != nil || n != sound || !bytes.Equal(marshal(again), marshal(disk)) {
			t.Fatalf("the sound part of %x reads differently: %v", file, err)
		}
	})
}

func marshal(d consensus.Disk) []byte { return marshalChange(d, 3) }

func TestFiveReplicasKeepAllGenerations(t *testing.T) {
	path, want := filepath.Join(t.TempDir(), "raft"), consensus.Genesis()
	want.Generations = consensus.Generations{1, 2, 3, 4, 5}
	w, _, err := Open(path, "owner", 5)
	if err != nil || w.Write(want) != nil || w.Close() != nil {
		t.Fatal(err)
	}
	w, got, err := Open(path, "owner", 5)
	if err != nil || got.Promise != want.Promise || w.Close() != nil {
		t.Errorf("got %+v, %v", got.Promise, err)
	}
	// A log of three takes nothing from the file, and its promises do not spoil it.
	w, got, err = Open(path, "owner", 3)
	if err != nil || !w.OtherSize || got.Snapshot != nil || w.Write(consensus.Disk{}) != nil || w.Close() != nil {
		t.Errorf("a log of three replicas got %+v, %v", got, err)
	}
	if w, got, err = Open(path, "owner", 5); err != nil || got.Promise != want.Promise || w.Close() != nil {
		t.Errorf("afterwards got %+v, %v", got.Promise, err)
	}
}

// The file is emptied after Write has checked its size.
func TestAFileThatShrinksDuringAWriteOpensAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "raft")
	file, _ := sample(t)
	os.WriteFile(path, file, 0o600)
	for run := range 2 {
		w, _, err := Open(path, "owner", 3)
		if err == nil && run == 0 {
			os.Truncate(path, 0)
			err = w.append(change(3, 4, "c"))
		}
		if err != nil {
			t.Fatalf("run %d: %v", run, err)
		}
		w.Close()
	}
}
