package main

import (
	"context"
	"flag"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
)

// orderTimeout is how long an operator's command waits for the log to answer.
const orderTimeout = time.Minute

// An operatorFunc is the body of a command that talks to the controller.
type operatorFunc func(ctx context.Context, op *api.Operator, args []string) error

// registerOperator adds a command that takes --dir and, if operand is not empty,
// one positional argument. setup declares its other flags and returns its body.
func registerOperator(name, flags, operand, summary string, setup func(*flag.FlagSet) operatorFunc) {
	register(command{name: name, usage: "--dir D " + flags + " " + operand, summary: summary, run: func(ctx context.Context, args []string) error {
		fs := newFlags(name)
		dir := fs.String("dir", "", "the `folder` that holds "+api.OperatorFile)
		body := setup(fs)
		args, err := parseFlags(fs, args)
		switch {
		case err != nil:
			return err
		case *dir == "":
			return usageError("--dir is required")
		case operand == "" && len(args) > 0:
			return usageError("unexpected argument %q", args[0])
		case operand != "" && len(args) != 1:
			return usageError("give one %s", operand)
		}
		op, err := api.OpenOperator(*dir)
		if err != nil {
			return err
		}
		defer op.Close()
		return body(ctx, op, args)
	}})
}

// inTime runs one call to the controller under orderTimeout.
func inTime[Request, Reply any](ctx context.Context, call func(context.Context, Request) (Reply, error), request Request) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	return call(ctx, request)
}
