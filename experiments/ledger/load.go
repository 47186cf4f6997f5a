package main

import (
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
)

const warmUp = time.Second

// A result is what spenders saw after warming up.
type result struct {
	// Waits has one entry for each new token, accepted or not.
	Waits                  []time.Duration
	Failed, Replays, Twice int
	CPU                    time.Duration
}

// spender sends until ctx ends, and then prints its result.
func spender(ctx context.Context, j job, env serve.Env) error {
	id, err := mtls.Load(j.Config.TLS)
	if err != nil {
		return err
	}
	var start func(b *link.Batch, token [32]byte, done func(*link.Batch, error))
	if j.Design == "raft" {
		start = newRaftClient(id, j.Config.Shard).start
	} else {
		c, err := ledger.NewClient(ledger.ClientConfig{Shards: []ledger.Shard{j.Config.Shard}, DigestKeys: j.Config.DigestKeys}, id, env)
		if err != nil {
			return err
		}
		defer c.Close()
		epoch := epochOf(j.Config.Shard)
		start = func(b *link.Batch, token [32]byte, done func(*link.Batch, error)) { c.Start(b, epoch, token, done) }
	}
	sleep, err := newAlarm()
	if err != nil {
		return err
	}
	var (
		mu       sync.Mutex
		r        result
		accepted [][32]byte
		wg       sync.WaitGroup
		batch    link.Batch
	)
	replayed := func(_ *link.Batch, err error) {
		defer wg.Done()
		mu.Lock()
		defer mu.Unlock()
		if r.Replays++; err == nil {
			r.Twice++
		}
	}
	scored := time.Now().Add(warmUp)
	for due, n := time.Now(), 0; ctx.Err() == nil; n++ {
		due = due.Add(time.Duration(rand.ExpFloat64() / j.Rate * float64(j.Spenders) * float64(time.Second)))
		// Spends that are due together leave together, as at a busy gateway.
		if wait := time.Until(due); wait > 0 || n%256 == 0 {
			batch.Flush()
			if err := sleep(max(time.Until(due), 1)); err != nil {
				return err
			}
		}
		var token [32]byte
		binary.BigEndian.PutUint64(token[:], rand.Uint64())
		binary.BigEndian.PutUint64(token[8:], rand.Uint64())
		wg.Add(1)
		start(&batch, token, func(b *link.Batch, err error) {
			mu.Lock()
			if due.After(scored) {
				if r.Waits = append(r.Waits, time.Since(due)); err != nil {
					r.Failed++
				}
			}
			if err != nil || n%100 != 0 {
				mu.Unlock()
				wg.Done()
				return
			}
			accepted = append(accepted, token)
			again := accepted[rand.IntN(len(accepted))]
			mu.Unlock()
			start(b, again, replayed)
		})
	}
	batch.Flush()
	wg.Wait()
	return gob.NewEncoder(os.Stdout).Encode(r)
}

// underLoad runs f once the spenders have warmed up, and returns what they saw.
func (c *cluster) underLoad(f func() error) (all result, err error) {
	for _, p := range c.spenders {
		if err := p.start(); err != nil {
			return all, err
		}
	}
	time.Sleep(warmUp)
	err = f()
	for _, p := range c.spenders {
		p.stdin.Close()
	}
	for _, p := range c.spenders {
		var r result
		err = errors.Join(err, gob.NewDecoder(p.out).Decode(&r), p.cmd.Wait())
		cpu := p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()
		all = result{append(all.Waits, r.Waits...), all.Failed + r.Failed, all.Replays + r.Replays, all.Twice + r.Twice, all.CPU + cpu}
	}
	if all.Twice > 0 {
		err = errors.Join(err, fmt.Errorf("%d tokens were accepted twice", all.Twice))
	}
	if len(all.Waits) == 0 {
		err = errors.Join(err, errors.New("nothing was spent"))
	}
	return all, err
}

func (r result) String() string {
	slices.Sort(r.Waits)
	ms := func(q float64) float64 { return r.Waits[int(q*float64(len(r.Waits)-1))].Seconds() * 1000 }
	return fmt.Sprintf("%d spends, %d failed, %d replays refused; ms p50 %.2f p99 %.2f p99.9 %.1f max %.0f",
		len(r.Waits), r.Failed, r.Replays, ms(0.5), ms(0.99), ms(0.999), ms(1))
}
