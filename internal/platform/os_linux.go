package platform

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// frozen is a sealed memory file, which not even root can change.
type frozen struct{ file *os.File }

func freeze(r io.Reader) (frozen, error) {
	fd, err := unix.MemfdCreate(programName, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return frozen{}, err
	}
	file := os.NewFile(uintptr(fd), programName)
	if _, err = io.Copy(file, r); err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_WRITE|unix.F_SEAL_GROW|unix.F_SEAL_SHRINK|unix.F_SEAL_SEAL)
	}
	if err != nil {
		return frozen{}, errors.Join(err, file.Close())
	}
	return frozen{file}, nil
}

func (f frozen) path() string { return fmt.Sprintf("/proc/self/fd/%d", f.file.Fd()) }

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
