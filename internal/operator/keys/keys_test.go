package keys

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token/redeem"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var quiet = slog.New(slog.DiscardHandler)

// A site is real gateways' rings and a real coordinator on loopback, around a log that the test writes.
type site struct {
	*Coordinator
	t        *testing.T
	party    *mtlstest.Party
	machines []*machine
	files    mtls.Files // the coordinator's
	// configured is what the machines' configs list.
	configured []serve.Endpoint
	stopLog    func()

	mu      sync.Mutex
	logged  *manifest.Manifest
	changed chan struct{}
}

type machine struct {
	serve.Endpoint
	dir, seed config.Path
	ring      *Ring[*ohttp.PrivateKey]
	stop      func()
}

// newSite has one machine for each letter of zones. None is started.
func newSite(t *testing.T, zones string) *site {
	t.Parallel()
	s := &site{t: t, party: mtlstest.New(t), changed: make(chan struct{})}
	for i, zone := range zones {
		e := serve.Endpoint{Name: fmt.Sprint("gateway-", i), Zone: string(zone), Addr: mtlstest.FreeAddr(t)}
		s.machines = append(s.machines, &machine{Endpoint: e, dir: config.Path(t.TempDir())})
	}
	s.files = s.party.Files(mtls.Log, "log")
	s.Coordinator = NewCoordinator(mtls.Gateway, must(mtls.Load(s.files)), quiet)
	s.SetMachines(s.endpoints())
	s.stopLog = s.background(s.Run)
	return s
}

func (s *site) endpoints() (list []serve.Endpoint) {
	for _, m := range s.machines {
		list = append(list, m.Endpoint)
	}
	return list
}

func (s *site) background(jobs ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, job := range jobs {
		running.Go(func() { job(ctx) })
	}
	stop = func() { cancel(); running.Wait() }
	s.t.Cleanup(stop)
	return stop
}

func (s *site) start(indexes ...int) {
	for _, i := range indexes {
		m := s.machines[i]
		id := s.party.Identity(mtls.Gateway, m.Name)
		ring := must(OpenRing(Gateway, RingConfig{DataDir: m.dir, Seed: m.seed, Peers: s.configured, ID: id, Manifests: s.latest, Log: quiet}))
		m.ring = ring
		m.stop = s.background(ring.Run, func(ctx context.Context) { _ = serve.HTTP(ctx, m.Addr, id.ServerConfig(), ring.Handler()) })
	}
}

func (s *site) latest() (*manifest.Manifest, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.logged, s.changed
}

// publish logs a manifest whose key in use is the first, and returns the keys' names.
func (s *site) publish(keys ...Public) []Name {
	m := &manifest.Manifest{Gateway: manifest.GatewayKey{Epoch: keys[0].Epoch, Config: keys[0].Key}}
	for _, k := range keys[1:] {
		m.GatewayAccepted = append(m.GatewayAccepted, manifest.GatewayKey{Epoch: k.Epoch, Config: k.Key})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.changed)
	s.logged, s.changed = m, make(chan struct{})
	return Gateway.Listed(m)
}

func (s *site) eventually(what string, holds func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatal("never saw that " + what)
		}
	}
}

func (s *site) fresh(listed []Name, count int) (keys []Public) {
	s.t.Helper()
	s.eventually("keys were stored", func() bool { keys = s.Fresh(listed, count); return keys != nil })
	return keys
}

func (m *machine) files() []string {
	return must(filepath.Glob(filepath.Join(string(m.dir), "keys", "*")))
}

func (m *machine) file(key Public) string { return m.ring.folder.file(key.Name()) }

func (m *machine) stores(key Public) bool {
	secret, _ := os.ReadFile(m.file(key))
	h, err := Gateway.hold(secret, key.Epoch)
	return err == nil && bytes.Equal(h.public.Key, key.Key)
}

