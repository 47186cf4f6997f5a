package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/operator/ledger/journal"
)

const cpuMetric = "process_cpu_seconds_total"

func (c *cluster) each(metric string) (values []float64, sum float64) {
	for _, p := range c.replicas {
		values = append(values, p.metric(metric))
		sum += values[len(values)-1]
	}
	return values, sum
}

func speed(ctx context.Context, o options) error {
	signal, ok := map[string]syscall.Signal{"": 0, "kill": syscall.SIGKILL, "pause": syscall.SIGSTOP}[o.Fault]
	if !ok {
		return errors.New("-fault is kill or pause")
	}
	c, err := newCluster(o)
	if err != nil {
		return err
	}
	defer c.close()
	if err := c.startReplicas(ctx); err != nil {
		return err
	}
	var cpu float64
	r, err := c.underLoad(func() error {
		_, before := c.each(cpuMetric)
		time.Sleep(o.For / 3)
		if o.Fault != "" {
			used, _ := c.each(cpuMetric)
			if leads, sum := c.each("raft_leader"); sum > 0 {
				used = leads
			}
			if err := c.replicas[slices.Index(used, slices.Max(used))].cmd.Process.Signal(signal); err != nil {
				return err
			}
		}
		if time.Sleep(o.For - o.For/3); o.Fault == "" {
			_, cpu = c.each(cpuMetric)
			cpu -= before
		}
		return nil
	})
	if err != nil {
		return err
	}
	fmt.Printf("%s at %.0f/s %s: %s", o.Design, o.Rate, o.Fault, r)
	if o.Fault == "" {
		spenders := r.CPU.Seconds() * o.For.Seconds() / (o.For + warmUp).Seconds()
		fmt.Printf("; CPU µs a spend: replicas %.1f, spenders with load generator %.1f",
			cpu*1e6/float64(len(r.Waits)), spenders*1e6/float64(len(r.Waits)))
	}
	fmt.Println()
	return nil
}

// fill writes a replica's journal as 60,000 spends a second would have. Every
// replica gets the same digests, and none knows yet that its peers hold them.
func fill(p *process, index, tokens int) error {
	replica := core.New(core.Config{Index: index, Rand: rand.Reader})
	disk := unsynced{journal.Dir(p.job.Config.DataDir)}
	j, _, err := journal.Open(journal.Config{Disk: disk, Index: index, SegmentSize: 4 << 20}, replica)
	if err != nil {
		return err
	}
	digests, batch := mathrand.NewPCG(1, 2), make([]uint64, 4000)
	for n := 0; n < tokens && err == nil; n += len(batch) {
		for i := range batch {
			batch[i] = digests.Uint64()
		}
		_, err = j.Append(core.Commit{Batches: []core.Batch{{Epoch: core.Epoch{Number: epoch.Number}, Digests: batch}}})
		err = errors.Join(err, j.Tidy())
	}
	return errors.Join(err, j.Close())
}

// An unsynced disk syncs each file once, as it is closed.
type unsynced struct{ journal.Dir }

type unsyncedFile struct{ journal.File }

func (d unsynced) Allocate(segment uint64, _ int) (journal.File, error) {
	f, err := d.Dir.Allocate(segment, 0)
	return unsyncedFile{f}, err
}

func (unsyncedFile) Sync() error    { return nil }
func (f unsyncedFile) Close() error { return errors.Join(f.File.Sync(), f.File.Close()) }

func recovery(ctx context.Context, o options) error {
	c, err := newCluster(o)
	if err != nil {
		return err
	}
	defer c.close()
	var g errgroup.Group
	for i, p := range c.replicas {
		g.Go(func() error { return fill(p, i, o.Tokens) })
	}
	if err := g.Wait(); err != nil {
		return err
	}
	victim := c.replicas[0]
	timed := func(what string, f func() error) error {
		began := time.Now()
		err := f()
		held, memory := victim.metric("blindlot_ledger_spends_held"), victim.metric("process_resident_memory_bytes")
		fmt.Printf("%s: votes after %.1f s (%.1f s of CPU), holding %.0f tokens in %.1f bytes each\n",
			what, time.Since(began).Seconds(), victim.metric(cpuMetric), held, memory/held)
		if err == nil && held < float64(o.Tokens) {
			err = errors.New("tokens are missing")
		}
		return err
	}
	if err := timed("all three start, and found a life", func() error { return c.startReplicas(ctx) }); err != nil {
		return err
	}
	restart := func() error {
		if err := victim.start(); err != nil {
			return err
		}
		return victim.awaitReady(ctx)
	}
	victim.kill()
	if err := timed("one restarts, and copies its peers in full, which founders have not done", restart); err != nil {
		return err
	}
	for _, wipe := range []bool{false, true} {
		r, err := c.underLoad(func() error {
			time.Sleep(3 * time.Second)
			if victim.kill(); !wipe {
				return timed("restart under load", restart)
			}
			return errors.Join(os.RemoveAll(string(victim.job.Config.DataDir)), timed("refill under load", restart))
		})
		if err != nil {
			return err
		}
		fmt.Println("  meanwhile:", r)
	}
	return nil
}
