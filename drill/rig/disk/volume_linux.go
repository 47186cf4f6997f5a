package disk

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	volumeBytes = 8 << 30 // sparse

	// EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH, from linux/ext4.h: stop all I/O,
	// flushing neither data nor the journal.
	ext4Shutdown   = 0x8004587d
	ext4NoLogFlush = 2
)

// A Volume is an ext4 file system in an image file, which can lose power, fill up or hang.
type Volume struct{ image, dir string }

// NewVolume creates image and mounts it on dir. That needs root, and should be done in a
// private mount namespace, whose end frees the mount and its loop device.
func NewVolume(image, dir string) (*Volume, error) {
	if os.Geteuid() != 0 {
		return nil, errors.New("disks that lose power, fill up or hang need root")
	}
	v := &Volume{image, dir}
	err := errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(image, nil, 0o600), os.Truncate(image, volumeBytes))
	if err != nil {
		return nil, err
	}
	if err := run("mkfs.ext4", "-q", "-m", "0", "-J", "size=16", "-N", "65536", "-E", "lazy_itable_init,lazy_journal_init,nodiscard", image); err != nil {
		return nil, err
	}
	return v, v.mount()
}

// mount turns off the two habits by which ext4 forgives a missing fsync:
// flushing a file on rename, and committing every five seconds.
func (v *Volume) mount() error {
	return run("mount", "-t", "ext4", "-o", "loop,noinit_itable,noauto_da_alloc,commit=600", v.image, v.dir)
}

// CutPower loses all that was not synced. Every later call on the volume fails, until RestorePower.
func (v *Volume) CutPower() error {
	root, err := os.Open(v.dir)
	if err != nil {
		return err
	}
	return errors.Join(unix.IoctlSetPointerInt(int(root.Fd()), ext4Shutdown, ext4NoLogFlush), root.Close())
}

// RestorePower mounts the volume again, which replays its journal. Its users must have ended.
func (v *Volume) RestorePower() error {
	if err := v.Close(); err != nil {
		return err
	}
	return v.mount()
}

// Fill takes every free block, and each that is freed later, until release is called.
func (v *Volume) Fill() (release func() error, err error) {
	ballast, err := os.Create(filepath.Join(v.dir, "ballast"))
	if err != nil {
		return nil, err
	}
	var size int64
	grow := func() {
		for step := int64(1 << 30); step >= 4096; {
			if unix.Fallocate(int(ballast.Fd()), 0, size, step) == nil {
				size += step
			} else {
				step /= 8
			}
		}
	}
	grow()
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-stop:
				return
			case <-time.After(50 * time.Millisecond):
				grow()
			}
		}
	}()
	return func() error {
		close(stop)
		<-stopped
		return errors.Join(ballast.Close(), os.Remove(ballast.Name()))
	}, nil
}

// Hang blocks every write until release is called. Not even a kill ends such a wait, so a process
// in a session of its own does the thawing, and does it however this one ends.
func (v *Volume) Hang() (release func() error, err error) {
	keeper := exec.Command("sh", "-c", `trap '' HUP INT TERM PIPE; fsfreeze --freeze "$0" || exit; echo; read -r _; fsfreeze --unfreeze "$0"`, v.dir)
	var complaints strings.Builder
	keeper.Stderr, keeper.SysProcAttr = &complaints, &unix.SysProcAttr{Setsid: true}
	hold, holdErr := keeper.StdinPipe()
	frozen, frozenErr := keeper.StdoutPipe()
	if err := errors.Join(holdErr, frozenErr); err != nil {
		return nil, err
	}
	if err := keeper.Start(); err != nil {
		return nil, err
	}
	release = func() error {
		if err := errors.Join(hold.Close(), keeper.Wait()); err != nil {
			return fmt.Errorf("fsfreeze: %w: %s", err, &complaints)
		}
		return nil
	}
	if _, err := frozen.Read(make([]byte, 1)); err != nil {
		return nil, errors.Join(err, release())
	}
	return release, nil
}

// Close unmounts the volume. A killed process's files close a moment after it has gone.
func (v *Volume) Close() error {
	for deadline := time.Now().Add(5 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if err := unix.Unmount(v.dir, 0); !errors.Is(err, unix.EBUSY) || time.Now().After(deadline) {
			return os.NewSyscallError("umount "+v.dir, err)
		}
	}
}

func run(name string, args ...string) error {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, out)
	}
	return nil
}
