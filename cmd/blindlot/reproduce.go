package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"

	"larchmere.example/blindlot/internal/audit/monitor"
	"larchmere.example/blindlot/internal/operator/platform"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
)

func init() {
	register(command{
		name: "release reproduce", usage: "--config device.json --source CHECKOUT MEASUREMENT",
		summary: "Build the node from a checkout, and show that it gives a logged measurement", run: reproduce,
	})
}

// buildTag is what a logged commit must look like to be passed to the compiler.
var buildTag = regexp.MustCompile(`^[0-9A-Za-z_.]+$`)

func reproduce(ctx context.Context, args []string) error {
	fs := newFlags("release reproduce")
	config := fs.String("config", "", "the trust root, in a JSON `file`")
	source := fs.String("source", "", "the source `folder`")
	args, err := parseFlags(fs, args)
	if err != nil {
		return err
	}
	if *config == "" || *source == "" || len(args) != 1 {
		return usageError("--config, --source and one MEASUREMENT are required")
	}
	m, err := parseMeasurement(args[0])
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "blindlot-reproduce")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	root, err := rootfile.Load(*config)
	if err != nil {
		return err
	}
	found, err := findReleases(ctx, root, m)
	if err != nil {
		return err
	}
	release := found[0]
	fmt.Printf("Entry %d of the log names commit %q and binary %s.\nIts configuration: %q\n", release.Entry, release.Commit, release.Binary, release.Config)
	// A platform whose trust root was edited would serve it, so the app team must not approve it.
	if err := checkForFleet([]byte(release.Config), *config); err != nil {
		return err
	}
	if !buildTag.MatchString(release.Commit) {
		return fmt.Errorf("%q is not a commit", release.Commit)
	}
	if err := buildNode(ctx, *source, release.Commit, scratch); err != nil {
		return fmt.Errorf("building %s: %w", *source, err)
	}
	built, err := platform.Digest(filepath.Join(scratch, "blindlot-node"))
	if err != nil {
		return err
	}
	if built != release.Binary {
		return fmt.Errorf("%s builds another binary, %s; check the commit, the Go version, GOOS and GOARCH", *source, built)
	}
	fmt.Printf("Reproduced: %s builds that binary, which with that configuration measures %s.\n", *source, m)
	return nil
}

// buildNode builds as "make node" does. It runs nothing of the checkout's: a Makefile
// could harm the auditor's machine, or hand over a binary that the source does not give.
func buildNode(ctx context.Context, source, commit, out string) error {
	build := exec.CommandContext(ctx, "go", "build", "-trimpath", "-buildvcs=false", "-ldflags=-buildid=", "-mod=readonly",
		"-tags", "commit."+commit, "-o", out+string(filepath.Separator), "./cmd/blindlot-node")
	build.Env = append(os.Environ(), "CGO_ENABLED=0", "GOFLAGS=", "GOEXPERIMENT=", "GOAMD64=v1", "GOARM64=v8.0", "GOWORK=off")
	build.Dir, build.Stdout, build.Stderr = source, os.Stderr, os.Stderr
	return build.Run()
}

// findReleases reads the whole public log, as a monitor does.
func findReleases(ctx context.Context, root *trustroot.Root, wanted ...attest.Measurement) (found []monitor.Release, err error) {
	dir, err := os.MkdirTemp("", "blindlot-log")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	auditor, err := monitor.Open(root, dir, monitor.Options{})
	if err != nil {
		return nil, err
	}
	defer auditor.Close()
	if err := auditor.Sync(ctx); err != nil {
		return nil, err
	}
	report := auditor.Report()
	for _, m := range wanted {
		i := slices.IndexFunc(report.Releases, func(r monitor.ReleaseReport) bool { return r.Measurement == m && r.Binary != "" })
		if i < 0 {
			return nil, fmt.Errorf("the %d entries of the log that could be read hold no release %s", report.Checkpoint.Size, m)
		}
		found = append(found, report.Releases[i].Release)
	}
	return found, nil
}
