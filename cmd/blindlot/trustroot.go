package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/audit/monitor"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/operator/controller"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/manifest/signers"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
	"larchmere.example/blindlot/internal/verify/view"
)

func init() {
	register(command{name: "trust-root show", usage: "--config F", summary: "Print the trust root in force", run: showRoot})
	register(command{
		name: "trust-root draft", usage: "--config F --from NEXT --out PROPOSAL [--restore-removed-keys]",
		summary: "Draft the successor of the trust root in force", run: draftRoot,
	})
	register(command{
		name: "trust-root sign", usage: "--key K PROPOSAL",
		summary: "Add one offline key's signature to a draft; needs no network", run: signRoot,
	})
	registerOperator("trust-root publish", "", "PROPOSAL", "Log a signed successor of the trust root, which puts it in force",
		func(*flag.FlagSet) operatorFunc { return publishRoot })
}

const rootConfigUsage = "a `file` with any version of the trust root, such as device.json"

// newestSnapshot returns the log's newest manifest. It refuses one that is too
// old for phones, since what is drafted from that could undo later changes.
func newestSnapshot(ctx context.Context, configFile string) (*view.Snapshot, error) {
	shipped, err := rootfile.Load(configFile)
	if err != nil {
		return nil, err
	}
	s, err := monitor.Newest(ctx, shipped, provision.RelaysAuthority(configFile))
	if err != nil {
		return nil, err
	}
	if !mirror.QuorumWithin(s, s.Root().ManifestAge(), time.Now()) {
		return nil, fmt.Errorf("the relays' newest checkpoint was cosigned at %s: check the log, and this machine's clock", s.Time().UTC().Format(time.RFC3339))
	}
	return s, nil
}

func showRoot(ctx context.Context, args []string) error {
	fs := newFlags("trust-root show")
	configFile := fs.String("config", "", rootConfigUsage)
	if err := parseOnlyFlags(fs, args, "config"); err != nil {
		return err
	}
	s, err := newestSnapshot(ctx, *configFile)
	if err != nil {
		return err
	}
	// An app that ships this root accepts no approval older than today's, and none without pools if that has them.
	root := *s.Root()
	if a := s.Manifest().Approval; root.CheckApproval(a) == nil {
		drafting.SetMinApprovalSerial(&root, a.Serial)
		if a.HasPools() {
			drafting.DemandPools(&root)
		}
	}
	// It also keeps the app's settings, but for one user's account.
	device, err := rootfile.LoadDevice(*configFile)
	if err != nil {
		return err
	}
	device.Root, device.AccountToken = root, ""
	out := json.NewEncoder(os.Stdout)
	out.SetIndent("", "  ")
	return out.Encode(device)
}

func draftRoot(ctx context.Context, args []string) error {
	fs := newFlags("trust-root draft")
	configFile := fs.String("config", "", rootConfigUsage)
	from := fs.String("from", "", "a `file` with the wanted trust root; its version is set for you")
	out := fs.String("out", "", "the `file` to write")
	restore := fs.Bool("restore-removed-keys", false, "allow keys that an earlier version removed")
	if err := parseOnlyFlags(fs, args, "config", "from", "out"); err != nil {
		return err
	}
	s, err := newestSnapshot(ctx, *configFile)
	if err != nil {
		return err
	}
	root := s.Root()
	next, err := drafting.WantedRoot(root, *from)
	if err != nil {
		return err
	}
	if err := drafting.CheckNoneRestored(s.Lineage(), next); err != nil && !*restore {
		return fmt.Errorf("%s: %w\nIf that is meant, give --restore-removed-keys", *from, err)
	}
	successor, err := drafting.Successor(root, next)
	if err != nil {
		return fmt.Errorf("%s: %w", *from, err)
	}
	if err := checkWayToViews(ctx, root, next); err != nil {
		return fmt.Errorf("%s would strand installed apps, since they could get no view under its relays, views and tls_roots:\n%w", *from, err)
	}
	if err := (drafting.Proposal{Successor: successor, Root: next}).Save(*out); err != nil {
		return err
	}
	fmt.Printf("Version %d changes %s. It needs %d of the %d offline keys.\n", next.Version, drafting.Changes(root, next), root.RootThreshold, len(root.RootKeys))
	return nil
}

