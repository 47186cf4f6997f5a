package provision

import (
	"fmt"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// isDevelopment reports whether a deployment is exempt from what production needs: its
// topology says so, or an earlier run of All made the folder.
func (j *job) isDevelopment() bool {
	if j.topology.Development || j.opts.allParties {
		return true
	}
	if data := j.existing(publicFile(App, trustRootFile)); data != nil {
		var first trustroot.Device
		if config.Decode(trustRootFile, data, &first) == nil && first.Development() {
			return true
		}
	}
	// The first release marked no trust root. Its development folders are known by their content.
	return j.topology.Accounts == nil && j.existing(secretFile(App, AccountSeedFile)) != nil &&
		j.existing(secretFile(Operator, LogKeyFile)) != nil && j.existing(secretFile(Hardware, AuthorityFile)) != nil
}

// MarkDevelopment marks every copy of the first trust root in a development
// cluster's folder, and changes nothing else. The first release left them unmarked.
// It refuses any other folder, since the mark is for good and waives what protects users.
func MarkDevelopment(f Folder, t *topology.Topology) error {
	if !(&job{folder: f, topology: t}).isDevelopment() {
		return fmt.Errorf("%s belongs to a production fleet, and was left as it is: choose another folder for a development cluster", f)
	}
	return run(f, t, App, Options{}, func(j *job) {
		j.markDevelopment(publicFile(App, trustRootFile))
		j.markDevelopment(deviceFile)
		for _, m := range t.Machines {
			j.markDevelopment(machineFile(m.Name, trustRootFile))
		}
	})
}

// markDevelopment marks the trust root in a file, if there is such a file and it can be read.
func (j *job) markDevelopment(path string) {
	var content trustroot.Device
	if config.Decode(path, j.existing(path), &content) == nil && !content.Development() {
		content.MarkDevelopment()
		j.writeJSON(path, content)
	}
}
