package platform

import (
	"errors"
	"fmt"
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"larchmere.example/blindlot/internal/operator/platform/fileevents"
)

// datesMappedWrites sees to it that the next write to a file through a shared mapping moves its times, and reports whether it could.
// Linux dates only the write that makes a clean page dirty. So this cleans every page, which a file system in memory never does.
func datesMappedWrites(path string) bool {
	f, err := os.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	var system unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &system) != nil {
		return false
	}
	switch uint32(system.Type) { //nolint:gosec // the magic numbers have 32 bits
	case unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.HUGETLBFS_MAGIC:
		return false
	case unix.OVERLAYFS_SUPER_MAGIC: // which passes only a full sync on to the file below
		return unix.Fdatasync(int(f.Fd())) == nil
	default: // unlike a full sync, this costs nothing for a clean file
		return unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) == nil
	}
}

// hasWriter reports whether any program has a file open or mapped for writing, in which case Linux grants no lease on it.
// Only the file's owner and root may ask.
func hasWriter(path string) (has, known bool) {
	f, err := os.Open(path)
	if err != nil {
		return false, false
	}
	defer f.Close()
	if _, err = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_RDLCK); err == nil {
		_, _ = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // Closing ends it too, unless a child is just being started.
		return false, true
	}
	// A network's file system also refuses when its server has delegated nothing.
	has = errors.Is(err, unix.EAGAIN) && fileevents.IsLocal(path)
	return has, has
}

// frozen is a sealed memory file, which not even root can change.
type frozen struct{ file *os.File }

const seals = unix.F_SEAL_WRITE | unix.F_SEAL_GROW | unix.F_SEAL_SHRINK | unix.F_SEAL_SEAL

func freeze(r io.Reader) (frozen, error) {
	fd, err := unix.MemfdCreate(programName, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return frozen{}, err
	}
	file := os.NewFile(uintptr(fd), programName)
	if _, err = io.Copy(file, r); err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, seals)
	}
	if err != nil {
		return frozen{}, errors.Join(err, file.Close())
	}
	return frozen{file}, nil
}

func (f frozen) path() string { return fmt.Sprintf("/proc/self/fd/%d", f.file.Fd()) }

// compact asks Linux to move the file into huge pages. A node sleeps between questions, and would
// otherwise look up each page of its code anew. Its bytes stay the same, so a refusal does no harm.
func (f frozen) compact() {
	const hugePage = 2 << 20
	info, err := f.file.Stat()
	if err != nil {
		return
	}
	size := int(info.Size()) &^ (hugePage - 1)
	room, err := unix.Mmap(-1, 0, size+hugePage, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return
	}
	defer unix.Munmap(room) //nolint:errcheck // it fails only on a bad argument
	aligned := room[-uintptr(unsafe.Pointer(&room[0]))%hugePage:][:size]
	if _, err := unix.MmapPtr(int(f.file.Fd()), 0, unsafe.Pointer(unsafe.SliceData(aligned)), uintptr(size), unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_FIXED); err == nil {
		_ = unix.Madvise(aligned, unix.MADV_COLLAPSE)
	}
}

func (f frozen) discard() { f.file.Close() }
