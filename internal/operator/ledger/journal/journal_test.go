package journal

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

var write = flag.String("write-fixture", "", "write the sample journal to this folder")

var (
	five, six = core.Epoch{Number: 5}, core.Epoch{Number: 6}
	day       = core.Epoch{Kind: core.Quota, Number: 20823}
	sample    = core.State{
		Facts: core.Facts{
			Floors:   core.Floors{5, 20823},
			Machines: [core.MaxReplicas]core.Machine{2: {Generation: 2}}, Marks: [core.MaxReplicas]core.Mark{11, 0, 13},
			Open: []core.Terms{{Epoch: five, Map: 55}, {Epoch: six, DigestKey: 1, Map: 66}, {Epoch: day, Map: 77}},
		},
		Copied: [core.MaxReplicas]core.Position{{Writer: 21, Segment: 4, Offset: 900}, {}, {Writer: 23, Segment: 9}},
	}
)

func configOf(dir string) Config {
	return Config{Disk: Dir(dir), Shard: 7, Index: 1, SegmentSize: 2048, ExtractSize: 512}
}

func open(t testing.TB, dir string) (*Journal, *core.Replica, string) {
	t.Helper()
	r := core.New(core.Config{Index: 1, Chunk: 64, Rand: rand.Reader})
	j, why, err := Open(configOf(dir), r)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { j.Close() })
	return j, r, why
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func add(j *Journal, c core.Commit) error {
	_, err := j.Append(c)
	return err
}

func commit(e core.Epoch, first, n int) core.Commit {
	b := core.Batch{Epoch: e}
	for i := range n {
		b.Digests = append(b.Digests, uint64(first+i+1)*0x9e3779b97f4a7c15)
	}
	return core.Commit{Mark: core.Mark(first + n), Batches: []core.Batch{b}}
}

// writeSample writes 300 digests of epoch five, 10 of the day and 200 of six.
func writeSample(t testing.TB, dir string) *Journal {
	j, _, _ := open(t, dir)
	must(t, add(j, core.Commit{State: &sample}))
	for i := range 30 {
		must(t, add(j, commit(five, 10*i, 10)))
		must(t, j.Tidy())
	}
	must(t, add(j, commit(day, 300, 10)))
	must(t, add(j, commit(six, 310, 200)))
	return j
}

func copyOfFixture(t testing.TB) string {
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS("testdata/v1")))
	return dir
}

func TestVersion1StaysReadable(t *testing.T) {
	fresh := t.TempDir()
	if *write != "" {
		fresh = *write
	}
	writeSample(t, fresh)
	want := sample
	want.Marks[1] = 510
	for _, dir := range []string{copyOfFixture(t), t.TempDir()} {
		if entries, _ := os.ReadDir(dir); len(entries) == 0 {
			must(t, os.CopyFS(dir, os.DirFS(fresh)))
		}
		_, r, why := open(t, dir)
		if why != "" || !reflect.DeepEqual(r.State(), want) {
			t.Errorf("damage %q, state %+v", why, r.State())
		}
		if got := [3]int{r.Held(five), r.Held(day), r.Held(six)}; got != [3]int{300, 10, 200} {
			t.Errorf("holds %v", got)
		}
	}
}

func TestVersion2StaysReadable(t *testing.T) {
	want := sample
	want.Shape, want.Machines[4].Generation, want.Marks[3], want.Copied[4] = core.Five, 4, 14, core.Position{Writer: 25, Segment: 2, Offset: 77}
	openAs := func(dir string, shape core.Shape) (*Journal, *core.Replica, error) {
		config, r := configOf(dir), core.New(core.Config{Shape: shape, Index: 1, Rand: rand.Reader})
		config.Shape = shape
		j, _, err := Open(config, r)
		return j, r, err
	}
	fresh, stored := cmp.Or(*write, t.TempDir()), t.TempDir()
	j, _, err := openAs(fresh, core.Five)
	must(t, err)
	must(t, errors.Join(add(j, core.Commit{State: &want}), add(j, commit(five, 0, 20)), j.Close()))
	must(t, os.CopyFS(stored, os.DirFS("testdata/v2")))
	want.Marks[1] = 20
	for _, dir := range []string{stored, fresh} {
		if _, _, err := openAs(dir, core.Three); err == nil || !strings.Contains(err.Error(), "keeps its size") {
			t.Errorf("opened as one of three: %v", err)
		}
		j, r, err := openAs(dir, core.Five)
		must(t, err)
		if must(t, j.Close()); !reflect.DeepEqual(r.State(), want) || r.Held(five) != 20 {
			t.Errorf("holds %d, state %+v", r.Held(five), r.State())
		}
	}
	if _, _, err := openAs(copyOfFixture(t), core.Five); err == nil || !strings.Contains(err.Error(), "keeps its size") {
		t.Errorf("one of three opened as one of five: %v", err)
	}
}

