package api

import (
	"context"
	"fmt"
	"slices"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
)

// Enrol logs the certificates that name a chip, but for those of seats that have one in the log. It may be repeated.
func (c *Client) Enrol(ctx context.Context, certificates []attest.Certificate) error {
	certificates = slices.DeleteFunc(slices.Clone(certificates), func(c attest.Certificate) bool { return !c.Chip.Valid() })
	for batch := range slices.Chunk(certificates, logentry.MaxEnrolled) {
		if _, err := call[struct{}](ctx, c, "enrol", batch, orderPatience); err != nil {
			return fmt.Errorf("logging the seats' chips: %w", err)
		}
	}
	return nil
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
