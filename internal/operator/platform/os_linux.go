package platform

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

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

// Twin makes a frozen copy of a binary, which any platform on this host may run in place of its own
// until release is called. Nodes that run one copy share the processor's caches for its code.
func Twin(binary io.Reader) (path string, release func(), err error) {
	f, err := freeze(binary)
	if err != nil {
		return "", nil, err
	}
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), f.file.Fd()), f.discard, nil
}

// adopt opens the file at path, if it is frozen and has the given digest. Who made it does not matter.
func adopt(path string, digest [sha256.Size]byte) (_ frozen, ok bool) {
	file, err := os.Open(path)
	if err != nil {
		return frozen{}, false
	}
	hash := sha256.New()
	if has, err := unix.FcntlInt(file.Fd(), unix.F_GET_SEALS, 0); err == nil && has&seals == seals {
		if _, err := io.Copy(hash, file); err == nil && [sha256.Size]byte(hash.Sum(nil)) == digest {
			return frozen{file}, true
		}
	}
	file.Close()
	return frozen{}, false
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

// childAttributes make a child die with the platform, even a frozen one.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

// loadedCode returns the files that a process has mapped to run.
func loadedCode(pid int) ([]string, error) {
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	var files []string
	for line := range strings.Lines(string(maps)) {
		// The fields are addresses, permissions, offset, device, inode and path.
		if before, path, ok := strings.Cut(line, " /"); ok && strings.Contains(strings.Fields(before)[1], "x") {
			files = append(files, "/"+strings.TrimSuffix(path, "\n"))
		}
	}
	slices.Sort(files)
	return slices.Compact(files), err
}