// memory is a Disk that can only be read, for tests that need many.
type memory struct {
	Disk
	files map[uint64][]byte
}

func (m memory) Read(segment uint64, _, _ int, _ []byte) ([]byte, error) {
	return m.files[segment], nil
}

func fixtureFiles(t testing.TB) (numbers []uint64, files map[uint64][]byte) {
	numbers, err := Dir("testdata/v1").List()
	must(t, err)
	files = map[uint64][]byte{}
	for _, n := range numbers {
		files[n], err = Dir("testdata/v1").Read(n, 0, -1, nil)
		must(t, err)
	}
	return numbers, files
}

func check(numbers []uint64, files map[uint64][]byte) (*Journal, map[core.Epoch]int, error) {
	j := &Journal{config: Config{Disk: memory{files: files}, Shard: 7, Index: 1}}
	counts, err := j.check(numbers)
	return j, counts, err
}

func TestEveryFlippedByteIsDamage(t *testing.T) {
	numbers, files := fixtureFiles(t)
	j, _, err := check(numbers, files)
	must(t, err)
	for _, s := range j.segments {
		data := files[s.end.Segment]
		for at := range s.end.Offset {
			data[at] ^= 1 << (at % 8)
			if _, _, err := check(numbers, files); reflect.TypeOf(err) != reflect.TypeFor[damage]() {
				t.Fatalf("segment %d, byte %d: got %v", s.end.Segment, at, err)
			}
			data[at] ^= 1 << (at % 8)
		}
	}
}

// Power loss on every replica at once must not look like three damaged disks.
func TestAnUnfinishedWriteIsDroppedWhole(t *testing.T) {
	numbers, files := fixtureFiles(t)
	j, _, err := check(numbers, files)
	must(t, err)
	end := j.segments[len(j.segments)-1].end
	whole := files[end.Segment]
	start := int(end.Offset) - len(encodeFrame(nil, 0, 1, header{}, commit(six, 310, 200)))
	try := func(what string, at int, data []byte) {
		files[end.Segment] = data
		if _, counts, err := check(numbers, files); err != nil || counts[six] != 0 || counts[day] != 10 {
			t.Fatalf("%s %d: got %v, %v", what, at, counts, err)
		}
	}
	for at := start; at < int(end.Offset); at++ {
		try("cut at", at, whole[:at])
	}
	for at := start / sector * sector; at < int(end.Offset); at += sector {
		data := bytes.Clone(whole)
		clear(data[max(at, start):min(at+sector, len(data))])
		try("lost the sector at", at, data)
	}
}

func TestDamageIsRememberedAndTrustsNoCopy(t *testing.T) {
	dir := copyOfFixture(t)
	must(t, os.Remove(Dir(dir).path(2)))
	for _, want := range []string{"segment 2 is missing", ""} {
		_, r, why := open(t, dir)
		if s := r.State(); why != want || !s.Damaged || s.Copied != [core.MaxReplicas]core.Position{} || r.Held(six) != 0 || s.Floors != sample.Floors {
			t.Errorf("damage %q, state %+v", why, s)
		}
	}
}

