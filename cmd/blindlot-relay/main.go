// Command blindlot-relay is "blindlot relay" as a program of its own, for the party that runs relays.
// It links nothing that could open a question, an answer or a token.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"larchmere.example/blindlot/internal/relay"
	"larchmere.example/blindlot/internal/server/daemon"
)

func main() {
	file := flag.String("config", "", "the relay's config `file`")
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "Run a relay, which passes on phones' requests without reading them\n\nusage: blindlot-relay --config F")
	}
	flag.Parse()
	if *file == "" || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	relay.Tune(ctx)
	certificates := func(c relay.Config) daemon.Certificates {
		return daemon.Certificates{Public: c.Public}
	}
	if err := daemon.Run(ctx, *file, daemon.ProcessEnv(time.Now), certificates, relay.Run); err != nil {
		fmt.Fprintln(os.Stderr, "blindlot-relay:", err)
		os.Exit(1)
	}
}
