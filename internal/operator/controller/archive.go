package controller

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/base/durable/sweep"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/base/slow"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/operator/log/consensus"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/tiles"
)

const (
	// archiveFresh is how long it counts that the archive held all that a replica had. A replica answers every second.
	archiveFresh = 5 * time.Second
	// archiveTries is how often a single run tries each replica, which outlasts an election.
	archiveTries = 8
)

// An archiver follows every replica at once, so that none that is cut off or hangs can hold the archive back.
type archiver struct {
	desk string // the folder of the operator's config
	env  serve.Env
	size prometheus.Gauge

	taking, copying slow.Mutex // guard the next two
	archive         *log.Archive
	binaries        *binaries

	mu       sync.Mutex
	replicas int
	outcomes [consensus.MostReplicas]archiveOutcome
	changed  chan struct{}
}

// An archiveOutcome is how the last try at one replica ended.
type archiveOutcome struct {
	asked    time.Time
	err      error
	failures int // in a row
}

// KeepArchive copies the log, its binaries and their names into dir, and goes on doing so until ctx ends. With
// once it returns when it has caught up. It returns the archive's size.
func KeepArchive(ctx context.Context, desk, dir string, once bool, env serve.Env) (size uint64, err error) {
	a := &archiver{
		desk: desk, env: env, binaries: newBinaries(filepath.Join(dir, "binaries")), changed: make(chan struct{}, 1),
		size: prometheus.NewGauge(prometheus.GaugeOpts{Name: "blindlot_archive_size", Help: "Entries that the archive holds."}),
	}
	if a.archive, err = log.OpenArchive(dir); err != nil {
		return 0, err
	}
	sweep.Tree(a.binaries.dir) // A run that was killed may have left most of a binary.
	env.Metrics.MustRegister(a.size)
	env.Ready("archive", func() error { _, err := a.standing(); return err })
	following, stop := context.WithCancel(ctx)
	var followers sync.WaitGroup
	for place := range a.outcomes {
		followers.Go(func() { a.follow(following, place) })
	}
	if once {
		if err = a.awaitCaughtUp(ctx); err == nil {
			err = a.followLeader(ctx, dir, once)
		}
	} else {
		for sleep.For(ctx, archiveFresh) == nil {
			if err := a.followLeader(ctx, dir, once); err != nil && ctx.Err() == nil {
				env.Log.Warn("cannot archive the names of releases, or give the replicas back the binaries that they have lost", "error", err)
			}
		}
	}
	stop()
	followers.Wait()
	return a.archive.Size(), err
}

// followLeader archives the names of releases. An archive that goes on running also gives back the binaries that the leader misses.
func (a *archiver) followLeader(ctx context.Context, dir string, once bool) error {
	op, err := api.OpenOperator(a.desk)
	if err != nil {
		return err
	}
	defer op.Close()
	asking, cancel := context.WithTimeout(ctx, archiveFresh)
	defer cancel()
	status, _ := op.Status(asking) // the followers report a log that does not answer
	if err = archiveNames(dir, status.Releases); once {
		return err
	}
	return errors.Join(err, a.giveBack(ctx, op, status.Releases))
}

func (a *archiver) awaitCaughtUp(ctx context.Context) error {
	for {
		select {
		case <-a.changed:
		case <-ctx.Done():
			return fmt.Errorf("stopped before the archive had caught up: %w", ctx.Err())
		}
		if hopeless, err := a.standing(); err == nil || hopeless {
			return err
		}
	}
}

// standing returns nil if the archive has just held all that a majority of replicas had, while those heard a leader
// whose checkpoint the witnesses had confirmed. Every acknowledged entry and binary is then on one of any majority.
func (a *archiver) standing() (hopeless bool, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var caughtUp, givenUp int
	var reasons []error
	for _, o := range a.outcomes[:max(a.replicas, 1)] {
		if o.err == nil && time.Since(o.asked) < archiveFresh {
			caughtUp++
		}
		if o.failures >= archiveTries || errors.Is(o.err, log.ErrOtherLog) {
			givenUp++
		}
		reasons = append(reasons, o.err)
	}
	if caughtUp > a.replicas/2 {
		return false, nil
	}
	return givenUp > a.replicas/2, errors.Join(errors.New("it has not caught up with a majority of the log's replicas"), errors.Join(reasons...))
}

