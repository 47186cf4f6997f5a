package main

import (
	"context"
	"flag"
	"fmt"
	"os"

	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
)

func init() {
	register(command{
		name:    "provision keys",
		usage:   "--topology F --dir D --party P",
		summary: "Make one party's secrets and public files",
		run: func(_ context.Context, args []string) error {
			return runProvision(newFlags("provision keys"), args, true, provision.Keys)
		},
	})
	register(command{
		name:    "provision machines",
		usage:   "--topology F --dir D --party P [--renew]",
		summary: "Make or update the configs and keys of one party's machines",
		run: func(_ context.Context, args []string) error {
			fs := newFlags("provision machines")
			opts := provisionOptions(fs)
			return runProvision(fs, args, true, func(f provision.Folder, t *topology.Topology, p provision.Party) error {
				return provision.Machines(f, t, p, *opts)
			})
		},
	})
	register(command{
		name:    "provision rotate",
		usage:   "--topology F --dir D --party operator|hardware",
		summary: "Make a new key for the log or the hardware authority, and keep the old one beside it",
		run: func(_ context.Context, args []string) error {
			return runProvision(newFlags("provision rotate"), args, true, provision.RotateKey)
		},
	})
	register(command{
		name:    "provision retire",
		usage:   "--topology F --dir D --party operator|hardware",
		summary: "Delete the old key that a rotation kept",
		run: func(_ context.Context, args []string) error {
			return runProvision(newFlags("provision retire"), args, true, provision.RetireKey)
		},
	})
	register(command{
		name:    "provision all",
		usage:   "--topology F --dir D [--renew]",
		summary: "Do every party's provisioning in one folder, for development",
		run: func(_ context.Context, args []string) error {
			fs := newFlags("provision all")
			opts := provisionOptions(fs)
			return runProvision(fs, args, false, func(f provision.Folder, t *topology.Topology, _ provision.Party) error {
				return provision.All(f, t, *opts)
			})
		},
	})
}

func provisionOptions(fs *flag.FlagSet) *provision.Options {
	opts := &provision.Options{Note: func(text string) { fmt.Fprintln(os.Stderr, "note:", text) }}
	fs.BoolVar(&opts.Renew, "renew", false, "replace every certificate, not only those in the last third of their life")
	return opts
}

func runProvision(fs *flag.FlagSet, args []string, oneParty bool, step func(provision.Folder, *topology.Topology, provision.Party) error) error {
	file := fs.String("topology", "", "the topology `file`")
	dir := fs.String("dir", "", "the `folder` that holds the secrets and gets the results")
	required, party := []string{"topology", "dir"}, ""
	if oneParty {
		fs.StringVar(&party, "party", "", "app, hardware, operator, relays, or a witness's `name`")
		required = append(required, "party")
	}
	if err := parseOnlyFlags(fs, args, required...); err != nil {
		return err
	}
	t, err := topology.Load(*file)
	if err != nil {
		return err
	}
	folder, err := provision.NewFolder(*dir)
	if err != nil {
		return err
	}
	return step(folder, t, provision.Party(party))
}
