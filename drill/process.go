package drill

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"larchmere.example/blindlot/drill/engine"
	"larchmere.example/blindlot/drill/rig"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/wire/launch"
)

// shareCommand is the only argument of a process that plays a share. Its shareOrder comes on
// standard input.
const shareCommand = "drill-share"

// Main must be called first in main, or in TestMain. A drill starts its own binary as servers,
// nodes, model servers and shares of the load. If this process is one of those, Main plays the part and exits.
func Main() {
	rig.Main(newEngine)
	if len(os.Args) > 2 && os.Args[1] == engine.ServeCommand {
		fmt.Fprintln(os.Stderr, engine.ServeModel(os.Args[1:]))
		os.Exit(1)
	}
	if len(os.Args) != 2 {
		return
	}
	switch os.Args[1] {
	case launch.Command:
		node.Main(func(c node.Config, boot launch.Boot) (node.Engine, error) {
			e, err := newEngine(c, boot)
			if err != nil {
				return nil, err
			}
			// The engine has opened its notes, and nothing else in a node has a reason to write a file.
			return e, trapFileWrites()
		})
	case shareCommand:
		ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		var order shareOrder
		err := json.NewDecoder(os.Stdin).Decode(&order)
		if err == nil {
			err = playShare(ctx, order)
		}
		if err != nil {
			fmt.Fprintf(os.Stderr, "%s: %v\n", sharePart(order.Index), err)
			os.Exit(1)
		}
		os.Exit(0)
	}
}

func newEngine(c node.Config, boot launch.Boot) (node.Engine, error) {
	var own engine.Config
	if err := json.Unmarshal(c.Engine, &own); err != nil {
		return nil, fmt.Errorf(`the configuration's "engine": %w`, err)
	}
	if c.Model != nil {
		return engine.NewNoted(own, c, boot)
	}
	return engine.New(own, boot.Seat)
}
