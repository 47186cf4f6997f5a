package provision

import (
	"bytes"
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/deploy/authority"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller"
	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
)

func provisioned(t *testing.T) (Folder, *topology.Topology) {
	t.Helper()
	top, f := small(), Folder(t.TempDir())
	must(t, All(f, top, Options{}))
	return f, top
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("want an error with %q, got %v", text, err)
	}
}

// identity returns a machine's identity as it is in its folder now.
func identity(t *testing.T, f Folder, name string) *mtls.Identity {
	t.Helper()
	in := func(file string) string { return f.Path(machineFile(name, file)) }
	m, err := fabricFiles(in(fabricCertFile), in("operator-ca.pem"), in("relays-ca.pem")).Read()
	must(t, err)
	id, err := mtls.New(m)
	must(t, err)
	return id
}

func admits(server, client *mtls.Identity) bool {
	near, far := net.Pipe()
	defer near.Close()
	defer far.Close()
	// A refusal's alert may have no reader.
	near.SetDeadline(time.Now().Add(time.Minute))
	go tls.Client(far, client.ClientConfig(server.Self())).Read(make([]byte, 1))
	return tls.Server(near, server.ServerConfig()).Handshake() == nil
}

func production() *topology.Topology {
	top := topology.Standard("test", topology.Size{Seats: 3})
	top.Spread([]string{"a.internal", "b.internal", "c.internal"}, 7000)
	top.Rehost(mtls.Relay, []string{"relays.example"}, 7000)
	top.Rehost(mtls.Witness, strings.Fields("w1 w2 w3 w4 w5 w6 w7"), 7000)
	top.Accounts = &topology.Accounts{Issuer: "i", Rules: account.Rules{Audience: "a"}, JWKSURL: "https://accounts.example/jwks"}
	return top
}

func TestProductionRefusesDevelopmentDefaults(t *testing.T) {
	for want, spoil := range map[string]func(*topology.Topology){
		`"accounts" is missing`:     func(top *topology.Topology) { top.Accounts = nil },
		"relay-1 shares the host":   func(top *topology.Topology) { top.Rehost(mtls.Relay, []string{"A.internal."}, 7000) },
		"witness-1 shares the host": func(top *topology.Topology) { top.Machines[0].Host, top.Machines[0].Port = "b.internal", 9000 },
		"with witness-2":            func(top *topology.Topology) { top.Rehost(mtls.Witness, []string{"w1"}, 7000) },
		"with relay-1":              func(top *topology.Topology) { top.Machines[0].Host, top.Machines[0].Port = "relays.example", 9000 },
	} {
		top, f := production(), Folder(t.TempDir())
		spoil(top)
		for _, p := range Parties(top) {
			wantError(t, Keys(f, top, p, Options{}), want)
		}
		if len(files(t, f)) > 0 {
			t.Errorf("%s: files were written", want)
		}
	}

	top, f := production(), Folder(t.TempDir())
	for _, p := range Parties(top) {
		must(t, Keys(f, top, p, Options{}))
	}
	for _, p := range Parties(top) {
		must(t, Machines(f, top, p, Options{}))
	}
	var shipped trustroot.Device
	must(t, config.Load(f.Device(), &shipped))
	if shipped.Development() || shipped.AccountToken != "" || shipped.MinApprovalSerial() != 1 {
		t.Errorf("a production device has %s", shipped.Extensions)
	}
	if _, err := rootfile.Load(f.Device()); err != nil || !shipped.RequireChatNames {
		t.Errorf("a production device has %+v, and tools read it with %v", shipped.Settings, err)
	}
	if _, err := drafting.WantedRoot(&shipped.Root, f.Device()); err != nil {
		t.Error(err)
	}
	// The app team may turn that off.
	shipped.RequireChatNames = false
	must(t, configfile.Save(f.Device(), shipped))
	must(t, Machines(f, top, App, Options{}))
	if must(t, config.Load(f.Device(), &shipped)); shipped.RequireChatNames {
		t.Error("provisioning has changed the app team's choice")
	}
	f = Folder(t.TempDir())
	must(t, All(f, top, Options{}))
	if must(t, config.Load(f.Device(), &shipped)); shipped.RequireChatNames {
		t.Error("a development device demands names")
	}
	if !shipped.Development() {
		t.Error("a fleet with every key in one folder is not marked")
	}
}

