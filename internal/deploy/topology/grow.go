package topology

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"path"
	"slices"
	"strconv"
	"strings"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// A Host is where a new machine runs. All but its name may be left out.
type Host struct {
	Name, Zone string
	Chip       evidence.Chip
	// Admin and Listen are the machine's AdminHost and ListenHost.
	Admin, Listen string
}

// ParseHosts reads lines of the form "HOST [ZONE [CHIP]] [admin_host=ADDR] [listen_host=ADDR]".
// It skips empty lines and comments, which begin with #.
func ParseHosts(text string) (hosts []Host, err error) {
	for i, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		if strings.TrimSpace(line) == "" {
			continue
		}
		var h Host
		var fields []string
		for field := range strings.FieldsSeq(line) {
			switch key, addr, named := strings.Cut(field, "="); {
			case !named:
				fields = append(fields, field)
			case key == "admin_host" && isHost(addr):
				h.Admin = addr
			case key == "listen_host" && isHost(addr):
				h.Listen = addr
			default:
				return nil, fmt.Errorf("line %d: %q is neither admin_host=ADDR nor listen_host=ADDR", i+1, field)
			}
		}
		if len(fields) == 0 || len(fields) > 3 || !isHost(fields[0]) {
			return nil, fmt.Errorf("line %d: want a host, and then optionally its zone and its chip", i+1)
		}
		fields = append(fields, "", "")
		h.Name, h.Zone = fields[0], fields[1]
		if fields[2] != "" {
			if err := h.Chip.UnmarshalText([]byte(fields[2])); err != nil {
				return nil, fmt.Errorf("line %d: %w", i+1, err)
			}
		}
		hosts = append(hosts, h)
	}
	return hosts, nil
}

// A Growth asks for one more machine on each of some hosts.
type Growth struct {
	Role  mtls.Role
	Hosts []Host
	// Pool is the one that platforms join. Other machines join its region. It may be left out if there is only one.
	Pool string
	// SeatsEach is the number of seats on each platform.
	SeatsEach int
	// FirstSeat is above every seat that was ever certified. A retired seat's number can never serve again.
	FirstSeat uint32
	// Taken are the names that machines have ever had. A new machine must not pass for one that was removed.
	Taken []string
}

// Grow adds machines that are set up like the last one of their role, and returns them. It skips a host that has
// one of that role, so it may be repeated. After an error, t must not be used.
func (t *Topology) Grow(g Growth) (added []Machine, err error) {
	if !slices.Contains([]mtls.Role{mtls.Platform, mtls.Gateway, mtls.Issuer, mtls.Relay}, g.Role) {
		return nil, fmt.Errorf("only platforms, gateways, issuers and relays can be added, and not %q", g.Role)
	}
	pool, err := t.poolToGrow(g.Pool)
	if err != nil {
		return nil, err
	}
	region := t.In(pool.Region)
	alike := region.With(g.Role)
	like := alike[len(alike)-1]
	if like.PublicURL != "" {
		return nil, fmt.Errorf(`%s has a "public_url", and those of new machines cannot be worked out: add them to the file yourself`, like.Name)
	}
	zones, size := region.Zones(), map[string]int{}
	for _, m := range alike {
		size[m.Zone] += max(1, len(m.Seats))
	}
	number, seat, onHost := 0, g.FirstSeat, map[string][]Machine{}
	taken := slices.Clone(g.Taken)
	for _, m := range t.Machines {
		taken = append(taken, m.Name)
		for _, s := range m.Seats {
			seat = max(seat, s+1)
		}
		onHost[m.Host] = append(onHost[m.Host], m)
	}
	for _, name := range taken {
		if n, err := strconv.Atoi(strings.TrimPrefix(name, string(g.Role)+"-")); err == nil {
			number = max(number, n)
		}
	}
	firstSeat, firstPort := seat, slices.MinFunc(onHost[like.Host], func(a, b Machine) int { return a.Port - b.Port }).Port
	for _, h := range g.Hosts {
		if slices.ContainsFunc(onHost[h.Name], func(m Machine) bool { return m.Role == g.Role }) {
			continue
		}
		number++
		m, err := like.copyTo(h, fmt.Sprintf("%s-%d", g.Role, number), firstPort)
		if err != nil {
			return nil, err
		}
		for _, neighbour := range onHost[h.Name] {
			m.Port, m.Zone = max(m.Port, neighbour.Port+neighbour.Ports()), cmp.Or(m.Zone, neighbour.Zone)
		}
		m.Zone = cmp.Or(m.Zone, slices.MinFunc(zones, func(a, b string) int { return size[a] - size[b] }))
		for ; g.Role == mtls.Platform && len(m.Seats) < g.SeatsEach; seat++ {
			if m.Seats = append(m.Seats, seat); seat >= manifest.MaxSeats {
				return nil, fmt.Errorf("%s would have seat %d, and a fleet has at most %d", h.Name, seat, manifest.MaxSeats)
			}
		}
		size[m.Zone] += max(1, len(m.Seats))
		added, onHost[h.Name] = append(added, m), append(onHost[h.Name], m)
	}
	var seats []attest.Seat
	for s := firstSeat; s < seat; s++ {
		seats = append(seats, attest.Seat(s))
	}
	t.Machines, pool.Seats = append(t.Machines, added...), pool.Seats.With(manifest.NewRoster(seats...))
	return added, t.Validate()
}

// poolToGrow returns a pool that is not t's if t has none.
func (t *Topology) poolToGrow(name string) (*Pool, error) {
	switch i := slices.IndexFunc(t.Pools, func(p Pool) bool { return p.Name == name }); {
	case i >= 0:
		return &t.Pools[i], nil
	case name != "":
		return nil, fmt.Errorf("the topology has no pool %q", name)
	case len(t.Pools) > 1:
		return nil, errors.New("the fleet has several pools, so name one")
	case len(t.Pools) == 1:
		return &t.Pools[0], nil
	}
	return &Pool{}, nil
}

// copyTo returns a machine that has m's settings, with its own host and name wherever m has m's.
func (m Machine) copyTo(h Host, name string, port int) (next Machine, err error) {
	bind := func(key, addr, given string) string {
		switch ip := net.ParseIP(addr); {
		case given != "":
			return given
		case addr == m.Host:
			return h.Name
		case addr != "" && addr != "localhost" && !ip.IsLoopback() && !ip.IsUnspecified():
			err = fmt.Errorf(`%[1]s has the %[2]s %[3]s, which is its own. Give that of %[4]s after its name, as in "%[4]s %[2]s=ADDR"`, m.Name, key, addr, h.Name)
		}
		return addr
	}
	next = Machine{
		Name: name, Role: m.Role, Zone: h.Zone, Region: m.Region, Host: h.Name, Port: port,
		ListenHost: bind("listen_host", m.ListenHost, h.Listen), AdminHost: bind("admin_host", m.AdminHost, h.Admin),
		PublicCert: m.PublicCert, PublicKey: m.PublicKey, Chip: h.Chip, ChipCertificate: m.ChipCertificate,
	}
	if m.DataDir != "" {
		next.DataDir = path.Join(path.Dir(m.DataDir), name)
	}
	return next, err
}