func TestForeignFoldersAreLeftAlone(t *testing.T) {
	dir := copyOfFixture(t)
	other := configOf(dir)
	other.Shard++
	if _, _, err := Open(other, core.New(core.Config{Rand: rand.Reader})); err == nil || !strings.Contains(err.Error(), "shard 7") {
		t.Errorf("another shard's folder: %v", err)
	}

	later := encodeFrame(nil, 9, 0, header{}, core.Commit{State: &sample})
	later[frameHead+len(magic)] = 3
	order.PutUint32(later[len(later)-4:], checksum(9, 0, later[:len(later)-4]))
	must(t, os.WriteFile(Dir(dir).path(9), later, 0o600))
	if _, _, err := Open(configOf(dir), core.New(core.Config{Rand: rand.Reader})); err == nil || !strings.Contains(err.Error(), "format") {
		t.Errorf("a later version's folder: %v", err)
	}
}

func TestClosedEpochsLeaveTheDisk(t *testing.T) {
	dir := t.TempDir()
	j := writeSample(t, dir)
	closed := sample
	closed.Floors[core.Tokens], closed.Open = 6, sample.Open[1:]
	must(t, j.Tidy())
	must(t, add(j, core.Commit{State: &closed}))
	must(t, j.Tidy())
	if left, _ := filepath.Glob(filepath.Join(dir, "000000000001.*")); len(left) > 0 {
		t.Errorf("still there: %v", left)
	}
	if _, r, why := open(t, dir); why != "" || r.Held(five) != 0 || r.Held(six) != 200 || r.Held(day) != 10 {
		t.Errorf("damage %q; holds %d, %d and %d", why, r.Held(five), r.Held(six), r.Held(day))
	}
}

func TestACopyIsIncrementalAndChecked(t *testing.T) {
	dir := t.TempDir()
	j := writeSample(t, dir)
	copyFrom := func(from core.Position) (n int, next core.Position, err error) {
		for reply := (core.Reply{Granted: true}); !reply.Done && err == nil; from = reply.Next {
			_, err = j.Complete(core.Request{Step: core.Copy, From: from, Until: j.head}, &reply)
			for _, b := range reply.Batches {
				n += len(b.Digests)
			}
		}
		return n, from, err
	}
	n, at, err := copyFrom(core.Position{})
	if n != 510 || err != nil {
		t.Fatalf("copied %d: %v", n, err)
	}
	j, _, _ = open(t, dir)
	must(t, add(j, commit(six, 510, 3)))
	if n, _, err := copyFrom(at); n != 3 || err != nil {
		t.Errorf("after a restart, copied %d: %v", n, err)
	}
	at.Writer++
	if n, _, err := copyFrom(at); n != 513 || err != nil {
		t.Errorf("from another history, copied %d: %v", n, err)
	}

	data, err := os.ReadFile(Dir(dir).path(2))
	must(t, err)
	data[700] ^= 1
	must(t, os.WriteFile(Dir(dir).path(2), data, 0o600))
	if _, _, err := copyFrom(core.Position{}); err == nil {
		t.Error("a corrupt record was served")
	}
}

func TestScrubbingFindsAndMendsDamageAnywhere(t *testing.T) {
	harms := map[string]func(path string) error{
		"removed":   os.Remove,
		"cut short": func(path string) error { return os.Truncate(path, 100) },
		"flipped": func(path string) error {
			data, err := os.ReadFile(path)
			must(t, err)
			data[100] ^= 1
			return os.WriteFile(path, data, 0o600)
		},
	}
	for name, harm := range harms {
		for segment := uint64(2); segment <= 5; segment++ {
			dir := copyOfFixture(t)
			j, r, _ := open(t, dir)
			if segment > j.last().Segment {
				continue
			}
			must(t, harm(Dir(dir).path(segment)))
			var found error
			for range j.segments {
				_, err := j.Scrub()
				found = cmp.Or(found, err)
			}
			if found == nil {
				t.Fatalf("segment %d was %s, and scrubbing found nothing", segment, name)
			}
			rewrite(t, j, r)
			if _, r, why := open(t, dir); why != "" || [3]int{r.Held(five), r.Held(day), r.Held(six)} != [3]int{300, 10, 200} {
				t.Errorf("segment %d was %s and mended: damage %q, and it holds %d of epoch five", segment, name, why, r.Held(five))
			}
		}
	}
}

