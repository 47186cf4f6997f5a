package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/deploy/cluster"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

func init() {
	registerOperator("ledger finish-upgrade", "", "", "Have the ledger stop trusting its disks now, after which no server can go back to v0.6",
		func(*flag.FlagSet) operatorFunc {
			return func(ctx context.Context, op *api.Operator, _ []string) error { return finishUpgrade(ctx, op) }
		})
}

func finishUpgrade(ctx context.Context, op *api.Operator) error {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	if status, err := op.Status(ctx); err != nil {
		return err
	} else if status.Ledger == nil {
		return fmt.Errorf("upgrade the log first: %s runs an earlier release", status.Leader)
	}
	silent, err := op.FoundLives(ctx)
	if err != nil {
		return err
	}
	if len(silent) > 0 {
		fmt.Fprintf(os.Stderr, "Not heard, and to be upgraded before they start again: %s\n", strings.Join(silent, ", "))
	}
	err = cluster.Await(ctx, func() error {
		status, err := op.Status(ctx)
		if err != nil || status.Ledger == nil {
			return err
		}
		return status.Ledger.Trusting()
	})
	if err != nil {
		return fmt.Errorf("the order is logged, and waits for a quorum of upgraded replicas: %w", err)
	}
	fmt.Println("No shard of the ledger trusts its disks.")
	return nil
}

func printLives(w io.Writer, s *api.LedgerStatus) {
	date := func(t time.Time) string { return t.UTC().Format(time.RFC3339) }
	fmt.Fprintln(w, "\nShards")
	for _, shard := range s.Shards {
		origin := shard.Origin
		if origin == lives.Broken.String() {
			origin = "since a break" // the shard itself may be sound
		}
		fmt.Fprintf(w, "  %d\tlife %d (%s)\tthe controller hears %d vote and %d apply", shard.Shard, shard.Life, origin, shard.Voters, shard.Applicants)
		if shard.LeftOut {
			fmt.Fprint(w, "\ttakes no tokens until the next key")
		}
		fmt.Fprintln(w)
	}
	if s.Breaks > 0 {
		fmt.Fprintf(w, "  Times today that phones lost their tokens to a shard that broke or stayed stopped: %d\n", s.Breaks)
	}
	if !s.StandInUntil.IsZero() {
		fmt.Fprintf(w, "  The token key is a stand-in. Apps of earlier releases get it at %s\n", date(s.StandInUntil))
	}
	if s.KeyWaits != "" {
		fmt.Fprintf(w, "  A SHARD REFUSES THE TOKEN KEY, and %s\n", s.KeyWaits)
	}
	if s.RotationHeld != "" {
		fmt.Fprintf(w, "  THE TOKEN KEY IS OVERDUE: %s\n", s.RotationHeld)
	}
	switch u := s.Upgrade; {
	case u == nil:
	case len(u.Unconfirmed) > 0:
		fmt.Fprintf(w, "  The upgrade ends an hour after these run this release: %s\n", strings.Join(u.Unconfirmed, ", "))
	case !u.At.IsZero():
		fmt.Fprintf(w, "  The upgrade ends at %s, or at once by \"blindlot ledger finish-upgrade\"\n", date(u.At))
	}
}
