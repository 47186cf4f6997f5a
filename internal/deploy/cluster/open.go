package cluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/roles"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/daemon"
	"larchmere.example/blindlot/internal/verify/evidence"
)

// DevelopmentQuota is more tokens than any test spends in a day.
const DevelopmentQuota = 100_000_000

// A Home is the folder of a development cluster, held for this process.
type Home struct {
	Folder   provision.Folder
	Topology *topology.Topology
	Resumed  bool

	lock  io.Closer
	ports Ports
	pools []topology.PoolPlan
}

// Open resumes the development cluster in dir, or creates one with that many seats.
// note is told of anything surprising.
func Open(dir string, seats int, note func(string)) (*Home, error) {
	return OpenPlan(dir, Plan{Seats: seats}, note)
}

// A Plan says what cluster to create.
type Plan struct {
	Seats int
	// Pools, if there are any, give the size in place of Seats. A cluster that is resumed gains those that it lacks.
	Pools []topology.PoolPlan
	// Hardware, unless it is zero, gives each seat a simulated chip, whose report phones demand.
	Hardware evidence.Kind
}

// OpenPlan is Open with more choices.
func OpenPlan(dir string, plan Plan, note func(string)) (_ *Home, err error) {
	h := &Home{pools: plan.Pools}
	if h.Folder, err = provision.NewFolder(dir); err != nil {
		return nil, err
	}
	if h.lock, err = daemon.LockDir(dir); err != nil {
		return nil, err
	}
	h.Topology, err = topology.Load(h.Folder.Topology())
	if h.Resumed = err == nil; h.Resumed {
		err = h.resume(note)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = h.create(plan)
	}
	if err != nil {
		return nil, errors.Join(err, h.Close())
	}
	return h, nil
}

// Close lets another process open the folder.
func (h *Home) Close() error { return errors.Join(h.ports.Close(), h.lock.Close()) }

// create commits by renaming the topology into place. Until then no server has run, so a
// creation that was cut short can be thrown away.
func (h *Home) create(plan Plan) (err error) {
	draft := h.Folder.Topology() + ".creating"
	_, interrupted := os.Stat(draft)
	for _, name := range []string{"data", "machines", "public", "secrets"} {
		if interrupted == nil {
			err = errors.Join(err, os.RemoveAll(h.Folder.Path(name)))
		} else if _, missing := os.Lstat(h.Folder.Path(name)); missing == nil {
			return fmt.Errorf("%s exists, but %s does not: choose another folder", h.Folder.Path(name), h.Folder.Topology())
		}
	}
	if err != nil {
		return err
	}
	t, err := topology.WithPools("dev-"+strings.ToLower(rand.Text()[:8]), topology.Size{Seats: plan.Seats}, h.pools)
	if err != nil {
		return err
	}
	t.Development = true
	t.SimulateHardware(plan.Hardware)
	t.DailyQuota, t.CertificateLife = DevelopmentQuota, config.Duration(10*365*24*time.Hour)
	if h.ports, err = AssignPorts(t); err != nil {
		return err
	}
	if err := configfile.Save(draft, t); err != nil {
		return err
	}
	if err := provision.All(h.Folder, t, provision.Options{}); err != nil {
		return err
	}
	var group errgroup.Group
	for _, m := range t.Machines {
		group.Go(func() error { return CreateMachine(h.Folder, m) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	h.Topology = t
	return errors.Join(os.Rename(draft, h.Folder.Topology()), durable.SyncDir(string(h.Folder)))
}

// resume leaves the configs as they are, edits and all, unless the cluster has to move or gains pools.
func (h *Home) resume(note func(string)) (err error) {
	if err := provision.MarkDevelopment(h.Folder, h.Topology); err != nil {
		return err
	}
	if err := h.addPools(); err != nil {
		return err
	}
	h.ports, err = reclaimPorts(h.Topology)
	if !errors.Is(err, errClaimed) {
		return err
	}
	note("another cluster has taken this one's ports, so it moves to new ones and device.json changes")
	if h.ports, err = AssignPorts(h.Topology); err != nil {
		return err
	}
	if err := provision.All(h.Folder, h.Topology, provision.Options{NewTrustRoot: true}); err != nil {
		return err
	}
	return configfile.Save(h.Folder.Topology(), h.Topology)
}

// CreateMachine writes the first state of a new cluster's machine, if its role has any.
func CreateMachine(f provision.Folder, m topology.Machine) error {
	role, err := roles.Named(string(m.Role))
	if err != nil || role.Create == nil {
		return err
	}
	return role.Create(context.Background(), f.Config(m.Name))
}
