package api

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/enrolments"
	"larchmere.example/blindlot/internal/wire/problem"
)

// Enrol logs the certificates that name a chip, but for those of seats that have one in the log. It may be repeated.
func (c *Client) Enrol(ctx context.Context, certificates []attest.Certificate) error {
	certificates = slices.DeleteFunc(slices.Clone(certificates), func(c attest.Certificate) bool { return !c.Chip.Valid() })
	for batch := range slices.Chunk(certificates, enrolments.MaxSeats) {
		if _, err := call[struct{}](ctx, c, "enrol", batch, orderPatience); err != nil {
			return fmt.Errorf("logging the seats' chips: %w", err)
		}
	}
	return nil
}

// Enrolment returns the log entry at an index that the manifest lists as an enrolment.
func (c *Client) Enrolment(ctx context.Context, index uint64) ([]byte, error) {
	return call[[]byte](ctx, c, "enrolment", index, readPatience)
}

// enrolAll is Enrol for all that the hardware authority has certified. It does nothing in a fleet without chips.
func (o *Operator) enrolAll(ctx context.Context) error {
	if o.Config.SeatCertificates == "" {
		return nil
	}
	var certificates []attest.Certificate
	if err := config.Load(string(o.Config.SeatCertificates), &certificates); err != nil {
		return err
	}
	return o.Enrol(ctx, certificates)
}

// Approve is Client.Approve, after the seats' chips have been logged.
func (o *Operator) Approve(ctx context.Context, order ApprovalOrder) (Effect, error) {
	if !order.Preview && order.Approval.Has(manifest.AnnexHardware) {
		if err := o.enrolAll(ctx); err != nil {
			return Effect{}, err
		}
	}
	return o.Client.Approve(ctx, order)
}

// PublishRoot is Client.PublishRoot, after the seats' chips have been logged. A new root may be the first to demand proof of that.
func (o *Operator) PublishRoot(ctx context.Context, entry []byte) (Logged, error) {
	// The certificates may be those of an authority that only the new root trusts. The controller then says whether any seat lacks a logged chip.
	if err := o.enrolAll(ctx); err != nil && !errors.Is(err, problem.Forbidden) {
		return Logged{}, err
	}
	return o.Client.PublishRoot(ctx, entry)
}