func rewrite(t *testing.T, j *Journal, r *core.Replica) {
	for r.LoseJournal(); r.Pending(); {
		must(t, j.Tidy())
		c, _ := r.Take()
		must(t, add(j, c))
	}
}

func TestAfterAFailedWriteTheJournalOnlyBeginsAnew(t *testing.T) {
	dir := copyOfFixture(t)
	j, r, _ := open(t, dir)
	file := j.file
	j.file, _ = os.Open(os.DevNull) // cannot be written
	first := add(j, commit(six, 600, 1))
	j.file.Close()
	j.file = file
	if second := add(j, commit(six, 601, 1)); first == nil || second == nil {
		t.Errorf("got %v, then %v", first, second)
	}
	rewrite(t, j, r)
	if _, r, why := open(t, dir); why != "" || r.State().Damaged || r.Held(five) != 300 {
		t.Errorf("damage %q, and it holds %d", why, r.Held(five))
	}
}

func FuzzSegment(f *testing.F) {
	_, files := fixtureFiles(f)
	f.Add(files[2], false)
	f.Add(files[2][frameHead:frameSize(files[2])-4], true)
	f.Fuzz(func(t *testing.T, data []byte, frame bool) {
		if frame { // takes the fuzzer past the checksum
			data = append(order.AppendUint32(order.AppendUint32(nil, ^uint32(len(data))), uint32(len(data))), data...)
			data = order.AppendUint32(data, checksum(2, 0, data))
		}
		if j, _, err := check([]uint64{2}, map[uint64][]byte{2: data}); err == nil && int(j.segments[0].end.Offset) > len(data) {
			t.Errorf("%d bytes end at %d", len(data), j.segments[0].end.Offset)
		}
	})
}

// BenchmarkOpen loads 32 million digests that were committed 32 at a time, as at 60,000 spends a second.
func BenchmarkOpen(b *testing.B) {
	const digests = 32 << 20
	config := Config{Disk: unsynced{Dir(b.TempDir())}, SegmentSize: 4 << 20}
	load := func() (*Journal, *core.Replica) {
		r := core.New(core.Config{Rand: rand.Reader})
		j, _, err := Open(config, r)
		must(b, err)
		return j, r
	}
	j, _ := load()
	for n := 0; n < digests; n += 32 {
		must(b, errors.Join(j.Tidy(), add(j, commit(five, n, 32))))
	}
	must(b, j.Close())
	for b.Loop() {
		j, r := load()
		if r.Held(five) != digests {
			b.Fatalf("it holds %d", r.Held(five))
		}
		r.Close()
		must(b, j.Close())
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/digests, "ns/digest")
}

type unsynced struct{ Dir }

type unsyncedFile struct{ File }

func (d unsynced) Allocate(segment uint64, _ int) (File, error) {
	f, err := d.Dir.Allocate(segment, 0)
	return unsyncedFile{f}, err
}

func (unsyncedFile) Sync() error { return nil }

// unreadable is a Disk on which one segment's reads fail.
type unreadable struct {
	Disk
	segment uint64
	err     error
}

func (d unreadable) Read(segment uint64, offset, n int, buf []byte) ([]byte, error) {
	if segment == d.segment {
		return nil, &os.PathError{Op: "read", Err: d.err}
	}
	return d.Disk.Read(segment, offset, n, buf)
}

func TestABadSectorIsDamageAndAWrongOwnerIsNot(t *testing.T) {
	for failure, damaged := range map[error]bool{syscall.EIO: true, syscall.EACCES: false} {
		config := configOf(copyOfFixture(t))
		config.Disk = unreadable{config.Disk, 2, failure}
		r := core.New(core.Config{Index: 1, Rand: rand.Reader})
		j, _, err := Open(config, r)
		if (err == nil) != damaged || r.State().Damaged != damaged {
			t.Errorf("after %v: %v, and the state is %+v", failure, err, r.State())
		}
		if err == nil {
			must(t, j.Close())
		}
	}
}
