package network

import (
	"errors"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxHeld bounds the packets in one delay line. Past it they wait in the device's queue.
	maxHeld = 8192

	// wakeUps is what a packet loses to the line's waking, before it is read and before it is written.
	wakeUps = 50 * time.Microsecond
	// A line that holds busyHeld packets naps for this long between rounds, which then costs less than
	// being woken for each. A packet then loses half a nap before it is read, and as much before it is written.
	busyHeld = 6
	nap      = 100 * time.Microsecond
)

// openTUN creates a device whose packets keep their virtio header, so that the kernel
// neither computes nor checks their checksums.
func openTUN(name string) (*os.File, error) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	tun := os.NewFile(uintptr(fd), name)
	request, err := unix.NewIfreq(name)
	if err == nil {
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
		err = errors.Join(unix.IoctlIfreq(fd, unix.TUNSETIFF, request), unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM))
	}
	if err != nil {
		return nil, errors.Join(err, tun.Close())
	}
	return tun, nil
}

// Delay writes each packet that tun yields back to it, that much later. It returns only
// if the device fails. It belongs in a process of its own, where no garbage collection stops it.
func Delay(tun *os.File, delay time.Duration) error {
	defer runtime.KeepAlive(tun)
	fd := int(tun.Fd())
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, -20) // only root may; others get more jitter
	if err := errors.Join(unix.SetNonblock(fd, true), unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0)); err != nil {
		return err
	}
	type packet struct {
		due  time.Duration
		data []byte
	}
	var (
		held       [maxHeld]packet
		head, tail int
		free       [][]byte
		start      = time.Now()
		lost       = wakeUps
		readable   = []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
	)
	for {
		for tail-head < maxHeld {
			if len(free) == 0 {
				free = append(free, make([]byte, 1<<16))
			}
			buf := free[len(free)-1]
			n, err := transfer(unix.SYS_READ, fd, buf[:cap(buf)])
			if errors.Is(err, unix.EAGAIN) {
				break
			} else if err != nil {
				return err
			}
			free = free[:len(free)-1]
			held[tail%maxHeld] = packet{time.Since(start) + delay - lost, buf[:n]}
			tail++
		}
		for now := time.Since(start); head < tail && held[head%maxHeld].due <= now; head++ {
			data := held[head%maxHeld].data
			if _, err := transfer(unix.SYS_WRITE, fd, data); err != nil {
				return err
			}
			free = append(free, data)
		}
		// An interrupted wait only starts the next round early.
		if lost = wakeUps; head == tail {
			await(readable, nil)
		} else if wait := held[head%maxHeld].due - time.Since(start); wait > 0 {
			watched := readable
			if tail-head >= busyHeld {
				watched, wait, lost = nil, nap, nap
			}
			timeout := unix.NsecToTimespec(int64(wait))
			await(watched, &timeout)
		}
	}
}

// The line's system calls do not tell the scheduler. Its thread keeps its processor anyway, and the
// runtime's monitor thread, which they would wake, took an eighth of the line's CPU time.

func transfer(call uintptr, fd int, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func await(watched []unix.PollFd, timeout *unix.Timespec) {
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(unsafe.SliceData(watched))), uintptr(len(watched)), uintptr(unsafe.Pointer(timeout)), 0, 0, 0)
}
