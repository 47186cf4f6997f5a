package deploy

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
)

// TestChart follows the manual's page on Kubernetes, with a namespace for each party.
func TestChart(t *testing.T) {
	if !isolate(t) {
		return
	}
	s, parties := newChartSite(t)
	defer s.showLogs()
	s.exec("go", "build", "-o", s.path("bin")+"/", "../cmd/blindlot-relay")
	s.startKubelet()
	start, store := s.manual("kubectl get services"), `deploy/helm/store-folders.sh "$NS" "$PARTY" "$D"`
	s.asEach(parties, s.manual("create=all"))
	s.asEach(parties, start)
	for _, m := range s.topology.With(mtls.Platform) {
		s.start(m)
	}
	s.publish()
	s.scrape("prometheus-kubernetes.yml")
	first := s.checkPods("VERSION")

	s.whileAsking("renew certificates", func() {
		s.renew(func() { s.asEach(parties, store) })
	})
	s.whileAsking("read the dashboards", func() {
		s.checkDashboards()
		s.eventually(func() error {
			_, err := s.query(relaysViewer, "sum(blindlot_relay_quic_handshakes_total) > 0")
			return err
		})
	})
	s.whileAsking("upgrade", func() {
		s.asEach(parties, `sed -i s/VERSION/next/ "$D/values.yaml"; `+start)
		if s.checkPods("VERSION") != first {
			s.Error("a pod was restarted before restart.sh ran")
		}
		s.asEach(parties[:3], `deploy/helm/restart.sh "$NS"`)
		for _, witness := range parties[3:] {
			s.as(witness, `deploy/helm/restart.sh "$NS"`)
		}
		upgraded := s.checkPods("next")
		if s.as("relays", `deploy/helm/restart.sh "$NS"`); s.checkPods("next") != upgraded {
			s.Error("restart.sh restarted a pod that was up to date")
		}
	})
	s.whileAsking("undo an upgrade that broke a group's later pods", func() {
		s.as("relays", `helm upgrade blindlot deploy/helm/blindlot -n "$NS" --reuse-values --set image=registry.test/blindlot-relay:bad
			deploy/helm/restart.sh "$NS"
			kubectl -n "$NS" annotate pod relay-2-0 relay-3-0 `+failProbes+`=yes
			kubectl -n "$NS" wait --for=condition=Ready=false pod relay-2-0 relay-3-0
			helm rollback blindlot -n "$NS"
			timeout 120 deploy/helm/restart.sh "$NS"`)
		s.checkPods("next")
	})
	s.whileAsking("restart servers that run and are not ready", func() {
		// While no successor can start, the second must keep its pod, which alone has the annotation.
		out := s.as("relays", `kubectl -n "$NS" annotate pod relay-2-0 relay-3-0 `+failProbes+`=yes
			kubectl -n "$NS" wait --for=condition=Ready=false pod relay-2-0 relay-3-0
			kubectl cordon $(kubectl get nodes -o name)
			timeout 10 deploy/helm/restart.sh "$NS" relay-2 relay-3 || true
			kubectl -n "$NS" get pod relay-3-0 -o jsonpath='kept={.metadata.annotations.`+failProbes+`}'
			kubectl uncordon $(kubectl get nodes -o name)
			timeout 120 deploy/helm/restart.sh "$NS" relay-2 relay-3`)
		if !strings.Contains(out, "kept=yes") {
			s.Errorf("two running servers of a group were stopped together:\n%s", out)
		}
		if out, err := s.tryAs("relays", `deploy/helm/restart.sh mistyped`); err == nil {
			s.Errorf("restart.sh succeeded in a namespace with no machines: %s", out)
		}
	})
	s.whileAsking("lose a disk", func() {
		s.as("operator", `kubectl -n "$NS" delete pvc/ledger-0b-generation-0 pod/ledger-0b-0; `+start)
		// The budget holds this back until the empty replica has caught up.
		s.as("operator", `deploy/helm/restart.sh "$NS" ledger-0a`)
	})
	s.checkBudgets()
	if out, _ := s.tryAs("operator", s.manual("create=all")); !strings.Contains(out, "has been started before") {
		s.Errorf("creating a running fleet again: %s", out)
	}
	if out := s.as("witness-1", `helm uninstall blindlot -n "$NS" >/dev/null; kubectl get pvc -n "$NS"`); !strings.Contains(out, "Bound") {
		s.Errorf("the disk did not outlast its release: %s", out)
	}
}

