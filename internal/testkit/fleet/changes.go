package fleet

import (
	"slices"

	"larchmere.example/blindlot/internal/server/mtls"
)

// Part drops all packets between two groups of machines. Each group still reaches every other machine.
func (f *Fleet) Part(some, others []*Machine) (heal func()) {
	var heals []func()
	for _, a := range some {
		for _, b := range others {
			heals = append(heals, f.Net.Cut(a.Name, b.Name), f.Net.Cut(b.Name, a.Name))
		}
	}
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}

// UseShards gives the ledger's coming epochs to these shards only. The others retire, and vote until their last epoch closes.
func (f *Fleet) UseShards(shards ...uint16) {
	f.T.Helper()
	f.Topology.Controller.Shards = shards
	f.Provision()
}

// RestoreLogRenamed loses every machine of the log, and restores it from the archive onto machines with other names.
func (f *Fleet) RestoreLogRenamed() error {
	f.T.Helper()
	for _, m := range f.Machines(mtls.Log) {
		m.Wipe()
		m.awaitExit()
	}
	f.machines = slices.DeleteFunc(slices.Clone(f.machines), func(m *Machine) bool { return m.Role == mtls.Log })
	for i := range f.Topology.Machines {
		if m := &f.Topology.Machines[i]; m.Role == mtls.Log {
			m.Name += "0"
		}
	}
	f.Provision()
	replicas := f.Machines(mtls.Log)
	if err := f.RestoreLog(replicas[0]); err != nil {
		return err
	}
	for _, m := range replicas {
		m.Start()
	}
	return nil
}