func TestMonthlyRunsKeepCertificatesValidThoughOneIsForgotten(t *testing.T) {
	for _, day := range []int{2, 17, 28} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(time.Date(2027, 6, day, 12, 0, 0, 0, time.UTC)))
			f, top := provisioned(t)
			for month := time.July; month < time.July+12; month++ {
				time.Sleep(time.Until(time.Date(2027, month, 1, 3, 0, 0, 0, time.UTC)))
				left := time.Until(identity(t, f, "gateway-1").Expiry())
				if forgotten := month == time.September; left < 0 || !forgotten && left < 30*24*time.Hour {
					t.Errorf("on %s the certificate has %s left", time.Now().UTC(), left)
				}
				if month != time.August {
					must(t, All(f, top, Options{}))
				}
			}
		})
	}
}

func TestARestoredFolderIsTheSameOrIsRefused(t *testing.T) {
	f, top := provisioned(t)
	restore := func(folders ...string) Folder {
		restored := Folder(t.TempDir())
		for _, folder := range folders {
			must(t, os.CopyFS(restored.Path(folder), os.DirFS(f.Path(folder))))
		}
		for n := 1; n <= rootKeys; n++ {
			must(t, os.Remove(string(restored.Secret(App, RootKeyFile(n)))))
		}
		return restored
	}
	onlySecrets := restore("secrets")
	for _, p := range Parties(top) {
		wantError(t, Keys(onlySecrets, top, p, Options{}), "was provisioned before")
		wantError(t, Machines(onlySecrets, top, p, Options{}), "is missing")
	}
	for _, record := range []string{"app/" + trustRootFile, "hardware/" + seatsFile, "operator/" + registerFile} {
		restored := restore("secrets", "public")
		must(t, os.Remove(restored.Path("public", record)))
		wantError(t, All(restored, top, Options{}), "was provisioned before")
	}
	other, _ := provisioned(t)
	for p, name := range map[Party]string{Operator: LogKeyFile, Hardware: AuthorityFile, Relays: caFile, "witness-1": WitnessKeyFile} {
		restored := restore("secrets", "public")
		must(t, os.Rename(string(other.Secret(p, name)), string(restored.Secret(p, name))))
		wantError(t, Keys(restored, top, p, Options{}), "restore the right ones")
	}

	whole := restore("secrets", "public")
	must(t, All(whole, top, Options{}))
	if paths := changed(files(t, Folder(f.Path("public"))), files(t, Folder(whole.Path("public")))); paths != nil {
		t.Errorf("a whole backup changed %v", paths)
	}
}

func TestAProposalBringsBackNoRemovedKey(t *testing.T) {
	f, top := provisioned(t)
	first, err := rootfile.Load(f.Device())
	must(t, err)
	second := *first
	second.Version = 2
	second.Approvers, second.RootKeys = []manifest.ApproverKey{{1}}, append([]manifest.OfflineKey{{2}}, first.RootKeys[1:]...)
	lineage := []*trustroot.Root{first, &second}

	top.MinLiveSeats = 4
	must(t, All(f, top, Options{}))
	third, err := drafting.WantedRoot(&second, f.Path(proposedRootFile))
	must(t, err)
	must(t, drafting.CheckNoneRestored(lineage, third))
	if changes := drafting.Changes(&second, third); changes != "min_live_seats" {
		t.Errorf("it changes %s", changes)
	}
	third, err = drafting.WantedRoot(&second, f.Device())
	must(t, err)
	wantError(t, drafting.CheckNoneRestored(lineage, third), first.RootKeys[0].String())
}

func TestAProposalKeepsABoughtRelaysAuthorityAndDropsARetiredOne(t *testing.T) {
	f, top := provisioned(t)
	inForce, err := rootfile.Load(f.Device())
	must(t, err)
	vendor, err := authority.New("A vendor")
	must(t, err)
	retired, err := authority.New(top.Fleet + " relays")
	must(t, err)
	want := inForce.TLSRoots + string(vendor.CertPEM)
	inForce.TLSRoots = want + string(retired.CertPEM)

	top.MinLiveSeats = 4
	must(t, All(f, top, Options{}))
	next, err := drafting.WantedRoot(inForce, f.Path(proposedRootFile))
	must(t, err)
	if next.TLSRoots != want {
		t.Errorf("got the authorities\n%s\nwant\n%s", next.TLSRoots, want)
	}
}

func TestRemovedAndReplacedMachinesAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, top := provisioned(t)
		all, gone := slices.Clone(top.Machines), []string{"issuer-3", "relay-3", "platform-4"}
		old := map[string]*mtls.Identity{"gateway-2": identity(t, f, "gateway-2")}
		for _, name := range gone {
			old[name] = identity(t, f, name)
		}
		// The first release kept no register.
		for _, pattern := range []string{"public/*/" + registerFile, "secrets/operator/*.published", "secrets/relays/*.published"} {
			paths, _ := filepath.Glob(f.Path(pattern))
			for _, path := range paths {
				must(t, os.Remove(path))
			}
		}
		top.Machines = slices.DeleteFunc(top.Machines, func(m topology.Machine) bool { return slices.Contains(gone, m.Name) })
		must(t, All(f, top, Options{}))
		must(t, top.Replace("gateway-2", ""))
		must(t, All(f, top, Options{}))
		check := func(good ...string) {
			t.Helper()
			log := identity(t, f, "log-1")
			for name, id := range old {
				if admits(log, id) {
					t.Errorf("the old %s is admitted", name)
				}
			}
			for _, name := range good {
				if !admits(log, identity(t, f, name)) {
					t.Errorf("%s is refused", name)
				}
			}
		}
		check("gateway-2", "issuer-1", "relay-1")
		top.Machines = append(top.Machines, slices.DeleteFunc(all, func(m topology.Machine) bool { return !slices.Contains(gone, m.Name) })...)
		must(t, All(f, top, Options{}))
		check(append(gone, "gateway-2")...)
	})
}

func TestATLSAuthorityRotatesWithNoStepThatCutsAMachineOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, top := provisioned(t)
		first := identity(t, f, "gateway-1")
		wantError(t, Advance(f, top, Operator, TLSAuthority, Activate, Options{}), "provision rotate")
		for _, stage := range []Stage{Introduce, Activate, Retire} {
			if stage == Activate {
				wantError(t, Advance(f, top, Operator, TLSAuthority, Retire, Options{}), "provision activate")
			}
			behind := identity(t, f, "relay-1")
			late := identity(t, f, "gateway-1")
			for range 2 { // A step may be repeated.
				must(t, Advance(f, top, Operator, TLSAuthority, stage, Options{}))
			}
			must(t, Machines(f, top, Relays, Options{}))
			if now := identity(t, f, "gateway-1"); !admits(now, behind) || !admits(now, late) || !admits(late, now) {
				t.Errorf("at stage %d, a machine with the last stage's folder is cut off", stage)
			}
		}
		if admits(identity(t, f, "log-1"), first) {
			t.Error("the retired authority is still trusted")
		}
	})
}

func TestTheDigestKeyRotatesOnlyAsItsEpochsClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, top := provisioned(t)
		step := func(stage Stage, current uint16, held ...uint16) {
			t.Helper()
			for range 2 {
				must(t, Advance(f, top, Operator, DigestKey, stage, withEpochsUnder(current)))
			}
			must(t, All(f, top, Options{}))
			var log controller.Config
			must(t, config.Load(f.Config("log-1"), &log))
			all := files(t, f)
			for id := range uint16(2) {
				listed := bytes.Contains(all[machineFile("gateway-1", configFile)], []byte(ledger.KeyFile(id)))
				if kept := all[machineFile("ledger-0a", ledger.KeyFile(id))] != nil; listed != slices.Contains(held, id) || kept != listed {
					t.Errorf("at stage %d, key %d is listed: %v, and kept: %v", stage, id, listed, kept)
				}
			}
			if log.Controller.DigestKey != current {
				t.Errorf("at stage %d, new epochs get key %d", stage, log.Controller.DigestKey)
			}
		}
		step(Introduce, 0, 0, 1)
		step(Activate, 1, 0, 1)
		time.Sleep(3 * 24 * time.Hour)
		wantError(t, Advance(f, top, Operator, DigestKey, Retire, withEpochsUnder(1)), "may be open until")
		time.Sleep(24 * time.Hour)
		step(Retire, 1, 1)
	})
}
