package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/operator/issuer/bars"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/wire/problem"
)

func init() {
	order := func(barred bool) func(*flag.FlagSet) operatorFunc {
		return func(*flag.FlagSet) operatorFunc {
			return func(ctx context.Context, op *api.Operator, args []string) error {
				return setBarred(ctx, op, account.ID(args[0]), barred)
			}
		}
	}
	registerOperator("account bar", "", "SUB", "Have every issuer refuse the account whose JWTs have this sub", order(true))
	registerOperator("account unbar", "", "SUB", "Lift an account's bar", order(false))
}

// issuerPatience is how long each issuer has to store an order.
const issuerPatience = 4 * time.Second

func setBarred(ctx context.Context, op *api.Operator, id account.ID, barred bool) error {
	if id == "" {
		return usageError("SUB is empty")
	}
	servers, err := op.Servers()
	if err != nil {
		return err
	}
	issuers := slices.DeleteFunc(servers.List, func(s api.Server) bool { return s.Role != mtls.Issuer })
	// The clock puts this order after those that only absent issuers hold. If it is behind, the replies give the version to beat.
	order := bars.Order{Tag: bars.TagOf(id), State: bars.State{Version: uint64(time.Now().UnixMilli()), Barred: barred}} //nolint:gosec // It is after 1970.
	replies := tellIssuers(ctx, op, issuers, order)
	latest := order.State
	for _, r := range replies {
		if r.state.Version >= latest.Version && r.state != order.State {
			latest = r.state
		}
	}
	if latest != order.State {
		order.State.Version = latest.Version + 1
		replies = tellIssuers(ctx, op, issuers, order)
	}

	stored, refused := 0, false
	for i, r := range replies {
		_, spoke := errors.AsType[*problem.Error](r.err)
		switch name := issuers[i].Name; {
		case r.err == nil && r.state.Barred == barred:
			stored++
		case r.err == nil:
			refused = true
			fmt.Printf("%s holds a later order to the contrary.\n", name)
		case spoke || errors.Is(r.err, errEarlierRelease):
			refused = true
			fmt.Printf("%s did not take the order: %v\n", name, r.err)
		default:
			fmt.Printf("%s did not answer. It learns of the order once it reaches another issuer: %v\n", name, r.err)
		}
	}
	// One copy would not outlast one lost disk.
	if refused || stored < min(2, len(issuers)) {
		return fmt.Errorf("only %d of %d issuers have stored the order: repeat it once the others are mended", stored, len(issuers))
	}
	outcome := "is not barred"
	if barred {
		outcome = "is barred"
	}
	fmt.Printf("The account %q %s. %d of %d issuers have stored that.\n", id, outcome, stored, len(issuers))
	return nil
}

type issuerReply struct {
	state bars.State
	err   error
}

func tellIssuers(ctx context.Context, op *api.Operator, issuers []api.Server, order bars.Order) []issuerReply {
	ctx, cancel := context.WithTimeout(ctx, issuerPatience)
	defer cancel()
	body, _ := json.Marshal(order) // it holds only numbers
	replies := make([]issuerReply, len(issuers))
	var telling sync.WaitGroup
	for i, issuer := range issuers {
		telling.Go(func() {
			replies[i].err = callServer(ctx, op.ClientFor(issuer), http.MethodPost, issuer.URL+bars.Path, bytes.NewReader(body), &replies[i].state)
		})
	}
	telling.Wait()
	return replies
}
