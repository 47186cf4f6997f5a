package api

import (
	"context"

	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/operator/ledger/replacements"
)

// ReportReplica tells every replica of the log what a ledger replica is doing, and returns the leader's reply.
func (c *Client) ReportReplica(ctx context.Context, r founding.Report) (founding.Answer, error) {
	return tellAll[founding.Answer](ctx, c, "replica", r, founding.ReportEvery)
}

// ReportVoid is a ledger replica's word that a token epoch is void on its shard.
func (c *Client) ReportVoid(ctx context.Context, epoch uint32) error {
	_, err := call[struct{}](ctx, c, "void", epoch, readPatience)
	return err
}

// ReportReplacement is a ledger replica's word that it runs on a new machine.
func (c *Client) ReportReplacement(ctx context.Context, own replacements.Entry) error {
	_, err := call[struct{}](ctx, c, "replacement", own, readPatience)
	return err
}
