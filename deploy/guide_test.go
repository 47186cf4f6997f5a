package deploy

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
)

func TestGuide(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	s := newSite(t)
	s.launch()
	s.eventually(s.allShowAsReady)

	s.whileAsking("renew certificates", func() { s.renew(func() {}) })
	s.whileAsking("publish renewals", s.publishRenewals)
	s.whileAsking("upgrade", func() {
		s.restart(slices.DeleteFunc(slices.Clone(s.topology.Machines), func(m topology.Machine) bool { return m.Role == mtls.Platform })...)
	})
	s.whileAsking("replace a ledger replica", func() { s.replace("ledger-0b") })
	s.whileAsking("replace a witness", func() { s.replace("witness-3") })
	s.whileAsking("add seats", func() {
		m := s.add(topology.Machine{Name: "platform-new", Role: mtls.Platform, Seats: topology.Seats{6, 7}})
		s.provision("machines")
		s.start(m)
		s.blindlot("seat", "add", "--dir", s.path("operator"), "6-7")
		s.awaitReady(m)
		s.approve("--add-seats", "6-7")
		s.awaitLive(8)
	})
	s.whileAsking("add a shard", s.addShard)
	s.whileAsking("replace a log replica", func() { s.replace("log-2") })
	s.whileAsking("remove an issuer", func() { s.remove("issuer-3") })
	// Every other gateway stops, so questions are answered only if the relays have learnt of the new one.
	others := s.topology.With(mtls.Gateway)
	added := s.add(topology.Machine{Name: "gateway-new", Role: mtls.Gateway})
	s.provision("machines")
	s.start(added)
	s.awaitReady(added)
	for _, m := range others {
		s.servers.Kill(m.Name)
	}
	s.awaitLive(8)
}

// allShowAsReady fails unless the operator's folder, which has none of the relays' secrets, shows every relay, gateway and issuer as ready.
func (s *site) allShowAsReady() error {
	out := s.blindlot("status", "--dir", s.path("operator"), "--json")
	want := len(s.topology.With(mtls.Relay)) + len(s.topology.With(mtls.Gateway)) + len(s.topology.With(mtls.Issuer))
	if text := string(out); strings.Count(text, `"state":"ready"`) != want || !strings.Contains(text, `"problems":[]`) {
		return fmt.Errorf("status says %s", out)
	}
	return nil
}

// launch provisions a new fleet, starts it and publishes its first release.
func (s *site) launch() {
	s.provision("keys")
	s.provision("machines")
	for _, m := range slices.Backward(s.topology.Machines) {
		if m.Role == mtls.Ledger || m.Role == mtls.Log || m.Role == mtls.Witness {
			s.create(m)
		}
		s.start(m)
	}
	s.publish()
}

// publish logs and approves the first release, and waits until every seat serves it.
func (s *site) publish() {
	s.copyInto(s.path("operator", "secrets", "app", "approver.key"), s.path("app", "secrets", "app", "approver.key"))
	said := strings.Fields(string(s.blindlot("release", "publish", "--dir", s.path("operator"), "--binary", s.path("bin", "blindlot-node"))))
	s.approve("--add", said[len(said)-1], "--add-seats", "0-5")
	for _, m := range s.topology.Machines {
		s.awaitReady(m)
	}
	s.awaitLive(6)
}

// approve has the app team draft and sign an approval, and the operator log it.
func (s *site) approve(changes ...string) {
	proposal := s.path("app", "approval.json")
	// The relays may be a moment behind the log, and new seats a moment from being well.
	patiently := func(args ...string) {
		s.eventually(func() error {
			if out, err := exec.Command(s.path("bin", "blindlot"), args...).CombinedOutput(); err != nil {
				return fmt.Errorf("%w: %s", err, out)
			}
			return nil
		})
	}
	patiently(append([]string{"approval", "draft", "--config", s.path("app", "device.json"), "--out", proposal}, changes...)...)
	for _, key := range []string{"root-1.key", "root-3.key"} {
		s.blindlot("approval", "sign", "--key", s.path("app", "secrets", "app", key), proposal)
	}
	patiently("approval", "publish", "--dir", s.path("operator"), proposal)
}

