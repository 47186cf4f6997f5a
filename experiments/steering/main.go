// Command steering compares ways to choose a node, by the wait of ordinary phones and by how many
// of a victim's questions an attacker can read.
//
// Each node is a process with slots and a queue. A gateway process forwards to them and knows their
// exact load. It also holds the keys of the compromised nodes, and answers "busy" to any question of
// a victim that it cannot open. This process plays the phones, with the product's redraw budget and
// the drill's traffic, and the drill's own report judges their history.
//
//	go run ./steering steering/one-slot.json steering/many-slots.json
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/report"
	"larchmere.example/blindlot/drill/workload"
)

// A policy is one way to choose a node.
type policy struct {
	name string
	// recipients is how many seats the phone draws and wraps its key to. The gateway takes the least loaded.
	recipients int
	// queue is the number waiting at which a node says "busy". 0 means never.
	queue int
	// freeRedraws is how many times a question may move without paying. With none, it pays from the budget.
	freeRedraws int
	// insists lets a question that cannot move wait in the queue after all. Otherwise it tries again later.
	insists bool
	keepsP4 bool
}

var policies = []policy{
	{name: "one draw", recipients: 1, queue: 16, keepsP4: true},
	{name: "busy, paid", recipients: 1, queue: 4, keepsP4: true},
	{name: "busy, insisting", recipients: 1, queue: 4, insists: true, keepsP4: true},
	{name: "busy, free", recipients: 1, queue: 1, freeRedraws: 2, insists: true},
	{name: "two choices", recipients: 2},
	{name: "27 wrapped keys", recipients: 27},
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	serveIfChild()
	runs := flag.Int("runs", 3, "how many times to play each policy")
	scale := flag.String("scale", "measure", "the workloads' scale")
	flag.Parse()
	dir := must(os.MkdirTemp("", "steering-"))
	defer os.RemoveAll(dir)
	fmt.Println("workload    policy           questions  errors  wait p50, p99 (ms)  late p99  read of victims'  allowed  P4")
	for _, file := range flag.Args() {
		for run := range *runs {
			w := must(workload.Load(file))
			w.Seed += int64(run)
			for _, p := range policies {
				r := play(must(w.At(*scale)), p, dir)
				wait, exposure := r.AddedFirstMs["all"], r.Rows[1].Slices[0]
				fmt.Printf("%-11s %-16s %9d %7d %9.1f %9.1f %9.1f %10d/%-6d %8d  %v\n", w.Name, p.name, wait.Samples, r.Rows[2].Slices[0].Count,
					float64(wait.P50), float64(wait.P99), float64(r.GeneratorLateP99Ms), exposure.Count, exposure.Samples, *exposure.Allowed, r.Rows[0].OK && r.Rows[1].OK)
			}
		}
	}
}

// play runs one policy on a new fleet, and returns the drill's verdict.
func play(plan *workload.Plan, p policy, dir string) *report.Report {
	f := startFleet(plan, p)
	defer f.stop()
	history := record.History(filepath.Join(dir, "history"))
	out := must(record.Create(history))
	ask(plan, p, f, out)
	if err := out.Close(); err != nil {
		log.Fatal(err)
	}
	return must(must(report.Summarize(plan, history, "phones", nil)).Report())
}
