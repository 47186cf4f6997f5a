package main

import (
	"context"
	"flag"
	"fmt"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
)

func init() {
	registerOperator("key rotate", "[--stolen]", "gateway|token", "Rotate the gateways' or the issuers' key ahead of schedule",
		func(fs *flag.FlagSet) operatorFunc {
			stolen := fs.Bool("stolen", false, "also discard the keys of coming epochs, and with them any tokens that phones hold in reserve")
			return func(ctx context.Context, op *api.Operator, args []string) error {
				return rotateKey(ctx, op, api.KeyKind(args[0]), *stolen)
			}
		})
}

func rotateKey(ctx context.Context, op *api.Operator, kind api.KeyKind, stolen bool) error {
	if kind != api.GatewayKey && kind != api.TokenKey {
		return usageError("there is no %q key", kind)
	}
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	rotated, err := op.RotateKey(ctx, kind, stolen)
	if err != nil {
		return err
	}
	if rotated.WaitsUntil.IsZero() {
		fmt.Printf("The next %s key is in use.\n", kind)
		return nil
	}
	if rotated.HeldBecause != "" {
		fmt.Printf("The %s key stays for now: %s. The controller will replace it as soon as they are heard.\n", kind, rotated.HeldBecause)
		return nil
	}
	fmt.Printf("The %s key is promised to phones until %s. The controller will replace it then.\n", kind, rotated.WaitsUntil.UTC().Format(time.RFC3339))
	return nil
}
