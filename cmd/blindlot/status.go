package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/trials"
)

func init() {
	registerOperator("status", "[--json]", "", "Show every role, and exit 1 if questions cannot be answered", statusCommand)
}

// A clusterStatus is what each part says of itself.
type clusterStatus struct {
	Fleet     *api.Status                `json:"fleet"`    // nil if no controller answered
	Approval  *manifest.Approval         `json:"approval"` // nil before the first
	Trials    trials.List                `json:"trials,omitempty"`
	Log       []serverStatus[log.Status] `json:"log"`
	Witnesses []log.WitnessStatus        `json:"witnesses"`
	Ledger    []ledgerReplica            `json:"ledger"`
	Servers   []serverReadiness          `json:"servers"` // relays, gateways and issuers
	// Problems say why questions cannot be answered, and Doubts what the command could not find out.
	Problems []string `json:"problems"`
	Doubts   []string `json:"doubts,omitempty"`
}

var errNoController = errors.New("no controller answered")

type serverStatus[T any] struct {
	Name   string `json:"name"`
	Status *T     `json:"status,omitempty"`
	Error  string `json:"error,omitempty"`
}

func statusCommand(fs *flag.FlagSet) operatorFunc {
	asJSON := fs.Bool("json", false, "print one JSON object")
	return func(ctx context.Context, op *api.Operator, _ []string) error {
		s := gatherStatus(ctx, op)
		if *asJSON {
			// Autoscalers read this most of all while questions fail, so its exit code says only whether the fleet is in it.
			if err := json.NewEncoder(os.Stdout).Encode(s); err != nil || s.Fleet != nil {
				return err
			}
			return errNoController
		}
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		printFleet(table, s.Fleet)
		if s.Approval != nil {
			printApproval(table, s.Approval, s.Trials)
			fmt.Fprintln(table)
		}
		printServers(table, s)
		printRoles(table, s)
		if err := table.Flush(); err != nil || len(s.Problems) == 0 {
			return err
		}
		return errors.New(strings.Join(s.Problems, "; "))
	}
}

func gatherStatus(ctx context.Context, op *api.Operator) (s clusterStatus) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	var asking sync.WaitGroup
	s.Log = askAll[log.Status](ctx, &asking, op, mtls.Log, op.Config.Logs)
	replicas := askAll[ledger.Status](ctx, &asking, op, mtls.Ledger, op.Config.Ledgers)
	var err error
	if s.Servers, err = askServers(ctx, &asking, op); err != nil {
		s.Doubts = append(s.Doubts, fmt.Sprintf("cannot tell whether relays, gateways and issuers are ready: %v", err))
	}
	if fleet, err := op.Status(ctx); err == nil {
		s.Fleet = &fleet
	}
	if approval, err := op.Approval(ctx); err == nil {
		s.Approval, s.Trials = approval.InForce, approval.Trials
	}
	asking.Wait()
	s.Ledger = judgeLedger(replicas)
	for _, replica := range s.Log {
		if replica.Status != nil && len(replica.Status.Witnesses) > 0 {
			s.Witnesses, replica.Status.Witnesses = replica.Status.Witnesses, nil
		}
	}
	s.judge(time.Now())
	return s
}

func askAll[T any](ctx context.Context, asking *sync.WaitGroup, op *api.Operator, role mtls.Role, servers []serve.Endpoint) []serverStatus[T] {
	client, all := op.Identity.HTTPClient(role), make([]serverStatus[T], len(servers))
	for i, server := range servers {
		all[i].Name = server.Name
		asking.Go(func() {
			if err := serve.GetJSON(ctx, client, server.URL("/v1/status"), &all[i].Status); err != nil {
				all[i].Status, all[i].Error = nil, err.Error()
			}
		})
	}
	return all
}

