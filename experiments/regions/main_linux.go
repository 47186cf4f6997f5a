package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/deploy/cluster"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/supervisor"
	"larchmere.example/blindlot/internal/deploy/topology"
)

var (
	bin     = flag.String("bin", "../bin", "the folder of the programs")
	regions = flag.String("regions", "eu,us,asia", "their names")
	cut     = flag.Int("cut", -1, "the region to cut off for the second of three phases, from 1")
	phase   = flag.Duration("phase", 20*time.Second, "the length of each phase")
	device  = flag.String("device", "", "play phones with this device.json, which allow -regions")
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func phases() []string {
	if *cut < 0 {
		return []string{"steady"}
	}
	return []string{"steady", "cut", "healed"}
}

func main() {
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute+3**phase)
	defer cancel()
	names := strings.Split(*regions, ",")
	if *device != "" {
		playPhones(ctx, names)
		return
	}
	dir := must(os.MkdirTemp("", "regions"))
	defer os.RemoveAll(dir)
	g, folder := newGlobe(ctx, 1+len(names), 40*time.Millisecond), must(provision.NewFolder(dir))
	c := start(g, folder, names)
	defer func() { check(c.Stop(time.Second)) }()
	check(c.PublishPools(ctx, filepath.Join(*bin, "blindlot-node"), slices.Repeat([][]byte{[]byte("{}")}, len(names))))
	check(c.AwaitHealthy(ctx))

	var playing sync.WaitGroup
	play := func(site int, allowed string) {
		cmd := g.command(ctx, site, os.Args[0], "-device", folder.Device(), "-regions", allowed, "-cut", fmt.Sprint(*cut), "-phase", phase.String())
		playing.Go(func() { check(cmd.Run()) })
	}
	for i, name := range names {
		play(1+i, name)
	}
	if *cut > 0 {
		play(0, names[*cut-1]+","+names[*cut%len(names)])
		time.Sleep(warmUp + *phase)
		fmt.Println("the log's leader is", must(c.Operator().Status(ctx)).Leader)
		g.cut.Store(int32(*cut))
		time.Sleep(*phase)
		g.cut.Store(-1)
	}
	playing.Wait()
}

func start(g *globe, folder provision.Folder, names []string) *cluster.Cluster {
	var plans []topology.PoolPlan
	for _, name := range names {
		plans = append(plans, topology.PoolPlan{Name: name, Models: []string{"chat"}, Region: name, Nodes: 3})
	}
	t := must(topology.WithPools("regions", topology.Size{Shards: 1}, plans))
	t.Development, t.DailyQuota = true, cluster.DevelopmentQuota
	t.AssignPorts(7000)
	siteOf := func(m topology.Machine) int { return 1 + slices.Index(names, m.Region) }
	for i, m := range t.Machines {
		t.Machines[i].Host, t.Machines[i].AdminHost = hostOf(siteOf(m)), hostOf(siteOf(m))
	}
	check(provision.All(folder, t, provision.Options{}))
	for _, m := range t.Machines {
		check(cluster.CreateMachine(folder, m))
	}
	return must(cluster.Start(cluster.Options{Folder: folder, Topology: t, Refresh: time.Minute, Command: func(m topology.Machine) supervisor.Spec {
		return supervisor.Spec{Argv: g.argv(siteOf(m), must(filepath.Abs(filepath.Join(*bin, "blindlot"))))}
	}}))
}
