package e2e

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"encoding/pem"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/deploy/cluster"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem"
)

var incidents = flag.Bool("incidents", false, "play the runbook's incidents under load, which takes minutes")

// playIncident begins a test that plays a row of "Incidents" in docs/operations/runbook.md while a crowd asks.
func playIncident(t *testing.T) {
	if !*incidents {
		t.Skip("needs -incidents")
	}
	takeTurn(t)
}

// startModelFleet returns a fleet whose seats serve a model, and a crowd that it has answered.
func startModelFleet(t *testing.T, seats int, model launch.Model) (*fleet, *crowd) {
	f := prepareFleet(t, seats, drainUnprepared)
	f.start("--node-config", configOf(t, model))
	f.awaitLive(seats)
	phones := f.crowd(forStandIn)
	phones.wantAllRight("before", oneRound)
	return f, phones
}

func TestIncidentABadReleaseHaltsInItsTrial(t *testing.T) {
	t.Parallel()
	for _, defect := range []string{"fails", "crawls", "garbles"} {
		t.Run(defect, func(t *testing.T) {
			playIncident(t)
			model := standIn(t)
			if defect == "garbles" { // The others must halt with no help from the release.
				model.Test.Questions = []launch.TestQuestion{{Ask: "a known question", Expect: "^Echo: a known"}}
			}
			model.Args = append(model.Args, "--defect", "none") // so that no release halts merely on an unknown flag
			f, phones := startModelFleet(t, 9, model)
			model.Args[len(model.Args)-1] = defect
			bad := f.publish(fmt.Sprintf(`{"model": %s}`, must(json.Marshal(model))))
			phones.wantAllRight("in the rollout", func() {
				rollout := spawn(t, command(t.Context(), "release", "rollout", "--dir", f.dir, bad), f.Path("rollout.txt"))
				select {
				case <-rollout.done:
				case <-time.After(5 * time.Minute):
				}
				code, p := rollout.stop(syscall.SIGKILL), f.status().Rollout
				if t.Logf("%d seats failed: %s", len(p.Failed), p.Reason); code != 1 || p.Phase != api.Halted || p.Moved > 0 {
					t.Errorf("the rollout exited %d: %+v", code, p)
				}
			})
			phones.wantAllRight("after", func() { f.awaitLive(9); oneRound() })
			f.audit()
		})
	}
}

func TestIncidentASlowNodeLeavesTheDrawWithinAMinute(t *testing.T) {
	playIncident(t)
	f, phones := startModelFleet(t, 9, standIn(t))
	must(f.client().Ask(t.Context(), []byte("slow down")))
	const slowAnswer = 9 * time.Second // four words
	if sum := phones.wantAllRight("in that minute", lasting(time.Minute)); sum.slowest < slowAnswer {
		t.Error("no question met the slow node")
	}
	if sum := phones.wantAllRight("after", lasting(20*time.Second)); sum.slowest >= slowAnswer {
		t.Error("questions still meet the slow node")
	}
}

func TestIncidentAReplicaOfFiveCrashesWhileAnotherIsInMaintenance(t *testing.T) {
	t.Parallel()
	for _, role := range []mtls.Role{mtls.Log, mtls.Ledger} {
		t.Run(string(role), func(t *testing.T) {
			playIncident(t)
			f := startFleetOf(t, topology.Size{Seats: 6, Shards: 1, Logs: 5, ShardReplicas: 5})
			phones, w := f.crowd(forBuiltIn), f.wire()
			phones.wantAllRight("before", oneRound)
			replicas := f.processes(role)
			crashes := max(0, slices.IndexFunc(replicas, func(p cluster.Process) bool { return p.Name == f.status().Leader }))
			crashed, maintained := replicas[crashes].Name, replicas[(crashes+1)%len(replicas)]

			spent, releases := f.spendAll(w, 10), []string{}
			for _, stage := range []struct {
				when string
				do   func()
			}{
				{"with one stopped", func() {
					ok(t, syscall.Kill(maintained.PID, syscall.SIGTERM))
					eventually(t, func() error { return unless(!alive(maintained.PID), "%s is alive", maintained.Name) })
				}},
				{"with a second crashed", func() { f.kill(crashed) }},
				{"with that one back", func() { f.restart(crashed) }},
				{"with both back", func() { f.restart(maintained.Name) }},
			} {
				phones.wantAllRight(stage.when, func() {
					stage.do()
					releases = append(releases, f.publish(fmt.Sprintf(`{"slots": %d}`, len(releases)+1)))
					oneRound()
				})
				spent = append(spent, f.spendAll(w, 10)...)
				f.wantRefused(w, problem.TokenSpent, spent)
			}
			f.wantReleases(releases...)
			f.audit()
		})
	}
}

