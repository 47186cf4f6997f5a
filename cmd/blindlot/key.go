package main

import (
	"context"
	"flag"
	"fmt"

	"larchmere.example/blindlot/internal/operator/controller/api"
)

func init() {
	registerOperator("key rotate", "", "gateway|token", "Rotate the gateways' or the issuers' key ahead of schedule",
		func(*flag.FlagSet) operatorFunc { return rotateKey })
}

func rotateKey(ctx context.Context, op *api.Operator, args []string) error {
	kind := api.KeyKind(args[0])
	if kind != api.GatewayKey && kind != api.TokenKey {
		return usageError("there is no %q key", kind)
	}
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	if err := op.RotateKey(ctx, kind); err != nil {
		return err
	}
	fmt.Printf("The next %s key is in use.\n", kind)
	return nil
}
