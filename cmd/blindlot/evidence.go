package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/platform/chip"
	"larchmere.example/blindlot/internal/operator/platform/simvendor"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/gpu"
)

func init() {
	register(command{
		name:    "evidence verify",
		usage:   "[--at TIME] REPORT [CERTIFICATE]",
		summary: "Check offline that a report of SEV-SNP, TDX or an NVIDIA GPU comes from a genuine chip",
		run:     runEvidenceVerify,
	})
	register(command{
		name: "evidence report", usage: "--hardware KIND [--certificate F]",
		summary: "Print this confidential machine's chip, image and patch level, to enrol it", run: runEvidenceReport,
	})
}

func runEvidenceVerify(_ context.Context, args []string) error {
	fs := newFlags("evidence verify")
	at := time.Now()
	fs.Func("at", "the `time` at which the certificates must be valid, such as 2027-01-08T00:00:00Z; the default is now", func(text string) error {
		return at.UnmarshalText([]byte(text))
	})
	paths, err := parseFlags(fs, args)
	if err != nil {
		return err
	}
	if len(paths) < 1 || len(paths) > 2 {
		return usageError("give a TDX quote, or a SEV-SNP report and its chip's certificate, or a GPU's report and its chain")
	}
	var files [2][]byte
	for i, path := range paths {
		if files[i], err = chip.ReadFile(path); err != nil {
			return err
		}
	}
	if gpu.IsReport(files[0]) {
		return verifyGPU(paths[0], files[0], files[1], at)
	}
	r, err := evidence.Verify(evidence.RealVendors(), files[0], chip.InDER(files[1]), at)
	if err != nil {
		return exitError{exitRefused, fmt.Errorf("%s is refused: %w", paths[0], err)}
	}
	printReport(r)
	return nil
}

func printReport(r *evidence.Report) {
	fmt.Printf("verified\n  hardware  %s, %s\n  chip      %x\n  patch     %v\n  image     %x\n  data      %x\n",
		r.Chip.Kind, r.Product, r.Chip.ID, r.Patch, r.Image, r.Data)
}

func verifyGPU(path string, report, chain []byte, at time.Time) error {
	chain, _ = config.Text(chain) // What is not text is refused as no chain.
	d, err := gpu.Verify(evidence.RealVendors().NVIDIA, gpu.Evidence{Report: report, Chain: chain}, at)
	if err != nil {
		return exitError{exitRefused, fmt.Errorf("%s is refused: %w", path, err)}
	}
	fmt.Printf("verified\n  hardware  nvidia\n  device    %s\n  nonce     %x\n", d, d.Nonce)
	for _, index := range slices.Sorted(maps.Keys(d.Measurements)) {
		fmt.Printf("  %-9s %x\n", fmt.Sprint("index ", index), d.Measurements[index])
	}
	return nil
}

func runEvidenceReport(_ context.Context, args []string) error {
	fs := newFlags("evidence report")
	var kind evidence.Kind
	var source chip.Config
	fs.TextVar(&kind, "hardware", kind, "this machine's `kind`: sev-snp or tdx")
	fs.StringVar((*string)(&source.ChipCertificate), "certificate", "", "the `file` with AMD's certificate for the chip, if the host supplies none")
	fs.StringVar((*string)(&source.SimulatedMachine), "simulated", "", "ask the simulated machine in this `file`, and not the real one")
	if err := parseOnlyFlags(fs, args, "hardware"); err != nil {
		return err
	}
	e, err := source.Report(kind, [64]byte{})
	if err != nil {
		return err
	}
	vendors := evidence.RealVendors()
	if source.SimulatedMachine != "" {
		vendors = simvendor.Public().Keys()
	}
	r, err := evidence.Verify(vendors, e.Report, e.Certificate, time.Now())
	if err != nil {
		return exitError{exitRefused, fmt.Errorf("this machine is refused: %w", err)}
	}
	printReport(r)
	fmt.Printf("For the topology:\n  \"chip\": \"%s\"\nFor \"approval draft\":\n  --add-image %s --floor %s\n", r.Chip,
		formatImage(evidence.ApprovedImage{Kind: kind, Image: r.Image}), formatFloor(evidence.Floor{Kind: kind, Product: r.Product, Patch: r.Patch}))
	return nil
}