// startFleetOf is startFleet for other numbers of servers than "blindlot up" chooses.
func startFleetOf(t *testing.T, size topology.Size) *fleet {
	f, top := newFleet(t), topology.Standard("incident", size)
	top.Development, top.DailyQuota = true, cluster.DevelopmentQuota
	ports := must(cluster.AssignPorts(top))
	ok(t, provision.All(f.Folder, top, provision.Options{}))
	ok(t, configfile.Save(f.Topology(), top))
	for _, m := range top.Machines {
		ok(t, cluster.CreateMachine(f.Folder, m))
	}
	ok(t, ports.Close())
	f.start("--no-restart")
	f.awaitLive(size.Seats)
	return f
}

func TestIncidentIssuersRestartWhileTheIdentityProviderIsDown(t *testing.T) {
	playIncident(t)
	f := prepareFleet(t, 6)
	keys := must(must(f.Accounts()).JWKS())
	var silent atomic.Bool
	provider := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if silent.Load() {
			<-r.Context().Done()
			return
		}
		w.Write(keys)
	}))
	t.Cleanup(provider.Close)
	top := must(topology.Load(f.Topology()))
	top.Accounts = &topology.Accounts{Issuer: account.DevelopmentIssuer, JWKSURL: provider.URL, Rules: account.Rules{Audience: account.DevelopmentAudience}}
	ok(t, provision.All(f.Folder, top, provision.Options{}))
	up := command(context.Background(), "up", "--dir", f.dir)
	up.Env = append(os.Environ(), "SSL_CERT_FILE="+writeTemp(t, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: provider.Certificate().Raw})))
	f.startWith(up)
	f.awaitLive(6)
	if !strings.Contains(string(must(os.ReadFile(f.Config("issuer-1")))), provider.URL) {
		t.Fatal("the issuers do not follow the provider")
	}
	phones := f.crowd(forBuiltIn)
	phones.wantAllRight("before", oneRound)

	silent.Store(true)
	phones.wantAllRight("with the provider silent", oneRound)
	for _, issuer := range f.processes(mtls.Issuer) {
		phones.wantAllRight("with "+issuer.Name+" restarted", func() { f.crashNode(issuer.Name); oneRound() })
	}

	// Only its peer can now give this issuer the provider's keys.
	ok(t, os.Remove(filepath.Join(f.Data(must(top.Machine("issuer-1"))), "provider-keys")))
	f.crashNode("issuer-1")
	eventually(t, func() error { _, err := f.admin("issuer-1", "/readyz"); return err })
}