func (s *site) awaitLive(seats int) {
	s.eventually(func() error {
		answer, err := s.phone().Ask(s.Context(), []byte("how many?"))
		if err == nil && answer.LiveSeats != seats {
			return fmt.Errorf("%d seats are live, not %d", answer.LiveSeats, seats)
		}
		return err
	})
}

// renew makes new certificates, calls deliver, and waits until a relay shows its new one.
func (s *site) renew(deliver func()) {
	root, err := rootfile.Load(s.path("app", "device.json"))
	s.must(err)
	relay, err := url.Parse(root.Relays[0])
	s.must(err)
	serial := func() string {
		c, err := tls.Dial("tcp", relay.Hostname()+":"+cmp.Or(relay.Port(), "443"), &tls.Config{RootCAs: root.CertPool()})
		s.must(err)
		defer c.Close()
		return c.ConnectionState().PeerCertificates[0].SerialNumber.String()
	}
	for _, m := range s.topology.Machines {
		resp, err := http.Get("http://" + m.AdminAddr() + "/metrics")
		s.must(err)
		if metrics, _ := io.ReadAll(resp.Body); !strings.Contains(string(metrics), "\nblindlot_certificate_expiry_timestamp_seconds ") {
			s.Errorf("%s does not say when its certificate runs out", m.Name)
		}
		resp.Body.Close()
	}
	old := serial()
	s.provision("machines", "--renew")
	deliver()
	s.eventually(func() error {
		if serial() == old {
			return errors.New("the relay still shows its old certificate")
		}
		return nil
	})
}

// publishRenewals renews without new keys. A story of the simulated fleet waits until servers have fetched theirs.
func (s *site) publishRenewals() {
	var said []byte
	for _, party := range []string{"relays", "operator"} {
		said = s.blindlot("certificates", "renew", "--topology", s.path("topology.json"), "--dir", s.path(party), "--party", party)
		s.copyInto(s.path("operator", "public", "relays"), s.path("relays", "public", "relays"))
	}
	if again := s.blindlot("certificates", "publish", "--dir", s.path("operator")); strings.Count(string(said), "Published") != 2 || string(again) != string(said) {
		s.Errorf("renewing said %q, and publishing %q", said, again)
	}
}

// replace kills a machine, and starts its successor at another address.
func (s *site) replace(name string) {
	s.servers.Kill(name)
	s.blindlot("topology", "replace", "--topology", s.path("topology.json"), name)
	var err error
	s.topology, err = topology.Load(s.path("topology.json"))
	s.must(err)
	m := &s.topology.Machines[slices.IndexFunc(s.topology.Machines, func(m topology.Machine) bool { return m.Name == name })]
	m.Port, m.DataDir = s.nextPort, m.DataDir+"-new"
	s.nextPort += m.Ports()
	s.provision("machines")
	if m.Generation > 0 {
		out, err := exec.Command(s.path("bin", "blindlot"), string(m.Role), "create", "--config", s.config(*m)).CombinedOutput()
		if err == nil || !strings.Contains(string(out), "is a replacement") {
			s.Fatalf("creating a replacement: %v: %s", err, out)
		}
	}
	s.start(*m)
	s.awaitReady(*m)
}

// remove takes a machine out of the topology, and leaves it running. Its peers must stop serving it.
func (s *site) remove(name string) {
	m, err := s.topology.Machine(name)
	s.must(err)
	s.topology.Machines = slices.DeleteFunc(s.topology.Machines, func(m topology.Machine) bool { return m.Name == name })
	s.provision("machines")
	s.eventually(func() error {
		resp, err := http.Get("http://" + m.AdminAddr() + "/readyz")
		s.must(err)
		defer resp.Body.Close()
		if resp.StatusCode == http.StatusOK {
			return fmt.Errorf("%s is still ready", name)
		}
		return nil
	})
}

func (s *site) addShard() {
	for _, name := range []string{"ledger-1a", "ledger-1b", "ledger-1c"} {
		s.add(topology.Machine{Name: name, Role: mtls.Ledger, Shard: 1})
	}
	s.topology.Controller.Shards = []uint16{0}
	s.provision("machines")
	for _, m := range s.topology.Replicas(1) {
		s.create(m)
		s.start(m)
	}
	for _, m := range s.topology.Replicas(1) {
		s.awaitReady(m)
	}
	s.topology.Controller.Shards = nil
	s.provision("machines")
	s.restart(s.topology.With(mtls.Log)...)
}
