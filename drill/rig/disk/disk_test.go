package disk

import (
	"bytes"
	"errors"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func read(t *testing.T, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	must(t, err)
	return data
}

func testVolume(t *testing.T) (*Volume, string) {
	if runtime.GOOS != "linux" || os.Geteuid() != 0 {
		t.Skip("loop devices need Linux and root")
	}
	dir := filepath.Join(t.TempDir(), "mount")
	v, err := NewVolume(dir+".img", dir)
	must(t, err)
	t.Cleanup(func() { must(t, v.Close()) })
	return v, dir
}

func TestPowerLossKeepsOnlySyncedWrites(t *testing.T) {
	v, dir := testVolume(t)
	path := filepath.Join(dir, "records")
	f, err := os.Create(path)
	must(t, err)
	_, err = f.WriteString("synced")
	must(t, errors.Join(err, f.Sync()))
	_, err = f.WriteString(", not synced")
	must(t, errors.Join(err, f.Close(), os.WriteFile(path+"2", []byte("x"), 0o600)))

	must(t, errors.Join(v.CutPower(), v.RestorePower()))

	if got := read(t, path); string(got) != "synced" {
		t.Errorf("after power loss the file holds %q", got)
	}
	if _, err := os.Stat(path + "2"); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a file that was never synced survived: %v", err)
	}
}

func TestFullVolumeRefusesWritesUntilReleased(t *testing.T) {
	v, dir := testVolume(t)
	write := func() error { return os.WriteFile(filepath.Join(dir, "f"), make([]byte, 8192), 0o600) }
	release, err := v.Fill()
	must(t, err)
	if err := write(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("writing to a full volume: %v", err)
	}
	must(t, errors.Join(release(), write()))
}

func TestAHungVolumeHoldsWritesAndThenTakesThem(t *testing.T) {
	v, dir := testVolume(t)
	release, err := v.Hang()
	must(t, err)
	written := make(chan error, 1)
	go func() { written <- os.WriteFile(filepath.Join(dir, "f"), []byte("late"), 0o600) }()
	select {
	case err := <-written:
		t.Fatalf("a write to a hung volume returned %v", errors.Join(err, release()))
	case <-time.After(300 * time.Millisecond):
	}
	must(t, release())
	must(t, <-written)
}

func TestDamageLandsInTheDataNotInReservedSpace(t *testing.T) {
	dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	path, data := filepath.Join(dir, "f"), []byte("some records")
	whole := append(bytes.Clone(data), make([]byte, 1<<16)...)

	must(t, os.WriteFile(path, whole, 0o600))
	_, err := FlipBit(dir, random)
	must(t, err)
	flipped := 0
	for i, b := range read(t, path)[:len(data)] {
		flipped += bits.OnesCount8(b ^ data[i])
	}
	if flipped != 1 {
		t.Errorf("%d bits of the data were flipped", flipped)
	}

	must(t, os.WriteFile(path, whole, 0o600))
	_, err = Tear(dir, random)
	must(t, err)
	if got := read(t, path); !bytes.HasPrefix(got, data) || got[len(data)] == 0 {
		t.Errorf("after a torn write the file starts %q", got[:32])
	}
}
