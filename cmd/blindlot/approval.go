package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/trials"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/view"
)

// An approval or a trial lasts whole days.
const day, mostDays = 24 * time.Hour, 366

func init() {
	register(command{name: "approval show", usage: "--config F", summary: "Print the seats and releases that the app team has approved", run: showApproval})
	register(command{
		name: "approval draft", usage: "--config F --out PROPOSAL [--pool NAME] [--add M] [--drop M] [--add-seats S] [--drop-seats S] [--days N] [--trial M --trial-seats S]",
		summary: "Draft the next approval; with no change it is a renewal", run: draftApproval,
	})
	register(command{
		name: "approval sign", usage: "--key K PROPOSAL",
		summary: "Add one offline key's signature to a drafted approval; needs no network", run: signApproval,
	})
	registerOperator("approval publish", "[--preview] [--keep-floor]", "PROPOSAL", "Log a signed approval, which puts it in force", publishApproval)
}

func showApproval(ctx context.Context, args []string) error {
	fs := newFlags("approval show")
	configFile := fs.String("config", "", rootConfigUsage)
	if err := parseOnlyFlags(fs, args, "config"); err != nil {
		return err
	}
	s, err := newestSnapshot(ctx, *configFile)
	if err != nil {
		return err
	}
	a, err := approvalInForce(s)
	if err != nil {
		return err
	}
	printApproval(os.Stdout, a, trials.Of(s.Manifest(), s.Root()))
	return nil
}

func printApproval(w io.Writer, a *manifest.Approval, tried trials.List) {
	fmt.Fprintf(w, "Approval %d, until %s\n", a.Serial, a.Expiry.UTC().Format(time.RFC3339))
	table, err := pool.TableOf(a)
	if err != nil {
		fmt.Fprintf(w, "  its pools cannot be read: %v\n", err)
	}
	for _, p := range table.Pools {
		indent := "  "
		if p.Name != "" {
			fmt.Fprintf(w, "  pool %s, for the models %s\n", p.Name+inRegion(p.Region), modelNames(p.Models))
			indent = "    "
		}
		if p.Shifts == nil {
			fmt.Fprintf(w, "%sroster of %d seats, so at least %d live: %s\n", indent, p.Roster.Len(), p.Floor(), p.Roster)
		} else {
			fmt.Fprintf(w, "%sroster of %d seats: %s\n", indent, p.Roster.Len(), p.Roster)
			printShifts(w, p.Shifts, table.Zones)
		}
		for _, release := range p.Releases {
			fmt.Fprintf(w, "%srelease %s\n", indent, release)
		}
	}
	printTrials(w, tried)
	printTerms(w, a)
}

func draftApproval(ctx context.Context, args []string) error {
	fs := newFlags("approval draft")
	configFile := fs.String("config", "", rootConfigUsage)
	out := fs.String("out", "", "the `file` to write")
	days := fs.Int("days", int(drafting.ApprovalLife/day), "the `number` of days until phones refuse it")
	var edit approvalEdit
	edit.declare(fs)
	var hardware hardwareEdit
	hardware.declare(fs)
	var trial trialEdit
	trial.declare(fs)
	if err := parseOnlyFlags(fs, args, "config", "out"); err != nil {
		return err
	}
	if *days < 1 || *days > mostDays {
		return usageError("--days must be from 1 to %d", mostDays)
	}
	if err := trial.check(); err != nil {
		return err
	}
	s, err := newestSnapshot(ctx, *configFile)
	if err != nil {
		return err
	}
	// The operator writes the manifest, so nothing is carried over that the app team did not sign.
	prev, err := approvalInForce(s)
	if errors.Is(err, view.Unapproved) && s.Manifest().Approval != nil {
		return fmt.Errorf("the log's approval is not the app team's: %w", err)
	} else if err != nil {
		prev = s.Manifest().Approval
	}
	next := drafting.NextApproval(prev, time.Now().Add(time.Duration(*days)*day))
	next.Serial = max(next.Serial, s.Root().MinApprovalSerial())
	if err := edit.apply(next, prev, s); err != nil {
		return err
	}
	if err := edit.checkReleases(ctx, s.Root()); err != nil {
		return err
	}
	if err := hardware.apply(ctx, next, s); err != nil {
		return err
	}
	proposal := drafting.ProposeApproval(s.Root(), next)
	if proposal.Trials.List, err = trial.apply(trials.Of(s.Manifest(), s.Root()), next, time.Now()); err != nil {
		return err
	}
	if err := configfile.Save(*out, proposal); err != nil {
		return err
	}
	printApproval(os.Stdout, next, proposal.Trials.List)
	fmt.Printf("It needs %d of the %d offline keys.\n", s.Root().RootThreshold, len(s.Root().RootKeys))
	return nil
}

func signApproval(_ context.Context, args []string) error {
	signer, file, err := parseSigning("approval sign", args)
	if err != nil {
		return err
	}
	var p drafting.ProposedApproval
	if err := config.Load(file, &p); err != nil {
		return err
	}
	drafting.SignApproval(p.Approval, p.Fleet, signer)
	drafting.SignTrials(&p.Trials, p.Approval, p.Fleet, signer)
	if err := configfile.Save(file, p); err != nil {
		return err
	}
	printApproval(os.Stdout, p.Approval, p.Trials.List)
	fmt.Printf("Key %s signed that for fleet %s. Signatures so far: %d.\n", signer.Key(), p.Fleet, len(p.Approval.Signatures))
	return nil
}

func publishApproval(fs *flag.FlagSet) operatorFunc {
	guard := newGuard(fs, true)
	return func(ctx context.Context, op *api.Operator, args []string) error {
		var p drafting.ProposedApproval
		if err := config.Load(args[0], &p); err != nil {
			return err
		}
		err := guard.give(ctx, func(g api.Guard) (api.Effect, error) {
			return inTime(ctx, op.Approve, api.ApprovalOrder{Approval: p.Approval, Trials: p.Trials, Guard: g})
		})
		if err == nil && !guard.preview {
			fmt.Printf("Approval %d is in force until %s.\n", p.Approval.Serial, p.Approval.Expiry.UTC().Format(time.RFC3339))
		}
		return err
	}
}

// approvalInForce returns the manifest's approval, if the trust root's offline keys signed it and it has not expired.
func approvalInForce(s *view.Snapshot) (*manifest.Approval, error) {
	a := s.Manifest().Approval
	if err := s.Root().CheckApproval(a); err != nil {
		return nil, fmt.Errorf("%w: %w", view.Unapproved, err)
	}
	if !time.Now().Before(a.Expiry) || !s.Time().Before(a.Expiry) {
		return nil, fmt.Errorf("%w: approval %d expired at %s", view.ApprovalExpired, a.Serial, a.Expiry.Format(time.RFC3339))
	}
	return a, nil
}
