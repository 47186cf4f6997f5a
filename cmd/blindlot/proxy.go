package main

import (
	"context"
	"os/signal"
	"syscall"

	"larchmere.example/blindlot/internal/phone/proxy"
)

func init() {
	register(command{
		name:    "proxy",
		usage:   proxy.Usage,
		summary: "Serve the OpenAI API on loopback, in front of the client",
		run:     runProxy,
	})
}

func runProxy(ctx context.Context, args []string) error {
	var c proxy.Command
	fs := newFlags("proxy")
	c.AddFlags(fs)
	if err := parseOnlyFlags(fs, args); err != nil {
		return err
	}
	if err := c.Check(); err != nil {
		return usageError("%v", err)
	}
	signal.Ignore(syscall.SIGPIPE) // Otherwise the loss of whoever reads its output would end every open answer.
	return c.Run(ctx)
}
