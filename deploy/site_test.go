package deploy

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/deploy/cluster"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/supervisor"
	"larchmere.example/blindlot/internal/deploy/topology"
)

// A site is a deployment on loopback, in which each party and each machine has a folder of its own.
type site struct {
	*testing.T
	root     string
	topology *topology.Topology
	nextPort int
	servers  *supervisor.Supervisor
}

func newSite(t *testing.T) *site {
	s := &site{T: t, root: t.TempDir()}
	s.exec("go", "build", "-o", s.path("bin")+"/", "../cmd/blindlot", "../cmd/blindlot-node")
	text := s.blindlot("topology", "--fleet", "guide", "--development", "--nodes", "6", "--shards", "1", "--data-root", s.path("data"))
	s.must(os.WriteFile(s.path("topology.json"), text, 0o600))
	var err error
	s.topology, err = topology.Load(s.path("topology.json"))
	s.must(err)

	s.topology.DailyQuota = cluster.DevelopmentQuota

	// A made-up last machine claims ports for those that the test adds.
	n := len(s.topology.Machines)
	s.topology.Machines = append(s.topology.Machines, topology.Machine{Host: "127.0.0.1", Seats: make(topology.Seats, 40)})
	ports, err := cluster.AssignPorts(s.topology)
	s.must(err)
	s.nextPort, s.topology.Machines = s.topology.Machines[n].Port, s.topology.Machines[:n]
	s.servers, err = supervisor.New(supervisor.Options{})
	s.must(err)
	t.Cleanup(func() { s.servers.Close(0); ports.Close() })
	return s
}

func (s *site) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) path(elem ...string) string {
	return filepath.Join(append([]string{s.root}, elem...)...)
}

func (s *site) exec(name string, args ...string) []byte {
	s.Helper()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(s.Context(), name, args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		s.Fatalf("%s: %v\n%s", cmd, err, &stderr)
	}
	return out
}

func (s *site) blindlot(args ...string) []byte {
	s.Helper()
	return s.exec(s.path("bin", "blindlot"), args...)
}

func (s *site) eventually(check func() error) {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	s.must(cluster.Await(ctx, check))
}

// copyInto copies a folder as rsync would, renaming each file into place.
func (s *site) copyInto(to, from string) {
	s.must(filepath.WalkDir(from, func(path string, d os.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			return err
		}
		target := to + path[len(from):]
		data, err := os.ReadFile(path)
		s.must(err)
		s.must(os.MkdirAll(filepath.Dir(target), 0o700))
		s.must(os.WriteFile(target+".new", data, 0o600))
		return os.Rename(target+".new", target)
	}))
}

// provision has each party run a step and send out its public files and its machines' folders.
func (s *site) provision(step string, flags ...string) {
	s.must(configfile.Save(s.path("topology.json"), s.topology))
	parties := provision.Parties(s.topology)
	for _, p := range parties {
		dir := s.path(string(p))
		s.blindlot(slices.Concat([]string{"provision", step, "--topology", s.path("topology.json"), "--dir", dir, "--party", string(p)}, flags)...)
		for _, other := range parties {
			s.copyInto(s.path(string(other), "public", string(p)), filepath.Join(dir, "public", string(p)))
		}
		if _, err := os.Stat(filepath.Join(dir, "machines")); err == nil {
			s.copyInto(s.path("etc"), filepath.Join(dir, "machines"))
		}
	}
}

func (s *site) config(m topology.Machine) string { return s.path("etc", m.Name, "config.json") }

// add puts a machine in the topology.
func (s *site) add(m topology.Machine) topology.Machine {
	m.Host, m.Port, m.Zone, m.DataDir = "127.0.0.1", s.nextPort, "zone-1", s.path("data", m.Name)
	s.nextPort += m.Ports()
	s.topology.Machines = append(s.topology.Machines, m)
	return m
}

func (s *site) create(m topology.Machine) {
	s.blindlot(string(m.Role), "create", "--config", s.config(m))
}

func (s *site) start(m topology.Machine) {
	s.must(s.servers.Start(supervisor.Spec{
		Name: m.Name, Log: s.path(m.Name + ".log"), Argv: []string{s.path("bin", "blindlot"), string(m.Role), "--config", s.config(m)},
	}))
}

func (s *site) awaitReady(m topology.Machine) {
	s.Helper()
	s.eventually(func() error {
		resp, err := http.Get("http://" + m.AdminAddr() + "/readyz")
		if err != nil {
			log, _ := os.ReadFile(s.path(m.Name + ".log"))
			return fmt.Errorf("%s: %w\n%s", m.Name, err, log[max(0, len(log)-1000):])
		}
		defer resp.Body.Close()
		if why, _ := io.ReadAll(resp.Body); resp.StatusCode != http.StatusOK {
			return fmt.Errorf("%s: %s", m.Name, why)
		}
		return nil
	})
}

// restart takes the machines one at a time.
func (s *site) restart(machines ...topology.Machine) {
	for _, m := range machines {
		pid, running := s.servers.PID(m.Name)
		if !running {
			s.Fatalf("%s has died", m.Name)
		}
		s.must(syscall.Kill(pid, syscall.SIGTERM))
		s.eventually(func() error {
			if _, running := s.servers.PID(m.Name); running {
				return fmt.Errorf("%s does not stop", m.Name)
			}
			return nil
		})
		s.start(m)
		s.awaitReady(m)
	}
}

func (s *site) phone() *blindlot.Client {
	cfg, err := blindlot.LoadConfig(s.path("app", "device.json"))
	s.must(err)
	client, err := blindlot.New(cfg, blindlot.Options{Storage: blindlot.MemoryStorage()})
	s.must(err)
	s.Cleanup(func() { client.Close() })
	return client
}

// whileAsking runs work while phones ask without a pause. Every question must be answered.
func (s *site) whileAsking(what string, work func()) {
	var done atomic.Bool
	var phones sync.WaitGroup
	defer phones.Wait()
	defer done.Store(true)
	for range 3 {
		client := s.phone()
		phones.Go(func() {
			for n := 0; n == 0 || !done.Load(); n++ {
				ctx, cancel := context.WithTimeout(s.Context(), 30*time.Second)
				_, err := client.Ask(ctx, fmt.Append(nil, what, n))
				if cancel(); err != nil {
					s.Errorf("%s: question %d: %v", what, n, err)
					return
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	began := time.Now()
	work()
	s.Logf("%s: %v", what, time.Since(began).Round(time.Millisecond))
}
