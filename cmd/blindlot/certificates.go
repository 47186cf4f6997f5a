package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"

	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/renewal"
)

func init() {
	register(command{
		name:    "certificates renew",
		usage:   "--topology F --dir D --party P [--config C] [--fleet-down]",
		summary: "Renew the certificates of one party's machines, which keep their keys",
		run:     runRenew,
	})
	registerOperator("certificates publish", "", "", "Give renewed certificates to the log, from which servers fetch them", func(flags *flag.FlagSet) operatorFunc {
		return func(ctx context.Context, op *api.Operator, _ []string) error {
			return publishCertificates(ctx, provision.Folder(flags.Lookup("dir").Value.String()), op)
		}
	})
}

func runRenew(ctx context.Context, args []string) error {
	flags, opts := newFlags("certificates renew"), provision.Options{Note: noteProvision, RenewAll: true}
	rootFile := fleetFlags(flags, &opts)
	return runProvision(flags, args, true, func(f provision.Folder, t *topology.Topology, p provision.Party) error {
		if p == provision.App || p == provision.Hardware {
			return usageError("the party %q has no certificate that expires", p)
		}
		if err := reachFleet(ctx, f, *rootFile, &opts); err != nil {
			return err
		}
		if err := onceUnused(serversLag, func() error { return provision.Machines(f, t, p, opts) }); err != nil {
			return err
		}
		switch {
		case p == provision.Relays:
			fmt.Printf("Renewed. Send %s to the operator, who runs \"blindlot certificates publish\".\n", f.Certificates(p))
		case p != provision.Operator:
			fmt.Printf("Renewed. Copy %s to the witness.\n", f.Path("machines", string(p), "public.pem"))
		case opts.FleetDown:
			fmt.Printf("Renewed, and not yet published. Run \"blindlot certificates publish\" where the log can be reached, with %s and %s.\n", f.Certificates(p), f.OperatorTLS().Cert)
		default:
			op, err := api.OpenOperator(string(f))
			if err != nil {
				return err
			}
			defer op.Close()
			return publishCertificates(ctx, f, op)
		}
		return nil
	})
}

// publishCertificates goes on after a failure, so that one party's bad list keeps no other's certificates back.
func publishCertificates(ctx context.Context, f provision.Folder, op *api.Operator) (failures error) {
	missing := 0
	for _, p := range []provision.Party{provision.Operator, provision.Relays} {
		list, err := os.ReadFile(f.Certificates(p))
		if errors.Is(err, fs.ErrNotExist) {
			noteProvision(fmt.Sprintf(`%s is missing, so the machines of the party %q get no renewal. That party makes it with "certificates renew"`, f.Certificates(p), p))
			missing++
			continue
		}
		var published renewal.Published
		if err == nil {
			ctx, cancel := context.WithTimeout(ctx, orderTimeout)
			published, err = renewal.Publish(ctx, op.Identity, op.Config.Logs, list)
			cancel()
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", f.Certificates(p), err))
			continue
		}
		for _, err := range published.Missed {
			noteProvision(fmt.Sprintf("%v. It copies them from the other replicas when it can", err))
		}
		fmt.Printf("Published %d certificates of the party %q. The first ends on %s.\n", published.Count, p, published.FirstEnd.UTC().Format("2006-01-02 15:04 MST"))
	}
	if missing == 2 {
		return errors.New("there is nothing to publish")
	} else if failures == nil {
		fmt.Println("Servers fetch theirs within ten minutes.")
	}
	return failures
}
