package log

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/log/consensus"
	"larchmere.example/blindlot/internal/operator/log/merkle"
	"larchmere.example/blindlot/internal/operator/log/wal"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/parcel"
	"larchmere.example/blindlot/internal/verify/tiles"
)

// A Rebuilder makes the App's state again from the log's entries.
type Rebuilder interface {
	// Visit is given every entry in order.
	Visit(index uint64, entry []byte)
	State() ([]byte, error)
}

// Restore makes the empty data folder of one replica hold the archived log, and any later entries that the witnesses
// keep, in a new era. They also supply what is damaged in the archive. It returns their number. The other replicas then copy it, whatever their folders held. Every
// witness must first cosign the result, since a log that went on from less than one of them has seen would be a fork.
func Restore(ctx context.Context, cfg Config, env serve.Env, a *Archive, app Rebuilder) (size uint64, err error) {
	if a.Size() == 0 && a.damage == nil {
		return 0, fmt.Errorf("%s holds no archive", a.store.Dir)
	}
	err = withDisk(cfg, func(file *wal.File, disk consensus.Disk) error {
		if disk.Snapshot.GetMetadata().GetIndex() > 0 || len(disk.Entries) > 0 || file.Dropped > 0 || file.OtherSize {
			return fmt.Errorf("%s already holds a log replica. If a restore that was interrupted made it, that restore is done: start the replica", cfg.DataDir)
		}
		if err := checkLogIsDown(ctx, cfg); err != nil {
			return err
		}
		n, err := newNotary(cfg, env)
		if err != nil {
			return err
		}
		defer n.client.CloseIdleConnections()
		restored, store := a.head, loneStore(string(cfg.DataDir))
		signed := n.hasSigned(restored.checkpoint)
		read, damage := a.copyTo(ctx, store, signed, app.Visit)
		whole := signed && damage == nil
		lost := n.findLoss(ctx, read, uint64(read.Size())+parcel.Kept*tiles.Width)
		// No signature leaves here unless the log made the same one before, or it could be made into a fork.
		switch {
		case len(lost.entries) > 0:
		case damage != nil:
			return fmt.Errorf("reading the archive, whose damage no witness can make good: %w", damage)
		case !signed:
			return errors.New("none of this replica's signing keys signed the archive's checkpoint")
		}
		visitAll(app.Visit, uint64(read.Size()), lost.entries)
		if restored.tree, err = store.Append(read, lost.entries); err != nil {
			return err
		}
		if restored.tree.Size() < a.head.tree.Size() {
			return errors.Join(fmt.Errorf("the witnesses supply only %d of the archive's %d entries", restored.tree.Size(), a.Size()), damage)
		}
		if restored.state, err = app.State(); err != nil {
			return err
		}
		// Witnesses count whole seconds, and the era must be later than any cosignature or restore before it.
		if err := sleep.For(ctx, time.Second); err != nil {
			return err
		}
		vouched, err := n.vouchFor(ctx, store, restored)
		if err != nil {
			return err
		}
		if !whole { // the archive's own checkpoint may be what is damaged
			restored.checkpoint, restored.cosigned = vouched, restored.tree.Size()
		}
		size = uint64(restored.tree.Size())
		return file.Write(consensus.Restored(cfg.eraOf(vouched), size, restored.marshal()))
	})
	return size, err
}

// checkLogIsDown refuses to restore a log that still has a leader, and whose disks hold more than an archive can.
func checkLogIsDown(ctx context.Context, cfg Config) error {
	id, err := mtls.Load(cfg.TLS)
	if err != nil {
		return err
	}
	if time.Now().After(id.Expiry()) {
		return fmt.Errorf(`the certificate in %s has expired, and its renewals were in the data folder. So no replica would answer this one. `+
			`Run "certificates renew --fleet-down", and copy each log replica's folder`, cfg.TLS.Cert)
	}
	client := id.HTTPClient(mtls.Log)
	defer client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	var g errgroup.Group
	for _, p := range cfg.Peers {
		g.Go(func() error {
			switch news, err := Ask(ctx, tiles.Client{HTTP: client, Prefix: p.URL("/log/")}, ""); {
			case isRefusedHandshake(err):
				return fmt.Errorf("%s runs, and cannot be asked whether it carries the log. To restore the log, stop every replica first: %w", p.Name, err)
			case err == nil && news.Led:
				return fmt.Errorf("%s still carries the log. To refill one replica, start it on an empty folder. To restore the log, stop every replica first", p.Name)
			}
			return nil
		})
	}
	return g.Wait()
}

// isRefusedHandshake reports whether a call reached a server, which then did not stay silent, and sent no reply either.
func isRefusedHandshake(err error) bool {
	call, failed := errors.AsType[*url.Error](err)
	socket, _ := errors.AsType[*net.OpError](err)
	_, nameless := errors.AsType[*net.DNSError](err)
	return failed && !call.Timeout() && !nameless && (socket == nil || socket.Op != "dial")
}

// vouchFor returns a tree's checkpoint cosigned afresh, if no witness has seen more.
func (n *notary) vouchFor(ctx context.Context, store *merkle.Store, m machine) ([]byte, error) {
	// A witness on a dead branch is shown the archive's checkpoint, and then the one that the others have just cosigned.
	// Each round waits as long as its throttle asks.
	const rounds = 3
	for round := 1; ; round++ {
		cosigned, refusals := n.tryAll(ctx, n.sign(store, m.tree, m.tree.Size(), m.settler(store)))
		if len(refusals) == 0 {
			return cosigned.note(), nil
		}
		if round == rounds || !slices.ContainsFunc(refusals, isStuck) || sleep.For(ctx, firstBackOff<<(round-1)) != nil {
			return nil, fmt.Errorf("every witness must accept the archive's %d entries:\n%w", m.tree.Size(), errors.Join(refusals...))
		}
		if cosigned.agree(n.isQuorum) {
			m.checkpoint, m.cosigned = cosigned.note(), m.tree.Size()
		}
	}
}

// eraOf returns the era of a restore that the witnesses vouched for in note. It is by their clocks, since a replica's may be wrong.
func (c Config) eraOf(note []byte) consensus.Era {
	return consensus.Era(max(c.quorumTime(note).Unix(), 0))
}