func TestIncidentMeasuredFilesAreLinkedAndTouched(t *testing.T) {
	playIncident(t)
	model := standIn(t)
	f, phones := startModelFleet(t, 6, model)
	nodes, elsewhere := f.processes(mtls.Node), t.TempDir()
	running := func() int {
		nodes = slices.DeleteFunc(nodes, func(p cluster.Process) bool { return !alive(p.PID) }) // for good, since IDs are used again
		return len(nodes)
	}
	for _, script := range []string{`ln weights server "$0"`, `touch -ac server && touch "$0/old" && ln -f weights "$0/old"`} {
		phones.wantAllRight("after "+script, func() {
			change := exec.Command("sh", "-c", script, elsewhere)
			change.Dir = filepath.Dir(model.Server.Path)
			ok(t, change.Run())
			time.Sleep(35 * time.Second) // Platforms check twice a minute.
			if running() != 6 {
				t.Errorf("%d of 6 nodes still run", running())
			}
		})
	}
	sum := phones.during(func() {
		ok(t, os.WriteFile(filepath.Join(elsewhere, "old"), []byte("Evil:"), 0o600))
		eventually(t, func() error { return unless(running() == 0, "%d nodes outlive a write through a link", running()) })
		oneRound()
	})
	if t.Log("after a write:", sum); sum.wrong > 0 {
		t.Error("changed weights were served")
	}
}

// Each second of load stands for a minute in the alerts' rules.
func (s *scrapes) forMinutes(minutes int) func() {
	return func() {
		for range minutes {
			time.Sleep(time.Second)
			s.take()
		}
	}
}

func TestIncidentOneQuestionInTwoHundredFailsAndAnAlertFires(t *testing.T) {
	playIncident(t)
	f, phones := startModelFleet(t, 3, standIn(t))
	metrics := f.scrapesEvery(time.Minute)
	phones.wantAllRight("while all is well", metrics.forMinutes(15))
	metrics.wantFiring("QuestionsFailing", false)

	phones.question = func(n int) (question, answer string) {
		if n%200 == 1 {
			return "cut " + rand.Text(), ""
		}
		return forStandIn(n)
	}
	sum := phones.during(metrics.forMinutes(25))
	if t.Log("while the model breaks off some answers:", sum); sum.wrong > 0 || sum.asked-sum.right != (sum.asked+199)/200 {
		t.Error("other questions than those failed")
	}
	metrics.wantFiring("QuestionsFailing", true)
	if release := f.status().Releases[0]; release.Failed == 0 {
		t.Errorf("status counts no failure against the release: %+v", release)
	}
}

// A balancer forwards each TCP connection to a relay, after a header. It closes one with bytes unread, as many do.
type balancer struct{ header string }

const proxyHeader = "PROXY TCP4 192.0.2.1 192.0.2.2 50000 443\r\n"

func TestIncidentABalancerSendsTheProxyProtocolAndAnAlertFires(t *testing.T) {
	playIncident(t)
	f := startFleet(t, 3)
	metrics := f.scrapesEvery(time.Minute)
	f.crowdBehind(balancer{}).wantAllRight("behind plain balancers", metrics.forMinutes(5))
	metrics.wantFiring("RelayHandshakesFailing", false)

	sum := f.crowdBehind(balancer{header: proxyHeader}).during(metrics.forMinutes(8))
	if t.Log("with the PROXY protocol:", sum); sum.failed[blindlot.Offline] != sum.asked {
		t.Error("want every question to fail as offline")
	}
	metrics.wantFiring("RelayHandshakesFailing", true)
}

// behind puts a balancer in front of each server, and returns the balancers' URLs.
func (f *fleet) behind(b balancer, servers []string) (urls []string) {
	for _, url := range servers {
		l := must(net.Listen("tcp", "127.0.0.1:0"))
		f.t.Cleanup(func() { l.Close() })
		go b.serve(l, strings.TrimPrefix(url, "https://"))
		urls = append(urls, "https://"+l.Addr().String())
	}
	return urls
}

func (f *fleet) crowdBehind(b balancer) *crowd {
	phones := f.crowd(forBuiltIn)
	phones.config = f.phone().with(map[string]any{"relays": f.behind(b, f.root().Relays)}).config
	return phones
}

func (b balancer) serve(l net.Listener, server string) {
	for {
		phone, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			defer phone.Close()
			if relay, err := net.Dial("tcp", server); err == nil {
				defer relay.Close()
				go func() { io.Copy(phone, relay); phone.Close() }()
				io.Copy(relay, io.MultiReader(strings.NewReader(b.header), phone))
				io.Copy(io.Discard, phone)
			}
		}()
	}
}
