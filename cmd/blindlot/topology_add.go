package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
)

func init() {
	register(command{
		name:    "topology add",
		usage:   "--topology F --dir D (--hosts H1,H2,... | --hosts-file FILE) [--role R] [--pool P] [--seats-each N]",
		summary: "Add a machine on each of some hosts",
		run:     runTopologyAdd,
	})
}

func runTopologyAdd(_ context.Context, args []string) error {
	fs := newFlags("topology add")
	var g topology.Growth
	file := fs.String("topology", "", "the topology `file`, which is rewritten")
	dir := fs.String("dir", "", "any party's `folder`, whose public files say which seats and names were ever certified")
	list := fs.String("hosts", "", "the new machines' `hosts`")
	listFile := fs.String("hosts-file", "", "a `file` with a line \"HOST [ZONE [CHIP]] [admin_host=ADDR] [listen_host=ADDR]\" for each")
	role := fs.String("role", string(mtls.Platform), "their `role`: platform, gateway, issuer or relay")
	fs.StringVar(&g.Pool, "pool", "", "the `name` of the pool that they join, or whose region they join, if the fleet has several")
	fs.IntVar(&g.SeatsEach, "seats-each", 1, "the `number` of seats on each platform")
	if err := parseOnlyFlags(fs, args, "topology", "dir"); err != nil {
		return err
	} else if (*list == "") == (*listFile == "") {
		return usageError("give either --hosts or --hosts-file")
	} else if g.Role = mtls.Role(*role); g.SeatsEach < 1 {
		return usageError("--seats-each must be at least 1")
	}
	t, err := topology.Load(*file)
	if err != nil {
		return err
	}
	if g.Hosts, err = readHosts(*list, *listFile); err != nil {
		return err
	}
	if g.FirstSeat, err = provision.NextSeat(provision.Folder(*dir)); err != nil {
		return err
	}
	if g.Taken, err = provision.RegisteredNames(provision.Folder(*dir)); err != nil {
		return err
	}
	added, err := t.Grow(g)
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if skipped := len(g.Hosts) - len(added); skipped > 0 {
		fmt.Printf("Skipped %d hosts that have such a machine already.\n", skipped)
	}
	if added == nil {
		return nil
	}
	if err := configfile.Save(*file, t); err != nil {
		return err
	}
	explainGrowth(added, g.Pool)
	return nil
}

func readHosts(list, file string) ([]topology.Host, error) {
	if file == "" {
		return topology.ParseHosts(strings.ReplaceAll(list, ",", "\n"))
	}
	data, err := os.ReadFile(file)
	if err == nil {
		data, err = config.Text(data)
	}
	if err != nil {
		return nil, err
	}
	hosts, err := topology.ParseHosts(string(data))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	} else if hosts == nil {
		return nil, fmt.Errorf("%s names no host", file)
	}
	return hosts, nil
}

func explainGrowth(added []topology.Machine, pool string) {
	var seats []attest.Seat
	for _, m := range added {
		fmt.Println(m.Name, m.Host, m.Zone)
		for _, seat := range m.Seats {
			seats = append(seats, attest.Seat(seat))
		}
	}
	fmt.Printf("Added %d machines. Send the topology to every party. ", len(added))
	if seats == nil {
		fmt.Println(`Then run "provision machines", start them, and copy the other machines' folders.`)
		return
	}
	fmt.Printf("The parties hardware and then operator run \"provision machines\". Start the machines, and run:\n  blindlot seat add --dir D%s %s\n", poolFlag(pool), formatSeats(seats))
}