func TestAKeyIsOfferedOnlyOnceMostMachinesInTwoZonesStoreIt(t *testing.T) {
	for name, c := range map[string]struct {
		zones       string
		tooFew      []int
		makesEnough int
	}{
		"a minority":           {"abc", []int{0}, 1},
		"half":                 {"abab", []int{0, 1}, 2},
		"a majority, one zone": {"aab", []int{0, 1}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, c.zones)
			s.start(c.tooFew...)
			s.eventually("all that run store a candidate", func() bool {
				if s.Fresh(nil, 1) != nil {
					t.Fatal("the key was offered")
				}
				s.Coordinator.mu.Lock()
				defer s.Coordinator.mu.Unlock()
				return len(s.proposal.names) == 1 && s.census(s.proposal.names[0]).Holders == len(c.tooFew)
			})
			if s.Fresh(nil, 1) != nil {
				t.Fatal("the key was offered")
			}
			s.start(c.makesEnough)
			key := s.fresh(nil, 1)[0]
			for _, i := range append(c.tooFew, c.makesEnough) {
				if !s.machines[i].stores(key) {
					t.Errorf("machine %d does not store the key", i)
				}
			}
		})
	}
}

func TestAMachineThatCannotWriteDoesNotCount(t *testing.T) {
	s := newSite(t, "abc")
	s.start(0, 1)
	blocked := filepath.Join(string(s.machines[1].dir), "keys")
	must(0, os.WriteFile(blocked, nil, 0o600))
	s.eventually("the machine fetched a candidate", func() bool {
		if s.Fresh(nil, 1) != nil {
			t.Fatal("the key was offered")
		}
		return len(s.machines[1].ring.Keys().keys) > 0
	})
	must(0, os.Remove(blocked))
	if key := s.fresh(nil, 1)[0]; !s.machines[1].stores(key) {
		t.Error("the key was offered before the second machine stored it")
	}
}

func TestAMachineIsUnreadyUntilAPeerGivesItTheKey(t *testing.T) {
	s := newSite(t, "abc")
	s.start(0, 1)
	keys := s.fresh(nil, 2)
	names := s.publish(keys...)
	s.machines[0].stop()
	s.machines[1].stop()

	late := s.machines[2]
	s.start(2)
	late.ring.CatchUp(t.Context())
	if late.ring.Ready() {
		t.Fatal("a machine with no key is ready")
	}
	s.start(0) // from its disk alone
	s.eventually("the late machine has both keys", func() bool { return late.ring.Ready() && late.stores(keys[0]) && late.stores(keys[1]) })
	if key, _ := late.ring.Keys().Get(names[0]); !bytes.Equal(key.Config().Bytes(), keys[0].Key) {
		t.Error("it has another key than the logged one")
	}
}

func TestAMachineWhoseDiskHangsStillGetsNewKeys(t *testing.T) {
	s := newSite(t, "abc")
	s.start(0, 1, 2)
	hung := s.machines[2].ring
	s.eventually("the machine knows its peers", func() bool { return hung.peers.roster().Machines != nil })
	hung.folder.writing <- struct{}{} // as a write that never returns
	var listed []Name
	for range 3 {
		listed = s.publish(s.fresh(listed, 1)...)
		s.eventually("it followed the manifest", func() bool { return hung.followed.Load().inUse == listed[0] && hung.Ready() })
	}
}

func TestDamageIsMended(t *testing.T) {
	s := newSite(t, "ab")
	s.start(0, 1)
	key, m := s.fresh(nil, 1)[0], s.machines[0]
	s.publish(key)
	damage := func() { must(0, os.WriteFile(m.file(key), bytes.Repeat([]byte{7}, 32), 0o600)) }
	damage()
	s.eventually("a running machine mended its file", func() bool { return m.stores(key) })
	m.stop()
	damage()
	s.start(0)
	s.eventually("a restarted machine mended its file", func() bool { return m.stores(key) && m.ring.Ready() })
}

func TestAWrongSecretIsNeverTaken(t *testing.T) {
	s := newSite(t, "ab")
	s.start(0)
	right, wrong := must(Gateway.hold(bytes.Repeat([]byte{1}, 32), 1)), must(Gateway.hold(bytes.Repeat([]byte{2}, 32), 1))
	s.machines[0].ring.change(func(keys map[Name]held[*ohttp.PrivateKey]) { keys[right.public.Name()] = wrong })
	s.start(1)
	s.eventually("the first machine knows its peers", func() bool { return s.machines[0].ring.peers.roster().Machines != nil })
	ring := s.machines[1].ring
	ring.fetch(t.Context(), []Name{right.public.Name()}, s.endpoints()[:1])
	if n := len(ring.Keys().keys); n > 0 {
		t.Errorf("the second machine took %d keys", n)
	}
}

