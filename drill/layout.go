package drill

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"larchmere.example/blindlot/drill/engine"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/verify/attest/attester"
	"larchmere.example/blindlot/internal/wire/launch"
)

// layoutVersion is the version of the stored form of a Layout.
const layoutVersion = 2

// A Layout is what every process of a run knows beforehand.
type Layout struct {
	Version  int                `json:"version"`
	Workload *workload.Workload `json:"workload"`
	Scale    string             `json:"scale"`
	// Scratch is a folder, the same on every host, for histories and the nodes' notes.
	Scratch string `json:"scratch"`
	Hosts   []Host `json:"hosts"`
	// Bounds cut the load from 0 to 1 into each share's stretch.
	Bounds []float64 `json:"bounds,omitempty"`
	// Probes, if not 0, says that only so many shares, the first, run the real client.
	Probes int `json:"probes,omitempty"`
	// Programs, if set, is the folder of a release's programs, which take the place of the drill's own servers and nodes.
	Programs string `json:"programs,omitempty"`
	// Model is what the nodes front, if anything. Each host fills it in.
	Model *launch.Model `json:"model,omitempty"`
	// PlatformPerSeat says that every seat has a platform process of its own.
	PlatformPerSeat bool `json:"platform_per_seat,omitempty"`
	// Thin says that nodes run inside their platforms' processes.
	Thin bool `json:"thin,omitempty"`
	// Shortcut says that light phones send their requests straight to the gateways, on a relay's links.
	Shortcut bool `json:"shortcut,omitempty"`
}

// A Host is one computer's part in a run.
type Host struct {
	Name string `json:"name"`
	// Addr is where it serves facts to the others.
	Addr string `json:"addr"`
	// Machines are those of the topology that it runs. They are nil if it is the only host, and
	// provisions the deployment itself.
	Machines []string `json:"machines"`
	// Seats are those whose nodes run on it, if there are other hosts.
	Seats  []uint32 `json:"seats,omitempty"`
	Shares []int    `json:"shares,omitempty"`
	// Relays are the URLs of those that run on it, if there are other hosts. Its phones know no others.
	Relays []string `json:"relays,omitempty"`
}

// layoutFile is the Layout's name in a provisioned folder.
const layoutFile = "drill.json"

func (l *Layout) save(path string) error {
	data, err := json.Marshal(l)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o644)
}

func loadLayout(path string) (*Layout, *workload.Plan, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	l := new(Layout)
	if err := json.Unmarshal(data, l); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	if l.Version != layoutVersion || l.Workload == nil {
		return nil, nil, fmt.Errorf("%s is not a layout that this drill can read", path)
	}
	plan, err := l.Workload.At(l.Scale)
	return l, plan, err
}

// checkThin refuses thin nodes to a workload that ends or stops one node, which would hit all of its platform's.
func (l *Layout) checkThin(plan *workload.Plan) error {
	for _, e := range plan.Events {
		if l.Thin && (e.IsFault() && faultOf(e).HitsOneNode() || plan.DefectOf(e.Release) != "" || e.Do == workload.UnloggedNodes) {
			return fmt.Errorf("the event %q needs a process for each node, so the nodes cannot be thin", e)
		}
	}
	return nil
}

func (l *Layout) shares() (n int) {
	for _, h := range l.Hosts {
		n += len(h.Shares)
	}
	return n
}

func (l *Layout) share(index int) workload.Share {
	return workload.Share{Index: index, Count: l.shares(), From: l.Bounds[index], To: l.Bounds[index+1], Probes: l.Probes}
}

// addrs lists where each host serves the others.
func (l *Layout) addrs() (addrs []string) {
	for _, h := range l.Hosts {
		addrs = append(addrs, h.Addr)
	}
	return addrs
}

// parts names everything that leaves a summary.
func (l *Layout) parts() (names []string) {
	for _, h := range l.Hosts {
		names = append(names, hostPart(h.Name))
		for _, share := range h.Shares {
			names = append(names, sharePart(share))
		}
	}
	return names
}

func hostPart(name string) string { return "host-" + name }

func sharePart(index int) string { return fmt.Sprint("share-", index) }

// SummarySuffix ends the name of each host's summary.
const SummarySuffix = ".summary"

func (l *Layout) history(part string) record.History {
	return record.History(filepath.Join(l.Scratch, part+".history"))
}

// summary is where a share leaves its summary for its host to add to its own.
func (l *Layout) summary(share int) string { return filepath.Join(l.Scratch, sharePart(share)+".part") }

func (l *Layout) notes() string { return filepath.Join(l.Scratch, "notes") }

// unloggedRelease names the configuration that no operator publishes.
const unloggedRelease = "(unlogged)"

// nodeConfig is the measured configuration of the named release.
func (l *Layout) nodeConfig(plan *workload.Plan, release string) []byte {
	own, _ := json.Marshal(engine.Config{ // plain data always encodes
		Release: release, Notes: l.notes(), InferenceCPU: config.Duration(plan.Scale.InferenceCPUMs.Duration()),
		Fleet: plan.Nodes, Seats: plan.Scale.Nodes, Compromised: plan.Compromised(), Defect: plan.DefectOf(release),
		Load: config.Duration(loadTime(plan, release)),
	})
	if l.Programs != "" {
		own = nil
	}
	data, _ := json.Marshal(node.Config{Slots: plan.Nodes.Slots, Pace: config.Duration(plan.Pace()), Engine: own, Model: l.Model})
	return data
}

// releases measures every release that the run may launch. They all have the same binary.
func (l *Layout) releases(plan *workload.Plan, binary []byte) (list []*record.Release) {
	names := append(plan.FirstReleases(), unloggedRelease)
	for _, e := range plan.Events {
		if e.Release != "" && !slices.Contains(names, e.Release) {
			names = append(names, e.Release)
		}
	}
	digest := sha256.Sum256(binary)
	for _, name := range names {
		list = append(list, &record.Release{Name: name, Measurement: attester.Measure(digest, l.nodeConfig(plan, name))})
	}
	return list
}

func seatNumbers(seats []int) (numbers []uint32) {
	for _, seat := range seats {
		numbers = append(numbers, uint32(seat))
	}
	return numbers
}
