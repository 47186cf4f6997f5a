package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/platform"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
	"larchmere.example/blindlot/internal/wire/launch"
)

func init() {
	registerOperator("release publish", "--binary F [--pool NAME] [--node-config C] [--commit HASH] [--name NAME]", "",
		"Log a node release, and print its measurement", publishCommand)
	registerOperator("release revoke", "[--then MEASUREMENT] [--preview] [--keep-floor]", "MEASUREMENT",
		"Withdraw a release for good, and take out the seats that run it", revokeCommand)
	register(command{name: "release digest", usage: "PATH", run: printDigest,
		summary: "Print the digest of a model's file or folder, for a node configuration"})
}

func publishCommand(fs *flag.FlagSet) operatorFunc {
	binaryPath := fs.String("binary", "", "the node `program`")
	configPath := fs.String("node-config", "", "the node's configuration `file` (default: that of the running release)")
	pool := fs.String("pool", "", "the `name` of the pool that it is for, if the fleet has several or is about to")
	commit := fs.String("commit", "", "the source `commit` (default: the one that make build recorded in the program)")
	name := fs.String("name", "", "a `label` for status to show, such as 2027.01-gemma")
	return func(ctx context.Context, op *api.Operator, _ []string) error {
		if err := api.CheckName(*name); err != nil {
			return usageError("--name: %v", err)
		}
		if *binaryPath == "" {
			return usageError("--binary is required")
		}
		binary, err := os.ReadFile(*binaryPath)
		if err != nil {
			return err
		}
		if len(binary) == 0 || len(binary) > api.MaxBinary {
			return fmt.Errorf("%s: a node binary has from 1 byte to 1 GiB", *binaryPath)
		}
		ctx, cancel := context.WithTimeout(ctx, 3*orderTimeout)
		defer cancel()
		nodeConfig, err := releaseConfig(ctx, op, *pool, *configPath)
		if err != nil {
			return err
		}
		if err := checkForFleet(nodeConfig, provision.Folder(fs.Lookup("dir").Value.String()).FirstRoot()); err != nil {
			return err
		}
		m, logged, err := op.LogRelease(ctx, binary, nodeConfig, *commit)
		approved := false
		if err == nil {
			approved, err = approveIfAble(ctx, op, *pool, m)
		}
		if err == nil && *name != "" {
			err = op.Name(ctx, api.Naming{Release: m, Name: *name})
		}
		if err != nil {
			return err
		}
		if !approved {
			fmt.Printf("No seat runs it until the app team has approved it, with \"blindlot approval draft%s --add\".\n", poolFlag(*pool))
		}
		fmt.Printf("Logged and cosigned as entry %d. Its measurement:\n%s\n", logged.Index, m)
		return nil
	}
}

// approveIfAble approves a release for a pool that exists, if the folder has the app team's keys. It reports whether the approval then lists it.
func approveIfAble(ctx context.Context, op *api.Operator, name string, m attest.Measurement) (bool, error) {
	status, err := op.Status(ctx)
	if err != nil {
		return false, err
	}
	if name, unknown := api.PoolFor(name, m, status.Approved()); unknown == nil {
		if err := op.ApproveRelease(ctx, name, m); err != nil {
			return false, err
		}
	}
	state, err := op.Approval(ctx)
	table, _ := pool.TableOf(state.InForce) // The controller has read it.
	return drafting.AnyPoolLists(table.Pools, m), err
}

// releaseConfig returns the configuration in the file at path, or without one
// that of a pool's current release.
func releaseConfig(ctx context.Context, op *api.Operator, pool, path string) ([]byte, error) {
	if path != "" {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		// A node takes no configuration for the default one, but an empty file is more likely a failed export, and would drop the model.
		if len(bytes.TrimSpace(data)) == 0 {
			return nil, fmt.Errorf("%s is empty; for the default configuration, write {} in it", path)
		}
		if _, err := node.ParseConfig(data); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		return config.Text(data)
	}
	status, err := inTime(ctx, func(ctx context.Context, _ struct{}) (api.Status, error) { return op.Confirmed(ctx) }, struct{}{})
	if err == nil && len(status.Releases) > 0 {
		pool, err = api.PoolFor(pool, attest.Measurement{}, status.Approved())
	}
	if status = status.In(pool); err != nil || status.Current == (attest.Measurement{}) {
		return []byte("{}"), err
	}
	if slices.ContainsFunc(status.Releases, func(r api.Release) bool { return r.Measurement == status.Current && r.Revoked }) {
		fmt.Printf("It keeps the configuration of the fleet's last release, %.12s, which is revoked. --node-config gives it another.\n", status.Current)
	}
	release, err := op.Release(ctx, status.Current)
	if err != nil {
		return nil, err
	}
	return release.Config, nil
}

// checkForFleet fails if nodes would refuse a configuration in the fleet whose trust root is in rootFile.
func checkForFleet(nodeConfig []byte, rootFile string) error {
	unfit := launch.ProductionFault(nodeConfig)
	if unfit == nil {
		return nil
	}
	root, err := rootfile.Load(rootFile)
	if err == nil && root.Development() {
		return nil
	}
	return errors.Join(fmt.Errorf("the node's configuration: %w", unfit), err)
}

func parseMeasurement(s string) (attest.Measurement, error) {
	m, err := attest.ParseMeasurement(s)
	if err != nil {
		return m, usageError("%v", err)
	}
	return m, nil
}

func revokeCommand(fs *flag.FlagSet) operatorFunc {
	guard := newGuard(fs, true)
	var then attest.Measurement
	fs.Func("then", "roll out this `release` in the same order, so that the revoked seats restart at once", func(s string) (err error) {
		then, err = attest.ParseMeasurement(s)
		return err
	})
	return func(ctx context.Context, op *api.Operator, args []string) error {
		m, err := parseMeasurement(args[0])
		if err != nil {
			return err
		}
		err = guard.give(ctx, func(g api.Guard) (api.Effect, error) {
			return inTime(ctx, op.Revoke, api.Revocation{Release: m, Then: then, Guard: g})
		})
		if err == nil && !guard.preview {
			fmt.Println("Revoked", m)
		}
		return err
	}
}

func printDigest(_ context.Context, args []string) error {
	paths, err := parseFlags(newFlags("release digest"), args)
	if err != nil {
		return err
	}
	if len(paths) != 1 {
		return usageError("give one PATH")
	}
	digest, err := platform.Digest(paths[0])
	if err == nil {
		fmt.Println(digest)
	}
	return err
}
