package main

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/operator/controller"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/daemon"
	"larchmere.example/blindlot/internal/server/serve"
)

func init() {
	registerOperator("log archive", "[--once] [--admin ADDR]", "FOLDER", "Keep a copy of the log and its binaries, from which it can be restored", archiveCommand)
	register(command{name: "log restore", usage: "--config F --from FOLDER", run: restoreCommand,
		summary: "Fill one log replica's empty data folder from an archive, when every replica's disk is lost"})
}

func archiveCommand(fs *flag.FlagSet) operatorFunc {
	admin := fs.String("admin", "", "the `address` for metrics")
	once := fs.Bool("once", false, "stop when the copy is up to date")
	return func(ctx context.Context, _ *api.Operator, args []string) error {
		env := serve.NewEnv("archive")
		g, ctx := errgroup.WithContext(ctx)
		ctx, stop := context.WithCancel(ctx)
		g.Go(func() error { return serve.Admin(ctx, *admin, env) })
		g.Go(func() error {
			defer stop()
			size, err := controller.KeepArchive(ctx, fs.Lookup("dir").Value.String(), args[0], *once, env)
			if err == nil {
				fmt.Printf("The archive holds %d entries.\n", size)
			}
			return err
		})
		return g.Wait()
	}
}

func restoreCommand(ctx context.Context, args []string) error {
	fs := newFlags("log restore")
	file := fs.String("config", "", "the replica's config `file`")
	from := fs.String("from", "", "the archive's `folder`")
	if err := parseOnlyFlags(fs, args, "config", "from"); err != nil {
		return err
	}
	return daemon.WithConfig(*file, func(cfg controller.Config) error { return restore(ctx, cfg, *from) })
}

func restore(ctx context.Context, cfg controller.Config, archive string) error {
	restored, err := controller.Restore(ctx, cfg, archive, serve.NewEnv(cfg.Name))
	if err != nil {
		return err
	}
	fmt.Printf("Restored %d entries, which every witness accepts. Start %s, and the other replicas on empty folders.\n", restored.Entries, cfg.Name)
	if restored.Inferred != nil {
		fmt.Println("An earlier release wrote the last entry, and did not log all orders. These were inferred from the seats that were listed last:")
		for _, name := range slices.Sorted(maps.Keys(restored.Inferred)) {
			fmt.Printf("  Seats%s that were not listed get release %s.\n", api.Effect{Pool: name}.Where(), restored.Inferred[name])
		}
		fmt.Println(`  Seats that were out are held out, unless their pool has shifts: "blindlot status" lists them, and "blindlot seat in" returns them.`)
		fmt.Println(`  Retire again any that it does not list as retired and should: the log's first two releases did not record those.`)
		fmt.Println(`  A rollout that was under way goes on without --force.`)
	}
	for _, release := range restored.Missing {
		fmt.Printf("The archive lacks the binary of release %s. No platform can fetch it until you publish that release again.\n", release)
	}
	return nil
}
