package drill

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/drill/check"
	"larchmere.example/blindlot/drill/direct"
	"larchmere.example/blindlot/drill/hostile"
	"larchmere.example/blindlot/drill/load"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/report"
	"larchmere.example/blindlot/drill/rig"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/relay"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/patient"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
	"larchmere.example/blindlot/internal/wire/token"
)

// A shareOrder is what a host tells a process that it starts to play a share.
type shareOrder struct {
	Layout  string // the file
	Index   int
	Clock   clock
	Folder  string // the deployment's
	Profile string // takes profiles, if set
	OldView []byte // that stale phones remember
	// Salvage says that the share has died. This process only judges what it had recorded.
	Salvage bool
}

// A share plays its part of the load, completes its history and judges it.
type share struct {
	shareOrder
	layout  *Layout
	plan    *workload.Plan
	folder  provision.Folder
	config  *blindlot.Config
	root    *trustroot.Root
	history *record.Writer
	ended   map[record.ID]bool // in a salvage, the questions that the history has
}

func playShare(ctx context.Context, order shareOrder) (err error) {
	s := &share{shareOrder: order, folder: provision.Folder(order.Folder)}
	s.Clock = s.Clock.steady()
	if s.layout, s.plan, err = loadLayout(order.Layout); err != nil {
		return err
	}
	if s.config, err = blindlot.LoadConfig(s.folder.Device()); err != nil {
		return err
	}
	if s.root, err = rootfile.Load(s.folder.Device()); err != nil {
		return err
	}
	part := sharePart(s.Index)
	history, play := s.layout.history(part), s.playLoad
	if s.Salvage {
		history, play = s.layout.history(part+"-salvaged"), s.salvage
	}
	if s.history, err = record.Create(history); err != nil {
		return err
	}
	if err = play(ctx); err == nil {
		s.gatherNotes(ctx)
		s.readLog(ctx)
	}
	if err := errors.Join(err, s.history.Close()); err != nil {
		return err
	}
	sum, err := report.Summarize(s.plan, history, part, s.layout.parts())
	if err != nil {
		return err
	}
	judge := check.Run
	if s.layout.Programs != "" {
		judge = check.RunWithoutNotes
	}
	verdict, err := judge(history)
	if err != nil {
		return err
	}
	sum.Promises, sum.Prefixes = verdict.Findings, verdict.Prefixes
	return sum.Save(s.layout.summary(s.Index))
}

func (s *share) playLoad(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	host, root := s.layout.Hosts[slices.IndexFunc(s.layout.Hosts, s.local)], *s.root
	if host.Relays != nil {
		root.Relays = host.Relays
	}
	opts := load.Options{
		Plan: s.plan, Share: s.layout.share(s.Index), Start: s.Clock.Start,
		OnHost:  len(host.Shares),
		History: s.history, Config: s.config, Root: &root, Expired: s.expiredTokens(), Ahead: s.watchClocks(ctx),
	}
	s.history.Add(&record.Run{
		Start: s.Clock.Agreed, Share: record.Share{Index: s.Index, Count: opts.Share.Count},
		Nodes: s.plan.Scale.Nodes, Floor: s.root.MinLiveSeats, Compromised: seatNumbers(s.plan.Compromised()),
	})
	if err := s.recordReleases(); err != nil {
		return err
	}
	accounts, err := s.folder.Accounts()
	if err != nil {
		return err
	}
	if opts.Stale, err = s.staleMemory(); err != nil {
		return err
	}
	opts.Account = func(name string) (string, error) { return accounts.Mint(name, time.Now().Add(time.Hour)) }
	if s.layout.Shortcut && opts.Share.Light() {
		if opts.Shortcut, err = s.shortcut(); err != nil {
			return err
		}
	}
	var adversary sync.WaitGroup
	if s.Index < s.plan.Scale.TargetedDevices && !opts.Share.Light() {
		a, err := s.arm()
		if err != nil {
			return err
		}
		opts.Intercept = a.Intercept
		adversary.Go(func() { a.Run(ctx) })
	}
	g, err := load.New(opts)
	if err != nil {
		return err
	}
	go sendTallies(ctx, s.Clock, g, os.Stdout)
	var sampling sync.WaitGroup
	if s.Profile != "" {
		sampling.Go(func() { err = s.profile(ctx) })
	}
	sampling.Go(func() { sampleUsage(ctx, s.Clock, s.plan, s.history, func() map[string]rig.Usage { return nil }) })
	if err := g.Run(ctx); err != nil {
		return err
	}
	sampling.Wait()
	adversary.Wait()
	return err
}

