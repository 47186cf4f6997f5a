package fleet

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/deploy/cluster"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/operator/controller"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/daemon"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/manifest/signers"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// OrderLimit is how long the fleet's own methods wait for an order.
const OrderLimit = 30 * time.Second

// Binary stands for the node's program in every release. Releases differ in their configurations.
var Binary = []byte("a node that runs inside the test")

// firstPort is where each machine's ports begin.
const firstPort = 7000

// Provision writes every party's files for the Topology. Running servers learn of new peers from those. A machine that
// is new to the topology is left for the story to Start, and one that has left it for the story to Stop.
func (f *Fleet) Provision() {
	f.T.Helper()
	for i := range f.Topology.Machines {
		m := &f.Topology.Machines[i]
		m.Host, m.AdminHost, m.Port = m.Name+simnet.Domain, m.Name+simnet.Domain, firstPort
		if !slices.ContainsFunc(f.machines, func(known *Machine) bool { return known.Name == m.Name }) {
			f.machines = append(f.machines, &Machine{Name: m.Name, Zone: m.Zone, Role: m.Role, Disk: f.mount(f.Folder.Data(*m)), fleet: f})
		}
	}
	f.Must(configfile.Save(f.Folder.Topology(), f.Topology), provision.All(f.Folder, f.Topology, provision.Options{}))
	var err error
	f.Operator, err = api.OpenOperator(string(f.Folder))
	f.Must(err)
}

func (f *Fleet) publishFirst() {
	ctx, op := f.Desk(2*OrderLimit), f.Operator
	status, err := op.Status(ctx)
	f.Must(err, Await(OrderLimit, func() error { return ledger.AllVote(ctx, op.Identity, op.Config.Ledgers) }))
	nodeConfig := f.opts.NodeConfig
	if nodeConfig == nil {
		nodeConfig = func(pool string) []byte { return fmt.Appendf(nil, `{"engine": {"pool": %q}}`, pool) }
	}
	if len(f.Topology.Pools) == 0 {
		_, _, err := op.Publish(ctx, Binary, nodeConfig(""), "")
		f.Must(err)
		return
	}
	var configs [][]byte
	for _, p := range f.Topology.Pools {
		configs = append(configs, nodeConfig(p.Name))
	}
	f.Must(cluster.PublishPools(ctx, op, f.Topology, status, Binary, configs))
}

// Status returns the controller's picture of the fleet.
func (f *Fleet) Status() api.Status {
	f.T.Helper()
	status, err := f.Operator.Status(f.Desk(OrderLimit))
	f.Must(err)
	return status
}

// Leader returns the log replica that leads, and so is the controller.
func (f *Fleet) Leader() *Machine {
	f.T.Helper()
	return f.Machine(f.Status().Leader)
}

// Healthy fails unless every machine that is up is ready, and every seat is live that the operator has not taken out.
func (f *Fleet) Healthy() (err error) {
	for _, m := range f.machines {
		if m.Up() {
			err = errors.Join(err, m.Ready())
		}
	}
	status, failure := f.Operator.Status(f.Desk(OrderLimit))
	return errors.Join(err, failure, cluster.SeatsServe(status))
}

// AwaitHealthy waits for at most limit until the fleet is Healthy.
func (f *Fleet) AwaitHealthy(limit time.Duration) {
	f.T.Helper()
	f.Must(Await(limit, f.Healthy))
}

// Publish logs a release, and approves it for a pool. It does not roll it out.
func (f *Fleet) Publish(pool string, nodeConfig []byte) (attest.Measurement, api.Logged, error) {
	ctx := f.Desk(OrderLimit)
	m, logged, err := f.Operator.LogRelease(ctx, Binary, nodeConfig, "")
	if err == nil {
		err = f.Operator.ApproveRelease(ctx, pool, m)
	}
	return m, logged, err
}

// Replace gives a machine's name and address to a new machine with an empty disk, and starts that.
func (f *Fleet) Replace(m *Machine) {
	f.T.Helper()
	m.Wipe()
	f.Must(f.Topology.Replace(m.Name, ""))
	f.Provision()
	m.Start()
}

func (f *Fleet) envOf(name string, on machine.Machine) serve.Env {
	env := serve.NewEnv(name)
	env.Machine, env.Log = on, f.log.of(name)
	return env
}

// Archive brings the operator's archive of the log up to date.
func (f *Fleet) Archive() error {
	_, err := controller.KeepArchive(f.Desk(OrderLimit), string(f.Folder), f.Folder.Path("archive"), true, f.envOf("archive", f.desk))
	return err
}

// RestoreLog fills the empty disk of a log replica that is down from the archive and the witnesses.
func (f *Fleet) RestoreLog(m *Machine) error {
	m.awaitExit()
	if err := m.Disk.Thaw(); err != nil {
		return err
	}
	return daemon.WithConfig(f.Folder.Config(m.Name), func(cfg controller.Config) error {
		_, err := controller.Restore(f.Desk(OrderLimit), cfg, f.Folder.Path("archive"), f.envOf(m.Name, f.desk))
		return err
	})
}

// PublishRoot has the offline keys sign the trust root that the last Provision proposed, as the successor of inForce, and logs it.
func (f *Fleet) PublishRoot(inForce *trustroot.Root) (*trustroot.Root, error) {
	next, err := drafting.WantedRoot(inForce, f.Folder.Path("trust-root.proposed.json"))
	if err != nil {
		return nil, err
	}
	successor, err := drafting.Successor(inForce, next)
	if err != nil {
		return nil, err
	}
	for n := range inForce.RootThreshold {
		seed, err := config.Secret(f.Folder.Secret(provision.App, provision.RootKeyFile(n+1)))
		if err != nil {
			return nil, err
		}
		drafting.SignSuccessor(successor, next.Fleet, signers.NewOfflineSigner(seed))
	}
	entry, err := logentry.Marshal(successor)
	ctx, op := f.Desk(OrderLimit), f.Operator
	if err = errors.Join(err, mirror.AwaitFit(ctx, op.Config.Logs, op.Identity, next)); err != nil {
		return nil, err
	}
	if err := op.AmendForRoot(ctx, next); err != nil {
		return nil, err
	}
	_, err = op.PublishRoot(ctx, entry)
	return next, err
}
