package device

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A twin is a twin file under test.
type twin struct {
	testing.TB
	path string
}

func newTwin(t testing.TB) twin { return twin{t, filepath.Join(t.TempDir(), StateRecord)} }

func (w twin) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

// save returns the file as it then is.
func (w twin) save(record []byte) []byte {
	w.Helper()
	w.check(saveTwin(w.path, record))
	file, err := os.ReadFile(w.path)
	w.check(err)
	return file
}

func (w twin) loadFrom(file []byte) []byte {
	w.Helper()
	w.check(os.WriteFile(w.path, file, 0o600))
	record, err := loadTwin(w.path)
	w.check(err)
	return record
}

func (w twin) stat() os.FileInfo {
	info, err := os.Stat(w.path)
	w.check(err)
	return info
}

func filled(b byte, n int) []byte { return bytes.Repeat([]byte{b}, n) }

func TestTwinHoldsAnySizeAndNothingOlder(t *testing.T) {
	w := newTwin(t)
	for i, n := range []int{100, 0, slotUnit - slotHeader, slotUnit - slotHeader + 1, 70_000, 20} {
		record := filled('a'+byte(i), n)
		file := w.save(record)
		if !bytes.Equal(w.loadFrom(file), record) || bytes.Contains(file, filled('a'+byte(i)-1, 10)) {
			t.Errorf("a record of %d bytes is wrong, or has the last beside it", n)
		}
	}
}

func TestTwinSurvivesPowerLossAtEachStep(t *testing.T) {
	w := newTwin(t)
	old := filled('0', 9000)
	before := w.save(old)
	for n := 2; n < 6; n++ {
		record := filled('0'+byte(n), 9000)
		after := w.save(record)
		first := n % 2 * slotUnit
		for cut := 0; cut <= slotUnit; cut += 2048 {
			torn, tornCopy := slices.Clone(before), slices.Clone(after)
			copy(torn[first:], after[first:][:cut])
			copy(tornCopy[slotUnit-first:], before[slotUnit-first:][:cut])
			if got := w.loadFrom(torn); !bytes.Equal(got, old) && !bytes.Equal(got, record) {
				t.Fatalf("save %d, torn at %d: neither record", n, cut)
			}
			if !bytes.Equal(w.loadFrom(tornCopy), record) {
				t.Fatalf("save %d is lost when its copy is torn at %d", n, cut)
			}
		}
		w.loadFrom(after)
		old, before = record, after
	}
}

// With one good slot, nothing says that it has reached the disk, so neither slot may be overwritten.
func TestTwinIsOverwrittenOnlyWhileItsSlotsAgree(t *testing.T) {
	w := newTwin(t)
	one := w.save([]byte("one"))
	info := w.stat()
	two := w.save([]byte("two"))
	if !os.SameFile(info, w.stat()) {
		t.Error("an ordinary save made a new file")
	}
	w.loadFrom(slices.Concat(two[:slotUnit], one[slotUnit:])) // killed before the copy
	three := w.save([]byte("three"))
	if os.SameFile(info, w.stat()) || string(w.loadFrom(three)) != "three" {
		t.Error("a file with one good slot was overwritten, or the save is lost")
	}
}

func TestDamageToATwinNeverBringsBackAnOlderRecord(t *testing.T) {
	w := newTwin(t)
	w.save([]byte("older"))
	file := w.save(sample().Marshal())
	for _, at := range []int{0, 4, 12, 16, 40, slotUnit - 1} {
		for _, slots := range [][]int{{0}, {1}, {0, 1}} {
			damaged := slices.Clone(file)
			for _, s := range slots {
				damaged[s*slotUnit+at] ^= 1
			}
			got := w.loadFrom(damaged)
			if _, err := Parse(got); len(got) == 0 || errors.Is(err, errDamaged) != (len(slots) == 2) || len(slots) == 1 && !bytes.Equal(got, sample().Marshal()) {
				t.Errorf("byte %d of slots %v: %v", at, slots, err)
			}
		}
	}
}

func TestTwinVersions(t *testing.T) {
	const v1 = "\x85\xea\xc6\x0d\x01\x00\x00\x00\x00\x00\x00\x00\x07\x00\x00\x00\x06record\x00\x00"
	w := newTwin(t)
	if got := w.loadFrom([]byte(v1 + v1)); string(got) != "record" {
		t.Errorf("version 1 gives %q", got)
	}
	body := []byte("\x02" + v1[5:])
	newer := slices.Concat(sealed(body)[len(body):], body)
	w.check(os.WriteFile(w.path, slices.Concat(newer, newer), 0o600))
	if _, err := loadTwin(w.path); !errors.Is(err, problem.UpdateApp) || !errors.Is(saveTwin(w.path, nil), problem.UpdateApp) {
		t.Errorf("a newer version gives %v, or is overwritten", err)
	}
}

func FuzzNewestSlot(f *testing.F) {
	f.Add(slot{1, []byte("record")}.marshal(32)[4:])
	f.Fuzz(func(t *testing.T, body []byte) {
		one := slices.Concat(sealed(body)[len(body):], body)
		if s, copies, _ := newestSlot(slices.Concat(one, one)); copies == 1 || !bytes.Contains(body, s.record) {
			t.Fatalf("%d copies of %x", copies, s.record)
		}
	})
}

func BenchmarkSave(b *testing.B) {
	w, record := newTwin(b), filled('x', 9000)
	b.Run("new file", func(b *testing.B) {
		for b.Loop() {
			w.check(durable.WriteFile(w.path, record, 0o600))
		}
	})
	b.Run("twin", func(b *testing.B) {
		for b.Loop() {
			w.check(saveTwin(w.path, record))
		}
	})
}

// The file is never made again: every release must read it.
func TestVersion1TwinFileStillOpens(t *testing.T) {
	record, err := loadTwin("testdata/twin-v1")
	if err != nil {
		t.Fatal(err)
	}
	if got, err := Parse(record); err != nil || !reflect.DeepEqual(got, sampleOfVersion1()) {
		t.Fatalf("got %+v, %v", got, err)
	}
}
