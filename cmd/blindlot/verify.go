package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
)

func init() {
	register(command{
		name:    "verify",
		usage:   "--config device.json RECEIPT",
		summary: "Check offline which software a question was sealed to",
		run:     runVerify,
	})
}

func runVerify(_ context.Context, args []string) error {
	fs := newFlags("verify")
	path := fs.String("config", "", "the trust root, in a JSON `file`")
	files, err := parseFlags(fs, args)
	if err != nil {
		return err
	}
	if *path == "" || len(files) != 1 {
		return usageError("give --config and one receipt")
	}
	cfg, err := blindlot.LoadConfig(*path)
	if err != nil {
		return err
	}
	var r blindlot.Receipt
	if err := config.Load(files[0], &r); err != nil {
		return err
	}
	if e, ok := errors.AsType[*blindlot.Error](r.Verify(cfg)); ok {
		return exitError{exitRefused, fmt.Errorf("%s does not hold: %w", files[0], e.Err)}
	}
	fmt.Printf("verified\n  sealed at    %s\n  seat         %d\n  measurement  %s\n  checkpoint   %d %s\n",
		r.SealedAt.Format(time.RFC3339), r.Seat, r.Measurement, r.Checkpoint.Size, r.Checkpoint.Root)
	if r.Hardware == "" {
		return nil
	}
	fmt.Printf("  hardware     %s\n  chip         %s\n", r.Hardware, r.Chip)
	root, err := rootfile.Load(*path)
	if err == nil && root.Simulated() {
		fmt.Println("The chip is simulated, and protects nothing.")
	}
	return err
}
