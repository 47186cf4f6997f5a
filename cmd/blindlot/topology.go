package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path"
	"strings"

	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/log/consensus"
	"larchmere.example/blindlot/internal/server/mtls"
)

func init() {
	register(command{
		name:    "topology",
		usage:   "--fleet NAME (--nodes N | --pools FILE) [--hosts H1,H2,...] [--relay-hosts ...] [--witness-hosts ...] [--development] [--relays N] [--shards N] ...",
		summary: "Print a topology file to start from",
		run:     runTopology,
	})
	register(command{
		name:    "topology replace",
		usage:   "--topology F [--host H] MACHINE",
		summary: "Give a dead machine's place to a new one",
		run:     runTopologyReplace,
	})
}

func runTopology(_ context.Context, args []string) error {
	fs := newFlags("topology")
	var size topology.Size
	fleet := fs.String("fleet", "", "the deployment's `name`, which never changes")
	hosts := fs.String("hosts", "127.0.0.1", "the `hosts` to spread the machines over, zone by zone in turn")
	ownHosts := map[mtls.Role]*string{
		mtls.Relay:   fs.String("relay-hosts", "", "the `hosts` of the relays, which another party runs (default: --hosts)"),
		mtls.Witness: fs.String("witness-hosts", "", "the `hosts` of the seven witnesses, each its own party (default: --hosts)"),
	}
	development := fs.Bool("development", false, "allow one party to run everything, and mark the trust root so")
	port := fs.Int("port", 7000, "the first `port` on each host")
	dataRoot := fs.String("data-root", "", "the `folder` under which each machine keeps its data (default: data, beside machines)")
	fs.IntVar(&size.Seats, "nodes", 6, "the `number` of seats")
	poolsFile := fs.String("pools", "", poolsUsage)
	fs.IntVar(&size.Zones, "zones", 3, "the `number` of zones")
	fs.IntVar(&size.Relays, "relays", 3, "the `number` of relays")
	fs.IntVar(&size.Gateways, "gateways", 3, "the `number` of gateways")
	fs.IntVar(&size.Issuers, "issuers", 3, "the `number` of issuers")
	fs.IntVar(&size.Logs, "logs", 0, "the `number` of log replicas, 3 or 5 (default 5, or 3 with --development)")
	fs.IntVar(&size.Shards, "shards", 2, "the `number` of ledger shards")
	fs.IntVar(&size.ShardReplicas, "shard-replicas", 0, "the `number` of replicas in each ledger shard, 3 or 5 (default 5, or 3 with --development)")
	fs.IntVar(&size.Platforms, "platforms", 0, "the `number` of platforms in each pool (default one a seat, up to 30)")
	if err := parseOnlyFlags(fs, args, "fleet"); err != nil {
		return err
	}
	for _, n := range []int{size.Seats, size.Zones, size.Relays, size.Gateways, size.Issuers, size.Shards, cmp.Or(size.Logs, 1), max(1, size.Platforms)} {
		if n < 1 || n >= topology.MaxSeats {
			return usageError("each number must be from 1 to %d", topology.MaxSeats-1)
		}
	}
	if !*development {
		size.Logs, size.ShardReplicas = cmp.Or(size.Logs, consensus.MostReplicas), cmp.Or(size.ShardReplicas, 5)
	}
	if size.ShardReplicas != 0 && size.ShardReplicas != 3 && size.ShardReplicas != 5 {
		return usageError("--shard-replicas must be 3 or 5")
	}
	pools, err := loadPools(fs, *poolsFile, &size.Seats)
	if err != nil {
		return err
	}
	t, err := topology.WithPools(*fleet, size, pools)
	if err != nil {
		return err
	}
	t.Development = *development
	split := func(list string) []string { return strings.Split(strings.ReplaceAll(list, " ", ""), ",") }
	t.Spread(split(*hosts), *port)
	for _, role := range []mtls.Role{mtls.Relay, mtls.Witness} {
		if *ownHosts[role] != "" {
			t.Rehost(role, split(*ownHosts[role]), *port)
		}
	}
	for i, m := range t.Machines {
		if *dataRoot != "" {
			t.Machines[i].DataDir = path.Join(*dataRoot, m.Name)
		}
	}
	if err := t.Validate(); err != nil {
		return usageError("%v", err)
	}
	out := json.NewEncoder(os.Stdout)
	out.SetIndent("", "  ")
	return out.Encode(t)
}

func runTopologyReplace(_ context.Context, args []string) error {
	fs := newFlags("topology replace")
	file := fs.String("topology", "", "the topology `file`, which is rewritten")
	host := fs.String("host", "", "the new machine's `host`, if it does not take over the old one's")
	names, err := parseFlags(fs, args)
	if err != nil {
		return err
	}
	if *file == "" || len(names) != 1 {
		return usageError("give --topology and one machine's name")
	}
	t, err := topology.Load(*file)
	if err != nil {
		return err
	}
	if err := t.Replace(names[0], *host); err != nil {
		return err
	}
	if err := configfile.Save(*file, t); err != nil {
		return err
	}
	fmt.Printf("Provision again, and start %s on an empty data folder, without \"create\".\n", names[0])
	fmt.Println("Then copy every machine's folder to it. Each server follows the move, and refuses the old machine.")
	return nil
}
