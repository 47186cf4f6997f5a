package rig

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"larchmere.example/blindlot/drill/rig/disk"
	"larchmere.example/blindlot/internal/server/mtls"
)

// A volume is a machine's own disk.
type volume struct {
	*disk.Volume
	// outage is held from a loss of power, when the disk cannot be read, until the machine is back.
	outage sync.Mutex
}

// A Snapshot holds the disks of every machine with one duty.
type Snapshot struct{ dir string }

// Snapshot copies the disks of all machines with a duty, since it is not yet known which a
// fault will pick. Each is paused for its own copy, which is thus what a crash would have left.
// One that has lost power is copied when it returns.
func (r *Rig) Snapshot(duty string) (*Snapshot, error) {
	dir, err := os.MkdirTemp(r.Dir(), "snapshot-")
	if err != nil {
		return nil, err
	}
	role := Fault{Duty: duty}.role()
	if role == mtls.Node || role == "" {
		return &Snapshot{dir}, nil
	}
	return &Snapshot{dir}, each(r.servers(role), func(t target) error {
		if !r.cluster.Runs(t.name) {
			return nil
		}
		if v := r.volumes[t.name]; v != nil {
			v.outage.Lock()
			defer v.outage.Unlock()
		}
		if pid, running := r.cluster.PID(t.name); running && !stopped(pid) {
			signal(syscall.SIGSTOP, pid)
			defer signal(syscall.SIGCONT, pid)
			for deadline := time.Now().Add(time.Second); !stopped(pid) && time.Now().Before(deadline); {
				time.Sleep(100 * time.Microsecond)
			}
		}
		return disk.Copy(filepath.Join(dir, t.name), r.folder.Data(t.machine))
	})
}

// stopped reports whether no thread of a process can still write.
func stopped(pid int) bool {
	threads, _ := procfs.AllThreads(pid) // none if it has ended
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && stat.State != "T" {
			return false
		}
	}
	return true
}
