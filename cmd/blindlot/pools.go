package main

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

const poolsUsage = `a JSON ` + "`file`" + ` that lists pools, each as {"name", "models", "region", "nodes", "node_config"}`

// loadPools reads the file of --pools, if there is one, and then sets nodes to the size of the first pool.
func loadPools(fs *flag.FlagSet, path string, nodes *int) (pools []topology.PoolPlan, err error) {
	if path == "" {
		return nil, nil
	}
	fs.Visit(func(f *flag.Flag) {
		if f.Name == "nodes" || f.Name == "node-config" {
			err = usageError("leave --%s out: the file of --pools gives it for each pool", f.Name)
		}
	})
	if err != nil {
		return nil, err
	}
	if pools, err = topology.LoadPoolPlans(path); err == nil {
		*nodes = pools[0].Nodes
	}
	return pools, err
}

func printPools(w io.Writer, pools []api.PoolStatus) {
	if pools == nil {
		return
	}
	fmt.Fprintln(w, "\nPools")
	for _, p := range pools {
		trouble := ""
		switch {
		case p.Closed:
			trouble = "CLOSED: it is dead, and phones ask in another region if their app allows"
		case p.Live < p.Floor:
			trouble = "UNDER ITS FLOOR: phones refuse its questions"
		case p.Unheard:
			trouble = "CANNOT BE HEARD: most of its seats are down or cut off"
		}
		fmt.Fprintf(w, "  %s\t%d of %d seats live, floor %d\tslots %.0f%% full\tmodels %s\t%s\n",
			p.Name+inRegion(p.Region), p.Live, p.Seats, p.Floor, 100*p.Load, modelNames(p.Models), trouble)
	}
	for _, p := range pools {
		if s := p.Shift; s != nil {
			fmt.Fprintf(w, "  %s has %d seats on shift, and %d from %s. These may stop: %s\n",
				p.Name, s.Drawn.Len(), s.Next.Len(), s.NextAt.Format("Mon 15:04 UTC"), cmp.Or(formatSeats(s.MayStop), "none"))
		}
	}
}

func inRegion(region string) string {
	if region == "" {
		return ""
	}
	return " in " + region
}

func printRegions(w io.Writer, regions []api.RegionStatus) {
	if regions == nil {
		return
	}
	fmt.Fprintln(w, "\nRegions")
	for _, r := range regions {
		state := "takes tokens"
		if !r.TakesTokens {
			state = "takes no tokens until every server has confirmed its shards, and the token key has then rotated twice"
		}
		if r.Unconfirmed != nil {
			state += "; no confirmation from " + strings.Join(r.Unconfirmed, ", ")
		}
		fmt.Fprintf(w, "  %s\tledger shards %v\t%s\n", r.Name, r.Shards, state)
	}
}

func modelNames(names []string) string { return cmp.Or(strings.Join(names, ", "), "of any name") }

func printShifts(w io.Writer, s *pool.Shifts, zones []manifest.Roster) {
	fmt.Fprintf(w, "    shifts, which drain for %v, over the zones %s\n", s.Drain, zones)
	from := time.Date(2024, time.January, 1, 0, 0, 0, 0, time.UTC) // a Monday
	for _, run := range s.Runs {
		fmt.Fprintf(w, "      from %s: %d seats\n", from.Format("Mon 15:04 UTC"), run.Seats)
		from = from.Add(time.Duration(run.Hours) * time.Hour)
	}
}