func printFleet(w io.Writer, f *api.Status) {
	if f == nil {
		return
	}
	fmt.Fprintf(w, "Fleet: %d of %d seats live, floor %d; slots %.0f%% full; %d gateways report\n", f.Live, f.Seats, f.Floor, 100*f.Load, f.Gateways)
	if f.FleetUnheard {
		fmt.Fprintln(w, "  THE FLEET CANNOT BE HEARD: most seats are down, or cut off from the controller or from gateways, so those that are listed may not answer")
	}
	if len(f.Gone) > 0 {
		fmt.Fprintf(w, "  platform not heard\t%s\n", formatSeats(f.Gone))
	}
	if len(f.Unreached) > 0 {
		fmt.Fprintf(w, "  ready, but most gateways miss it\t%s\n", formatSeats(f.Unreached))
	}
	byReason := map[api.Absence][]attest.Seat{}
	for _, seat := range slices.Sorted(maps.Keys(f.NotLive)) {
		byReason[f.NotLive[seat]] = append(byReason[f.NotLive[seat]], seat)
	}
	for _, reason := range slices.Sorted(maps.Keys(byReason)) {
		fmt.Fprintf(w, "  %s\t%s\n", reason, formatSeats(byReason[reason]))
	}
	if len(f.Failing) > 0 {
		fmt.Fprintf(w, "  live but unwell\t%s\n", formatSeats(f.Failing))
	}
	if len(f.Unheard) > 0 {
		fmt.Fprintf(w, "  serving, but their platform is silent\t%s\n", formatSeats(f.Unheard))
	}
	for _, seat := range slices.Sorted(maps.Keys(f.Slow)) {
		speed := f.Slow[seat]
		fmt.Fprintf(w, "  slow\t%d: its pacing is %v late", seat, speed.Late)
		if speed.Token > 0 {
			fmt.Fprintf(w, ", and a token takes %v beside contexts of %d tokens", speed.Token, speed.Batch)
		}
		fmt.Fprintln(w)
	}
	printCauses(w, "last ended on", f.Causes)
	printCauses(w, "cannot get a release on", f.FetchErrors)
	fmt.Fprintf(w, "Keys: gateway epoch %d, token epoch %d, trust root version %d\n", f.GatewayEpoch, f.TokenEpoch, f.RootVersion)
	printPools(w, f.Pools)
	printRegions(w, f.Regions)
	fmt.Fprintln(w, "\nReleases")
	printReleases(w, f.Releases, f.Cohorts)
	if f.Pools == nil {
		printRollout(w, f.Rollout)
	}
	for _, p := range f.Pools {
		if p.Rollout != nil {
			fmt.Fprintf(w, "Pool %s: ", p.Name)
			printRollout(w, p.Rollout)
		}
	}
	fmt.Fprintln(w)
	printCohorts(w, f.Cohorts)
}

func printRollout(w io.Writer, p *api.Progress) {
	if p == nil {
		return
	}
	fmt.Fprintf(w, "Rollout of %.12s %s\n", p.Release, describeRollout(p))
	if p.HeldBack != "" {
		fmt.Fprintf(w, "  held back: %s\n", p.HeldBack)
	}
	printExceptions(w, "  ", p)
	if p.From != (attest.Measurement{}) && p.From != p.Release {
		fmt.Fprintf(w, "  the fleet had settled on %.12s before it\n", p.From)
	}
}

func printCauses(w io.Writer, words string, causes map[attest.Seat]string) {
	byCause := map[string][]attest.Seat{}
	for _, seat := range slices.Sorted(maps.Keys(causes)) {
		byCause[causes[seat]] = append(byCause[causes[seat]], seat)
	}
	for _, cause := range slices.Sorted(maps.Keys(byCause)) {
		fmt.Fprintf(w, "  %s %s: %q\n", words, formatSeats(byCause[cause]), cause)
	}
}

func printServers(w io.Writer, s clusterStatus) {
	ago := func(t time.Time) string {
		if t.IsZero() {
			return "never"
		}
		return time.Since(t).Round(time.Second).String() + " ago"
	}
	printGroup(w, "Log", s.Log, func(r *log.Status) string {
		role := "follower"
		if r.Leader == r.Name {
			role = "leader"
		}
		return fmt.Sprintf("%s\t%d entries\t%d cosigned, %s\t%s", role, r.Size, r.Cosigned, ago(r.CosignedAt), r.Problem)
	})
	fmt.Fprintln(w, "\nWitnesses")
	for _, witness := range s.Witnesses {
		fmt.Fprintf(w, "  %s\tcosigned %d entries, %s\t%s\n", witness.Name, witness.Size, ago(witness.Time), cmp.Or(witness.Error, witness.KeepsNothing))
	}
	printLedger(w, s.Ledger)
	if s.Fleet != nil && s.Fleet.Ledger != nil {
		printLives(w, s.Fleet.Ledger)
	}
}

func printGroup[T any](w io.Writer, title string, servers []serverStatus[T], describe func(*T) string) {
	fmt.Fprintln(w, title)
	for _, s := range servers {
		if s.Status == nil {
			fmt.Fprintf(w, "  %s\tunreachable: %s\n", s.Name, s.Error)
		} else {
			fmt.Fprintf(w, "  %s\t%s\n", s.Name, describe(s.Status))
		}
	}
}