// newChartSite takes the manual's first three steps. It returns the parties that run servers: operator, relays and then witnesses.
func newChartSite(t *testing.T) (*site, []string) {
	s := newSite(t)
	s.must(os.CopyFS(s.path("deploy", "helm"), os.DirFS("helm")))
	s.must(configfile.Save(s.path("topology.json"), s.topology))
	s.as("", s.manual("draft.json"))
	var err error
	s.topology, err = topology.Load(s.path("topology.json"))
	s.must(err)
	for i := range s.topology.Machines {
		if m := &s.topology.Machines[i]; m.Role != mtls.Platform {
			m.DataDir = "/var/lib/blindlot/" + m.Name
		}
	}
	s.provision("keys")
	s.provision("machines")

	parties := []string{"operator", "relays"}
	for _, m := range s.topology.With(mtls.Witness) {
		parties = append(parties, m.Name)
	}
	for _, party := range parties {
		values := s.manual("image:")
		if party == "relays" {
			values = strings.Replace(values, "/blindlot:", "/blindlot-relay:", 1) + "  type: Headless\n"
		}
		s.must(os.WriteFile(s.path(party, "values.yaml"), []byte(values), 0o600))
	}
	s.startControlPlane()
	s.asEach(parties, s.manual("kubectl create namespace"))
	return s, parties
}

// asEach has the parties run a script at the same time.
func (s *site) asEach(parties []string, script string) {
	s.Helper()
	var all errgroup.Group
	for _, party := range parties {
		all.Go(func() error {
			_, err := s.tryAs(party, script)
			return err
		})
	}
	s.must(all.Wait())
}

// checkPods sees that each machine has a pod in its zone, whose image has the tag. It returns their UIDs.
func (s *site) checkPods(tag string) (uids string) {
	s.Helper()
	pods, err := list[pod]("pods?labelSelector=!job-name")
	s.must(err)
	if want := len(s.topology.Machines) - len(s.topology.With(mtls.Platform)); len(pods) != want {
		s.Errorf("there are %d pods for %d machines", len(pods), want)
	}
	for _, p := range pods {
		m, err := s.topology.Machine(p.Metadata.Labels["blindlot/machine"])
		s.must(err)
		if image := p.Spec.Containers[0].Image; !strings.HasPrefix(p.Spec.NodeName, nodeZones[m.Zone]) || !strings.HasSuffix(image, ":"+tag) {
			s.Errorf("%s of %s runs %s on %s", m.Name, m.Zone, image, p.Spec.NodeName)
		}
		uids += p.Metadata.UID
	}
	return uids
}

// checkBudgets sees that one pod of each group may be evicted, and none while another is not ready.
func (s *site) checkBudgets() {
	for _, c := range []struct{ party, sick, other string }{
		{"operator", "ledger-0a", "ledger-0b"}, {"operator", "log-1", "log-2"}, {"operator", "gateway-1", "gateway-2"},
		{"operator", "issuer-1", "issuer-2"}, {"relays", "relay-1", "relay-2"},
	} {
		evict := func() error {
			return callAPI(http.MethodPost, "namespaces/"+c.party+"/pods/"+c.other+"-0/eviction?dryRun=All",
				`{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "`+c.other+`-0"}}`, nil)
		}
		s.eventually(evict)
		s.as(c.party, `kubectl -n "$NS" annotate pod `+c.sick+"-0 "+failProbes+"=yes")
		s.eventually(func() error {
			if reply := fmt.Sprint(evict()); !strings.Contains(reply, "disruption budget") {
				return fmt.Errorf("evicting %s while %s is not ready: %s", c.other, c.sick, reply)
			}
			return nil
		})
	}
}
