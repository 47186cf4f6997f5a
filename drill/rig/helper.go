package rig

import (
	"context"
	"fmt"
	"os"
	ossignal "os/signal"
	"strconv"
	"syscall"
	"time"

	"larchmere.example/blindlot/drill/rig/network"
	"larchmere.example/blindlot/internal/deploy/roles"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
)

// The first arguments of the rig's own processes.
const (
	serverCommand = "rig-server"     // TAMPERFILE CLOCK ROLE --config FILE
	delayCommand  = "rig-delay-line" // DELAY COUNT, with the TUN devices as files 3 and up

	steadyClock, steppedClock = "steady", "stepped"
)

// Main must be called first in main, or in TestMain. If this process was started as one of
// the rig's own, a server or the delay line, Main plays that part and exits. thin makes the engines of thin nodes.
func Main(thin NewEngine) {
	var err error
	switch args := os.Args[1:]; {
	case len(args) == 6 && args[0] == serverCommand:
		err = runServer(args[1], args[2], args[3], args[5], thin)
	case len(args) == 3 && args[0] == delayCommand:
		err = runDelayLine(args[1], args[2])
	default:
		return
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// runServer does what "blindlot ROLE --config FILE" does, on a machine that can be tampered with.
func runServer(tamperFile, clock, name, configFile string, thin NewEngine) error {
	role, err := roles.Named(name)
	if err != nil {
		return err
	}
	t := &tamperer{file: tamperFile, seats: map[attest.Seat]*hostedSeat{}}
	if os.Getenv(thinVariable) != "" {
		t.launcher = thinLauncher(thin)
	}
	if role.Name == mtls.Platform {
		role = roles.Define(role.Name, role.Summary, nil, t.runPlatform)
	}
	now := time.Now
	if clock == steppedClock {
		now = t.now
	}
	ctx, stop := ossignal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	return role.Run(ctx, configFile, now)
}

func runDelayLine(delayText, countText string) error {
	delay, err := time.ParseDuration(delayText)
	if err != nil {
		return err
	}
	count, err := strconv.Atoi(countText)
	if err != nil {
		return err
	}
	failed := make(chan error)
	for i := range count {
		go func() { failed <- network.Delay(os.NewFile(uintptr(3+i), "tun"), delay) }()
	}
	return <-failed
}