func TestEndedKeysAreErasedAndUnloggedOnesKept(t *testing.T) {
	s := newSite(t, "ab")
	s.start(0, 1)
	keys := s.fresh(nil, 3)
	coming := s.fresh(s.publish(keys...), 1)[0]
	s.publish(keys[1:]...)
	for _, m := range s.machines {
		s.eventually("the first key is erased", func() bool { return !slices.Contains(m.files(), m.file(keys[0])) })
		if _, held := m.ring.Keys().Get(keys[0].Name()); held || !m.stores(keys[1]) || !m.stores(keys[2]) || !m.stores(coming) {
			t.Errorf("%s stores %v", m.Name, m.files())
		}
	}
}

func TestOnlyAListedPeerGetsASecret(t *testing.T) {
	s := newSite(t, "ab")
	s.start(0, 1)
	names := s.publish(s.fresh(nil, 1)...)
	ask := func(role mtls.Role, name string) error {
		client := s.party.Identity(role, name).HTTPClient(mtls.Gateway)
		defer client.CloseIdleConnections()
		_, err := call[[]secret](t.Context(), client, nil, s.machines[0].Endpoint, secretsPath, names)
		return err
	}
	if err := ask(mtls.Gateway, "gateway-1"); err != nil {
		t.Fatal(err)
	}
	for _, role := range []mtls.Role{mtls.Log, mtls.Issuer, mtls.Relay, mtls.Operator} {
		if err := ask(role, "gateway-1"); !errors.Is(err, problem.Forbidden) {
			t.Errorf("a %s gets %v", role, err)
		}
	}
	s.SetMachines(s.endpoints()[:1])
	s.eventually("a removed gateway is refused", func() bool { return errors.Is(ask(mtls.Gateway, "gateway-1"), problem.Forbidden) })
}

func TestKeysOfTheFirstReleaseAreTakenOverEvenPastAWrongSeed(t *testing.T) {
	s := newSite(t, "abc")
	for i, m := range s.machines[:2] {
		m.seed = config.Path(filepath.Join(t.TempDir(), "seed"))
		must(0, os.WriteFile(string(m.seed), hex.AppendEncode(nil, bytes.Repeat([]byte{byte(i)}, 32)), 0o600))
	}
	old := Public{7, must(ohttp.DeriveKey([32]byte{}, 7)).Config().Bytes()}
	names := s.publish(old)
	s.start(0, 1, 2)
	for _, m := range s.machines {
		s.eventually(m.Name+" has the old key", func() bool { return m.ring.Ready() && m.stores(old) })
	}
	if next := s.fresh(names, 1)[0]; next.Epoch != 8 || bytes.Equal(next.Key, must(ohttp.DeriveKey([32]byte{}, 8)).Config().Bytes()) {
		t.Errorf("the key of epoch %d follows, and may come from the seed", next.Epoch)
	}
}

func TestNewKeysDifferFromListedOnesInTheirLastByte(t *testing.T) {
	s := newSite(t, "a")
	s.start(0)
	var listed []Name
	for range 2 {
		for _, key := range s.fresh(listed, 25) {
			listed = append(listed, key.Name())
		}
	}
	seen := map[byte]bool{}
	for _, name := range listed {
		seen[name.LastByte()] = true
	}
	if len(seen) != 50 {
		t.Errorf("50 keys have %d last bytes", len(seen))
	}
}

func TestATokenKeyOfTheFirstReleaseKeepsItsPublicHalf(t *testing.T) {
	h := must(Token.hold(must(Token.fromSeed([32]byte{1}, 3)), 3))
	derived := must(signer.Derive([32]byte{1}, 3)).Public()
	if err := redeem.Verify(derived, must(h.key.Mint(1))[0]); err != nil || !bytes.Equal(h.public.Key, derived.Bytes()) {
		t.Errorf("the stored key differs: %v", err)
	}
}

func FuzzTokenSecret(f *testing.F) {
	f.Add(must(Token.fromSeed([32]byte{1}, 3)))
	f.Fuzz(func(t *testing.T, secret []byte) {
		if h, err := Token.hold(secret, 3); err == nil && !bytes.Equal(h.key.Secret(), secret) {
			t.Fatal("the secret encodes differently")
		}
	})
}
