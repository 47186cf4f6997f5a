package sim

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"

	"larchmere.example/blindlot/internal/operator/ledger/journal"
)

const sector = 512

var errDisk = errors.New("the disk failed")

// A disk keeps what a power loss would leave apart from what reads see.
type disk struct {
	rand  *rand.Rand
	files map[uint64]*file
	// removed holds files whose removal is not yet durable.
	removed map[uint64]*file
	// fuse counts down the operations before one fails, if it is positive.
	fuse int
}

type file struct {
	disk            *disk
	cached, durable []byte
	// lastWrite is the offset of the latest write.
	lastWrite int
}

func newDisk(r *rand.Rand) *disk {
	return &disk{rand: r, files: map[uint64]*file{}, removed: map[uint64]*file{}}
}

// do runs an operation. One that fails may have taken effect all the same.
func (d *disk) do(op func()) error {
	if d.fuse--; d.fuse != 0 {
		op()
		return nil
	}
	if d.rand.IntN(2) == 0 {
		op()
	}
	return errDisk
}

func (d *disk) List() ([]uint64, error) { return slices.Sorted(maps.Keys(d.files)), nil }

func (d *disk) Allocate(segment uint64, size int) (journal.File, error) {
	f := &file{disk: d, cached: make([]byte, size), durable: make([]byte, size)}
	return f, d.do(func() {
		d.files[segment] = f
		clear(d.removed)
	})
}

func (d *disk) Read(segment uint64, offset, n int, buf []byte) ([]byte, error) {
	f := d.files[segment]
	if f == nil {
		return nil, fs.ErrNotExist
	}
	data := f.cached[min(offset, len(f.cached)):]
	if n >= 0 && n < len(data) {
		data = data[:n]
	}
	return append(buf[:0], data...), nil
}

func (d *disk) Uncache(uint64) error { return nil }

func (d *disk) Seal(segment uint64, size int) error {
	f := d.files[segment]
	if err := d.do(func() { f.cached = f.cached[:size] }); err != nil {
		return err
	}
	return f.Sync()
}

func (d *disk) Remove(segment uint64) error {
	return d.do(func() {
		d.removed[segment] = d.files[segment]
		delete(d.files, segment)
	})
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	return len(data), f.disk.do(func() {
		f.cached = append(f.cached, make([]byte, max(0, int(offset)+len(data)-len(f.cached)))...)
		copy(f.cached[offset:], data)
		f.lastWrite = int(offset)
	})
}

func (f *file) Sync() error {
	return f.disk.do(func() { f.durable = append(f.durable[:0], f.cached...) })
}

func (f *file) Close() error { return nil }

// afterPowerLoss returns a copy in which each unsynced sector, change of length
// and removal has been kept or lost on its own.
func (d *disk) afterPowerLoss() *disk {
	files := maps.Clone(d.files)
	for _, segment := range slices.Sorted(maps.Keys(d.removed)) {
		if d.rand.IntN(2) == 0 {
			files[segment] = d.removed[segment]
		}
	}
	after := newDisk(d.rand)
	for _, segment := range slices.Sorted(maps.Keys(files)) {
		f := files[segment]
		data := make([]byte, []int{len(f.cached), len(f.durable)}[d.rand.IntN(2)])
		copy(data, f.durable)
		for at, end := 0, min(len(data), len(f.cached)); at < end; at += sector {
			if d.rand.IntN(2) == 0 {
				copy(data[at:], f.cached[at:min(at+sector, end)])
			}
		}
		after.files[segment] = &file{disk: after, cached: data, durable: slices.Clone(data), lastWrite: f.lastWrite}
	}
	return after
}

// flipBit corrupts a frame that is not the last of its segment, if there is one.
func (d *disk) flipBit() bool {
	numbers, _ := d.List()
	if len(numbers) == 0 {
		return false
	}
	f := d.files[numbers[d.rand.IntN(len(numbers))]]
	// The frame after it must be whole too, or this could pass for a torn write.
	if f.lastWrite == 0 || !slices.Equal(f.cached, f.durable) || f.lastWrite > len(f.cached) {
		return false
	}
	at := d.rand.IntN(f.lastWrite)
	f.cached[at] ^= 1 << d.rand.IntN(8)
	f.durable[at] = f.cached[at]
	return true
}
