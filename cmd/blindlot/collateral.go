package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/audit/collateral"
	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/platform"
	"larchmere.example/blindlot/internal/operator/platform/simvendor"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest"
)

func init() {
	registerOperator("evidence collect", "--topology T", "FOLDER", "Save the evidence of every platform's GPUs, for monitors and approvers", collectEvidence)
	register(command{
		name: "evidence simulate", usage: "--out FOLDER [--seats N] [--revoke SEATS] [--patch N] [--days N]",
		summary: "Write the simulated vendor's collateral, for a development fleet", run: simulateCollateral,
	})
}

func collectEvidence(fs *flag.FlagSet) operatorFunc {
	topologyFile := fs.String("topology", "", "the `file` that lists the platforms")
	return func(ctx context.Context, op *api.Operator, args []string) error {
		if *topologyFile == "" {
			return usageError("--topology is required")
		}
		t, err := topology.Load(*topologyFile)
		if err := errors.Join(err, durable.MkdirAll(args[0])); err != nil {
			return err
		}
		client, machines := op.Identity.HTTPClient(mtls.Platform), t.With(mtls.Platform)
		failures := make([]error, len(machines))
		var group errgroup.Group
		group.SetLimit(32)
		for i, m := range machines {
			group.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
				defer cancel()
				collections, err := platform.GPUEvidence(ctx, client, m.Addr())
				for _, c := range collections {
					err = errors.Join(err, durable.WriteFile(filepath.Join(args[0], fmt.Sprintf("%x%s", sha256.Sum256(c), collateral.GPUSuffix)), c, 0o644))
				}
				if err != nil {
					failures[i] = fmt.Errorf("%s: %w", m.Name, err)
				}
				return nil
			})
		}
		return errors.Join(group.Wait(), errors.Join(failures...))
	}
}

func simulateCollateral(_ context.Context, args []string) error {
	fs := newFlags("evidence simulate")
	out := fs.String("out", "", "the `folder` to write to, made if missing")
	seats := fs.Uint("seats", 6, "the `number` of seats whose GPUs get a status")
	patch := fs.Uint("patch", uint(simvendor.MachineOf(evidence.TDX, 0).Patch), "the least `level` that Intel calls up to date")
	days := fs.Int("days", 30, "the `number` of days until it expires")
	var revoked manifest.Roster
	fs.TextVar(&revoked, "revoke", revoked, "revoke the chips and GPUs of these `seats`. AMD can only revoke all of a product's chips")
	if err := parseOnlyFlags(fs, args, "out"); err != nil {
		return err
	}
	if *seats > manifest.MaxSeats || *patch > 255 || *days < 0 || *days > 3660 {
		return usageError("--seats is at most %d, --patch at most 255, and --days from 0 to 3660", manifest.MaxSeats)
	}
	now := time.Now()
	b := simvendor.Bulletin{From: now.Add(-time.Minute), Until: now.AddDate(0, 0, *days), Chips: uint32(*seats), Patch: byte(*patch), RevokeAMD: revoked.Len() > 0}
	for _, seat := range revoked.Seats() {
		b.Revoked = append(b.Revoked, simvendor.MachineOf(evidence.TDX, uint32(seat)).Chip)
	}
	err := durable.MkdirAll(*out)
	for name, data := range simvendor.Public().Collateral(b) {
		if err == nil {
			err = durable.WriteFile(filepath.Join(*out, name), data, 0o644)
		}
	}
	return err
}