// checkWayToViews fetches a view as a phone under next would. One that cannot will never learn of a root that mends that.
func checkWayToViews(ctx context.Context, inForce, next *trustroot.Root) error {
	phone := *inForce
	phone.Relays, phone.Extensions, phone.TLSRoots = next.Relays, next.Extensions, next.TLSRoots
	if _, err := monitor.Newest(ctx, &phone); err != nil {
		return err
	}
	// An app may allow only one region. One that is new has no apps yet, and one that is down now must not hold up a root that leaves it as it is.
	before := inForce.Regions()
	for place, region := range next.Regions() {
		if place > 0 { // The first region stays the same one under any name.
			place = slices.IndexFunc(before, func(old trustroot.Region) bool { return old.Name == region.Name })
		}
		if place < 0 {
			continue
		}
		same := slices.Equal(before[place].ViewSources(), region.ViewSources())
		if same && next.TLSRoots == inForce.TLSRoots {
			continue
		}
		_, err := monitor.Newest(ctx, drafting.WithOnlyViewsOf(*inForce, region, next.TLSRoots))
		if err != nil && same {
			if _, down := monitor.Newest(ctx, drafting.WithOnlyViewsOf(*inForce, region, inForce.TLSRoots)); down != nil {
				continue
			}
		}
		if err != nil {
			return fmt.Errorf("region %q: %w", region.Name, err)
		}
	}
	return nil
}

// parseSigning returns the key and the file that a signing command names.
func parseSigning(name string, args []string) (signer signers.OfflineSigner, file string, err error) {
	fs := newFlags(name)
	keyFile := fs.String("key", "", "the offline key's `file`")
	args, err = parseFlags(fs, args)
	if err != nil {
		return signer, "", err
	}
	if *keyFile == "" || len(args) != 1 {
		return signer, "", usageError("give --key and one PROPOSAL")
	}
	seed, err := config.Secret(config.Path(*keyFile))
	return signers.NewOfflineSigner(seed), args[0], err
}

func signRoot(_ context.Context, args []string) error {
	signer, file, err := parseSigning("trust-root sign", args)
	if err != nil {
		return err
	}
	p, err := drafting.LoadProposal(file)
	if err != nil {
		return err
	}
	drafting.SignSuccessor(p.Successor, p.Root.Fleet, signer)
	if err := p.Save(file); err != nil {
		return err
	}
	fmt.Printf("Key %s signed version %d for fleet %s. Signatures so far: %d.\n", signer.Key(), p.Root.Version, p.Root.Fleet, len(p.Successor.Endorsements))
	return nil
}

// rootPatience covers a log that was just restarted with new keys or witnesses,
// and has yet to have its checkpoint cosigned again.
const rootPatience = 15 * time.Second

// checkReplicas names a log replica whose checkpoints phones would refuse under next. One that
// is down reads its folder when it starts, and gives way as leader if that does not fit.
func checkReplicas(ctx context.Context, op *api.Operator, next *trustroot.Root) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	var asking sync.WaitGroup
	replicas := askAll[log.Status](ctx, &asking, op, mtls.Log, op.Config.Logs)
	asking.Wait()
	for _, r := range replicas {
		if r.Status == nil || r.Status.Signing == nil {
			continue
		}
		if err := controller.CheckSigning(next, *r.Status.Signing); err != nil {
			return fmt.Errorf("%s: %w. Restart it with a config that fits", r.Name, err)
		}
		for _, w := range next.Witnesses {
			if !slices.Contains(r.Status.Signing.Witnesses, w) {
				return fmt.Errorf("%s does not ask the witness %s. Give it a config that does", r.Name, w.Name())
			}
		}
	}
	return nil
}

func publishRoot(ctx context.Context, op *api.Operator, args []string) error {
	p, err := drafting.LoadProposal(args[0])
	if err != nil {
		return err
	}
	entry, err := logentry.Marshal(p.Successor)
	if err != nil {
		return err
	}
	// A logged root cannot be called back, so one that would stop every phone is refused here.
	ready, cancel := context.WithTimeout(ctx, rootPatience)
	defer cancel()
	if err := mirror.AwaitFit(ready, op.Config.Logs, op.Identity, p.Root); err != nil {
		return fmt.Errorf("nothing was logged, since phones would refuse the log under version %d: %w", p.Root.Version, err)
	}
	if err := checkReplicas(ctx, op, p.Root); err != nil {
		return fmt.Errorf("nothing was logged, since any replica may lead, and version %d does not fit %w", p.Root.Version, err)
	}
	if err := op.AmendForRoot(ready, p.Root); err != nil && !errors.Is(err, api.ErrNoOfflineKeys) {
		return err
	}
	logged, err := inTime(ctx, op.PublishRoot, entry)
	if err != nil {
		return err
	}
	fmt.Printf("Version %d of the trust root is in force, as log entry %d.\n", p.Root.Version, logged.Index)
	return nil
}
