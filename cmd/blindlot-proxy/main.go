// Command blindlot-proxy is "blindlot proxy" with none of the servers' code. The Python package holds it.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"larchmere.example/blindlot/internal/phone/proxy"
)

func main() {
	var c proxy.Command
	c.AddFlags(flag.CommandLine)
	flag.Parse()
	err := c.Check()
	if flag.NArg() > 0 {
		err = fmt.Errorf("unexpected argument %q", flag.Arg(0))
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "blindlot-proxy: %v\nusage: blindlot-proxy %s\n", err, proxy.Usage)
		os.Exit(2)
	}
	signal.Ignore(syscall.SIGPIPE) // Otherwise the loss of whoever reads its output would end every open answer.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	if err := c.Run(ctx); err != nil {
		if c.Listen == proxy.Parent {
			fmt.Println(err) // the parent is waiting for "ready", and raises this in its place
		} else {
			fmt.Fprintln(os.Stderr, "blindlot-proxy:", err)
		}
		os.Exit(1)
	}
}