// record notes how a try ended, and returns the number of failures in a row.
func (a *archiver) record(place int, asked time.Time, err error) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	o := &a.outcomes[place]
	if o.asked, o.err = asked, err; err == nil {
		o.failures = 0
	} else {
		o.failures++
	}
	select {
	case a.changed <- struct{}{}:
	default:
	}
	return o.failures
}

// follow archives from the replica at one place in the operator's config, whenever there is one.
func (a *archiver) follow(ctx context.Context, place int) {
	for wait := time.Duration(0); sleep.For(ctx, wait) == nil; {
		wait = archiveFresh
		if err := a.followUntilFailure(ctx, place); err != nil && ctx.Err() == nil {
			failures := a.record(place, time.Now(), err)
			if failures%60 == 1 {
				a.env.Log.Warn("cannot archive from a log replica", "error", err)
			}
			wait = min(time.Duration(failures)*100*time.Millisecond, time.Second)
		}
	}
}

// followUntilFailure reads the operator's config afresh, since replicas move and authorities change while an archive runs.
func (a *archiver) followUntilFailure(ctx context.Context, place int) error {
	op, err := api.OpenOperator(a.desk)
	if err != nil {
		return err
	}
	defer op.Close()
	a.mu.Lock()
	a.replicas = min(len(op.Config.Logs), len(a.outcomes))
	a.mu.Unlock()
	if place >= len(op.Config.Logs) {
		return nil
	}
	at, client := op.Config.Logs[place], op.Identity.HTTPClient(mtls.Log)
	defer client.CloseIdleConnections()
	// A binary may take minutes to come, and no entry may wait for it.
	g, ctx := errgroup.WithContext(ctx)
	taken := make(chan time.Time, 1) // when the replica was asked for entries that are now held
	g.Go(func() error {
		return a.followEntries(ctx, tiles.Client{HTTP: client, Prefix: at.URL("/log/")}, taken)
	})
	g.Go(func() error {
		for asked := range taken {
			if err := a.copyBinaries(ctx, at, op.Client); err != nil {
				return err
			}
			a.record(place, asked, nil)
		}
		return nil
	})
	return fmt.Errorf("%s: %w", at.Name, g.Wait())
}

// followEntries returns only with an error, and then closes taken.
func (a *archiver) followEntries(ctx context.Context, source tiles.Client, taken chan<- time.Time) (err error) {
	defer close(taken)
	for news := (log.News{}); ; {
		asked, before := time.Now(), news
		if news, err = log.Ask(ctx, source, news.Tag); err != nil {
			return err
		}
		if err := a.take(ctx, news); err != nil {
			return err
		}
		if !news.Led {
			return errors.New("it hears no leader, or is behind")
		}
		if !news.Live {
			return log.ErrUnconfirmed
		}
		if news.Pending && before.Pending && news.Tag == before.Tag {
			return errors.New("it holds entries that no quorum of witnesses has cosigned, and which cannot be archived until then")
		}
		if news.Pending {
			continue // as every entry is for a moment
		}
		select {
		case taken <- asked:
		default:
		}
	}
}

func (a *archiver) take(ctx context.Context, news log.News) error {
	a.taking.Lock()
	defer a.taking.Unlock()
	if err := a.archive.Take(ctx, news); err != nil {
		return err
	}
	a.size.Set(float64(a.archive.Size()))
	return nil
}

func (a *archiver) copyBinaries(ctx context.Context, at serve.Endpoint, client *api.Client) error {
	a.copying.Lock()
	defer a.copying.Unlock()
	for _, d := range a.binaries.digests() {
		a.binaries.holds(d) // drops a copy that has rotted, which a restore would refuse
	}
	if !a.binaries.copyFrom(ctx, at, client, a.env.Log) {
		return errors.New("its binaries were not all copied")
	}
	return nil
}
