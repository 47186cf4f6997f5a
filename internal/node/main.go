package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/server/economy"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/pace"
	"larchmere.example/blindlot/internal/verify/nodeid"
	"larchmere.example/blindlot/internal/wire/launch"
)

// Main is the whole life of a node process, which a platform has launched. It
// does not return.
func Main(newEngine func(Config, launch.Boot) (Engine, error)) {
	if len(os.Args) != 2 || os.Args[1] != launch.Command {
		fmt.Fprintln(os.Stderr, "A node is launched by its platform. To run this one: blindlot release publish --binary", os.Args[0])
		os.Exit(2)
	}
	if err := run(newEngine); err != nil {
		fmt.Fprintln(os.Stderr, "node:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

func run(newEngine func(Config, launch.Boot) (Engine, error)) error {
	// A traceback prints the words that were passed as arguments.
	debug.SetTraceback("none")
	if err := forbidDumps(); err != nil {
		return fmt.Errorf("turning off core dumps: %w", err)
	}
	// A blocking read would keep its processor for up to 20 ms after each of the
	// platform's polls, and the node may have no other.
	if err := errors.Join(syscall.SetNonblock(syscall.Stdin, true), syscall.SetNonblock(syscall.Stdout, true)); err != nil {
		return err
	}
	in, out := os.NewFile(uintptr(syscall.Stdin), "stdin"), os.NewFile(uintptr(syscall.Stdout), "stdout")
	host, err := launch.Attach(sock.NewPipe(in), sock.NewPipe(out))
	if err != nil {
		return err
	}
	return runSeat(context.Background(), host, newEngine, true)
}

// Run serves the seat until ctx ends, in a process that the node shares with others, as in a simulation or a drill.
func Run(ctx context.Context, host *launch.Host, newEngine func(Config, launch.Boot) (Engine, error)) error {
	return runSeat(ctx, host, newEngine, false)
}

// runSeat serves the seat, and until a signal if the node is alone in its process.
// It returns as soon as the platform has ended, whatever the node is waiting for.
// The sandbox ends a node with its platform too, but not if that ends while the sandbox is being made.
func runSeat(ctx context.Context, host *launch.Host, newEngine func(Config, launch.Boot) (Engine, error), alone bool) error {
	ended := make(chan error, 1)
	go func() { ended <- serveSeat(ctx, host, newEngine, alone) }()
	select {
	case err := <-ended:
		return err
	case <-host.Gone():
		return launch.ErrGone
	}
}

func serveSeat(ctx context.Context, host *launch.Host, newEngine func(Config, launch.Boot) (Engine, error), alone bool) error {
	config, err := ParseConfig(host.Boot.Config)
	var engine Engine
	if err == nil {
		engine, err = newEngine(config, host.Boot)
	}
	if err != nil {
		return errors.Join(err, host.Refuse(err))
	}
	if host.Boot.Standby || host.Boot.AwaitSeat {
		if err := host.AwaitSeat(); err != nil {
			return err
		}
	}
	n := New(config, nodeid.Seat(host.Boot.Seat), engine)
	if m := machine.Of(ctx); m != nil {
		n.wheel.Timer = pace.SimulatedTimer(m)
	} else if alone {
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGTERM, os.Interrupt)
		defer stop()
		if n.wheel.Timer, err = pace.ExactTimer(); err != nil {
			return err
		}
		n.wheel.CPU = economy.CPUTime
		economy.LoosenTimers() // The wheel has an exact timer, and no question waits for another.
		n.governor = &governor{node: n, load: economy.NewGovernor()}
	}
	ended := make(chan error, 2)
	seated, leave := context.WithCancel(context.Background())
	defer leave()
	go func() {
		<-n.vacated.happened
		leave()
	}()
	for _, news := range []event{n.quoted, n.left, n.vacated} {
		go func() {
			<-news.happened
			_ = host.Report() // If the platform has gone, host.Gone says so.
		}()
	}
	if w, ok := engine.(Watcher); ok {
		go func() { w.ServerKilled(<-host.ServerKilled()) }()
		go func() {
			// The platform ends the model server of a node that has vacated its seat.
			if err := w.Watch(seated); !n.vacated.isSet() {
				ended <- err
			}
		}()
	}
	host.Serve(n)
	go func() { ended <- n.Serve(ctx, host.Boot.Listen, host.Identity, host) }()
	return <-ended
}
