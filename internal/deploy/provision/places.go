package provision

import (
	"encoding/json"
	"fmt"
	"net"
	"slices"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
)

// A name and a generation belong to one machine. If a second machine got them, it would get the first one's key too,
// and no server could refuse the first. So each party records which machine it gave them to.

// placesFile is among a party's public files, and holds each machine's place by its name.
const placesFile = "places.json"

// A place tells the machine that holds a name from any other.
type place struct {
	// Generation is the register's.
	Generation uint32 `json:"generation,omitempty"`
	// Host is empty if it is not known.
	Host  string         `json:"host"`
	Seats topology.Seats `json:"seats,omitempty"`
}

// recordPlaces refuses a topology that gives a name to another machine with no new generation.
func (j *job) recordPlaces(r register) {
	var recorded map[string]place
	_ = json.Unmarshal(j.existing(publicFile(j.party, placesFile)), &recorded) // v0.7 wrote none
	places := map[string]place{}
	for _, m := range j.topology.Machines {
		if partyOf(m) != j.party {
			continue
		}
		now := place{r[registerKey(m.Role, m.Name)].Generation, m.Host, m.Seats}
		was, found := recorded[m.Name]
		if !found {
			was = j.placeInFolder(m)
		}
		neverRan := j.existing(machineFile(m.Name, roleFile)) != nil && j.existing(machineFile(m.Name, configFile)) == nil // by a person's word
		if places[m.Name] = now; was.Generation == now.Generation && !neverRan {
			j.checkSameMachine(m, was)
		}
	}
	j.writeJSON(publicFile(j.party, placesFile), places)
}

func (j *job) checkSameMachine(m topology.Machine, was place) {
	switch {
	case m.Role == mtls.Platform: // It is its seats' hardware, whatever its address.
		if was.Seats != nil && !slices.ContainsFunc(was.Seats, func(seat uint32) bool { return slices.Contains(m.Seats, seat) }) {
			j.check(fmt.Errorf("nothing was changed, since %s has none of the seats that it had, so it is another machine, and servers could not refuse the old one. Give it a name of its own", m.Name))
		}
	case was.Host != "" && was.Host != m.Host:
		j.check(fmt.Errorf(`nothing was changed, since %[1]s has moved from %[2]s with no new generation, and a machine left there would keep its key. `+
			`Run "topology replace --host %[3]s %[1]s". If it never ran there, delete %[4]s instead`, m.Name, was.Host, m.Host, j.folder.Path(machineFile(m.Name, configFile))))
	}
}

// placeInFolder returns what a machine's certificate and config show of its place.
func (j *job) placeInFolder(m topology.Machine) (was place) {
	if cert := j.certificateIn(m.Name, fabricCertFile); cert != nil {
		holder := mtls.HolderOf(cert)
		was.Generation, was.Seats = holder.Generation, holder.Seats
	} else {
		was.Generation = uint32(m.Generation)
	}
	last := j.lastConfig(m.Name)
	addr := last.Listen
	if m.ListenHost != "" {
		addr = ""
	}
	for _, replica := range slices.Concat(last.Shard.Replicas, last.Peers) {
		if replica.Name == m.Name {
			addr = replica.Addr
		}
	}
	if host, _, err := net.SplitHostPort(addr); err == nil && !net.ParseIP(host).IsUnspecified() {
		was.Host = host
	}
	return was
}
