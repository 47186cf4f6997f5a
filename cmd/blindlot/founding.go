package main

import (
	"context"
	"fmt"
	"os"

	"larchmere.example/blindlot/internal/deploy/cluster"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/ledger"
)

// awaitNewLedger holds back a fleet's first release or approval until every ledger replica votes.
func awaitNewLedger(ctx context.Context, op *api.Operator) error {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	status, err := op.Status(ctx)
	if err != nil || len(status.Releases) > 0 {
		return err
	}
	approval, err := op.Approval(ctx)
	if err != nil || approval.InForce != nil {
		return err
	}
	told := false
	err = cluster.Await(ctx, func() error {
		err := ledger.AllVote(ctx, op.Identity, op.Config.Ledgers)
		if err != nil && !told {
			told = true
			fmt.Fprintln(os.Stderr, "Waiting for the ledger:", err)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("nothing was logged, since a new fleet's ledger must vote first; start every replica, and run this again: %w", err)
	}
	return nil
}