// shortcut borrows the first relay's identity and its list of gateways.
func (s *share) shortcut() (*load.Shortcut, error) {
	t, err := topology.Load(s.folder.Topology())
	if err != nil {
		return nil, err
	}
	var cfg relay.Config
	if err := config.Load(s.folder.Config(t.With(mtls.Relay)[0].Name), &cfg); err != nil {
		return nil, err
	}
	id, err := mtls.Load(cfg.TLS)
	return &load.Shortcut{Relay: id, Gateways: cfg.Gateways}, err
}

// arm returns the adversary of this share's targeted devices.
func (s *share) arm() (*hostile.Adversary, error) {
	client := newLogClient(s.root)
	// HTTP/1.1 would close a connection with each request that a target gives up.
	kept := transport.NewStandard(s.root.CertPool())
	kept.Protocols = new(http.Protocols)
	kept.Protocols.SetHTTP2(true)
	kept.TLSClientConfig.NextProtos, kept.IdleConnTimeout = []string{"h2"}, 0
	return hostile.New(hostile.Options{
		Plan: s.plan, ShareIndex: s.Index, Start: s.Clock.Start, History: s.history, Folder: s.folder, Root: s.root, HTTP: client,
		Kept: &http.Client{Transport: patient.Transport{Transport: kept}, Timeout: client.Timeout},
		ReadLog: func(ctx context.Context) ([][]byte, error) {
			_, entries, err := direct.ReadLog(ctx, client.Transport, s.root, s.Index)
			return entries, err
		},
	})
}

func (s *share) recordReleases() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	binary, err := os.ReadFile(cmp.Or(s.layout.program("blindlot-node"), self))
	for _, r := range s.layout.releases(s.plan, binary) {
		s.history.Add(r)
	}
	return err
}

// expiredTokens mints tokens under a key that the manifest does not list. A gateway keeps nothing of
// a retired key, so to it the two are the same.
func (s *share) expiredTokens() func() (token.Token, error) {
	retired := sync.OnceValues(signer.Generate)
	if s.plan.Tokens.Expired > 0 {
		go retired() //nolint:errcheck // slow, so begun early; the first use gets its error
	}
	return func() (token.Token, error) {
		key, err := retired()
		if err != nil {
			return token.Token{}, err
		}
		tokens, err := key.Mint(1)
		if err != nil {
			return token.Token{}, err
		}
		return tokens[0], nil
	}
}

// profile writes a profile of the scored time's CPU, and one of the heap at its end.
func (s *share) profile(ctx context.Context) error {
	var cpu, heap bytes.Buffer
	if err := errors.Join(s.Clock.sleep(ctx, 0), pprof.StartCPUProfile(&cpu), s.Clock.sleep(ctx, s.plan.DurationS)); err != nil {
		return err
	}
	pprof.StopCPUProfile()
	name := filepath.Join(s.Profile, sharePart(s.Index))
	return errors.Join(pprof.WriteHeapProfile(&heap), os.MkdirAll(s.Profile, 0o755),
		os.WriteFile(name+".cpu.pprof", cpu.Bytes(), 0o644), os.WriteFile(name+".heap.pprof", heap.Bytes(), 0o644))
}

// local reports whether this share runs on h.
func (s *share) local(h Host) bool { return slices.Contains(h.Shares, s.Index) }
