package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"larchmere.example/blindlot/drill/report"
	"larchmere.example/blindlot/drill/rig"
	"larchmere.example/blindlot/drill/workload"
)

// Options adjust a run.
type Options struct {
	// Shares is the number of processes that make the load. Zero gives as many as it needs.
	Shares int
	// Probes, if under 1, is the share of questions that real clients ask. Light phones ask the rest.
	Probes float64
	// PlatformPerSeat gives every seat a platform process of its own, as in production.
	PlatformPerSeat bool
	// Thin runs the nodes inside their platforms' processes, so that thousands fit.
	Thin bool
	// Shortcut has light phones pass the relays by.
	Shortcut bool
	// Programs, if set, is the absolute path of a folder with a release's blindlot and blindlot-node.
	Programs string
	// Keep, if set, is a new folder that takes the deployment, its logs and the histories, and is
	// not removed afterwards.
	Keep string
	// Profile, if set, is a folder that takes CPU and heap profiles of each share.
	Profile string
	// Progress takes a line every few seconds.
	Progress io.Writer
}

// Isolate must be called before Run, and before any output. If the workload needs a network or
// disks of its own, it runs this program again in new namespaces, and exits when that does.
func Isolate(plan *workload.Plan) error { return rig.Isolate(rigOptions(plan)) }

// Run plays a workload on this machine alone.
func Run(ctx context.Context, plan *workload.Plan, opts Options) (_ *report.Report, err error) {
	layout := &Layout{Version: layoutVersion, Workload: plan.Workload, Scale: plan.ScaleName, Hosts: []Host{{Name: "local", Addr: "127.0.0.1:0"}}}
	layout.PlatformPerSeat, layout.Thin = opts.PlatformPerSeat, opts.Thin
	layout.Programs = opts.Programs
	if err := errors.Join(layout.checkThin(plan), layout.checkPrograms(plan)); err != nil {
		return nil, err
	}
	split := Split{Real: []Player{{Speed: 1}}, Probes: opts.Probes, Shares: opts.Shares, Shortcut: opts.Shortcut}
	if opts.Probes < 1 {
		split.Light = split.Real
	}
	if err := layout.split(plan, split, func(string) *Host { return &layout.Hosts[0] }); err != nil {
		return nil, err
	}
	dir := opts.Keep
	if dir == "" {
		if dir, err = os.MkdirTemp("", "blindlot-drill-"); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	} else if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty", dir)
	}
	if dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	layout.Scratch = dir
	h := &host{Options: opts, plan: plan, layout: layout, folder: filepath.Join(dir, "deployment"), out: dir}
	if err := h.play(ctx); err != nil {
		return nil, err
	}
	r, err := Merge(dir)
	if err == nil && opts.Programs != "" {
		r.Notes = append(r.Notes, withoutNotes)
	}
	return r, err
}

// Merge judges a run from the summaries that are in the given files, or anywhere below the given folders.
func Merge(paths ...string) (*report.Report, error) {
	var files []string
	for _, root := range paths {
		err := filepath.WalkDir(root, func(path string, _ os.DirEntry, err error) error {
			if filepath.Ext(path) == SummarySuffix {
				files = append(files, path)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	sum, err := report.Load(files...)
	if err != nil {
		return nil, err
	}
	return sum.Report()
}
