package log

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"net/url"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/operator/log/consensus"
	"larchmere.example/blindlot/internal/operator/log/merkle"
	"larchmere.example/blindlot/internal/operator/log/wal"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/tiles"
)

// An Archive is a copy of the log in a folder, from which it can be restored once every replica's
// disk is lost. It holds the full tiles, and one file with the newest checkpoint and the rest.
type Archive struct {
	store *merkle.Store
	head  machine
}

// OpenArchive opens the archive in dir, which is empty if dir is missing.
func OpenArchive(dir string) (*Archive, error) {
	a := &Archive{store: loneStore(dir)}
	data, err := os.ReadFile(a.headPath())
	if errors.Is(err, fs.ErrNotExist) {
		return a, nil
	} else if err != nil {
		return nil, err
	}
	if a.head, err = parseMachine(data); err == nil {
		_, err = a.head.publish(a.head.checkpoint)
	}
	if err != nil || a.head.cosigned != a.head.tree.Size() {
		return nil, fmt.Errorf("%s is damaged", a.headPath())
	}
	return a, nil
}

// loneStore returns a store that has no peers to mend it.
func loneStore(dir string) *merkle.Store {
	return &merkle.Store{Dir: dir, Copies: func(context.Context, tlog.Tile) iter.Seq[[]byte] { return func(func([]byte) bool) {} }}
}

func (a *Archive) headPath() string { return filepath.Join(a.store.Dir, "head") }

// Size returns the number of entries that the archive holds.
func (a *Archive) Size() uint64 { return uint64(a.head.tree.Size()) }

// Pull extends the archive to a source's checkpoint, provided that this extends what it holds. Given
// the tag that the last call returned, it lets a replica wait a second for news.
func (a *Archive) Pull(ctx context.Context, source tiles.Client, tag string) (next string, err error) {
	header, note, err := source.Get(ctx, "checkpoint?wait="+url.QueryEscape(tag), checkpoint.MaxNoteSize)
	if err != nil {
		return "", err
	}
	c, err := checkpoint.ParseNote(note)
	if err != nil {
		return "", err
	}
	if c.Size <= a.Size() {
		return header.Get("ETag"), nil
	}
	head := a.head
	head.tree, err = extend(a.store, head.tree, c.Size, func(t tlog.Tile) ([]byte, error) {
		_, bundle, err := source.Get(ctx, tiles.Path(t), tiles.MaxBundleSize)
		return bundle, err
	}, func(uint64, []byte) {})
	if err != nil {
		return "", err
	}
	if head, err = head.publish(note); err != nil {
		return "", fmt.Errorf("%s does not extend the archive", source.Prefix)
	}
	if err := durable.MkdirAll(a.store.Dir); err != nil {
		return "", err
	}
	// The commit point. Tiles beyond the old head are written again after a crash.
	if err := durable.WriteFile(a.headPath(), head.marshal(), 0o600); err != nil {
		return "", err
	}
	a.head = head
	return header.Get("ETag"), nil
}

// extend grows a tree to size from the bundles that read gives, and passes each new entry to visit.
func extend(store *merkle.Store, tree merkle.Tree, size uint64, read func(tlog.Tile) ([]byte, error), visit func(uint64, []byte)) (merkle.Tree, error) {
	for from := uint64(tree.Size()); from < size; from = uint64(tree.Size()) {
		t := tiles.At(tiles.Entries, from, size)
		bundle, err := read(t)
		if err != nil {
			return tree, err
		}
		entries, err := tiles.ParseBundle(t, bundle)
		if err != nil {
			return tree, err
		}
		entries = entries[from%tiles.Width:]
		for i, e := range entries {
			visit(from+uint64(i), e)
		}
		if tree, err = store.Append(tree, entries); err != nil {
			return tree, err
		}
	}
	return tree, nil
}

// A Rebuilder makes the App's state again from the log's entries.
type Rebuilder interface {
	// Visit is given every entry in order.
	Visit(index uint64, entry []byte)
	State() ([]byte, error)
}

// Restore makes the empty data folder of one replica hold the archived log. The other replicas then
// start on empty folders, and copy it. Every witness must first cosign the archive, since a log that
// went on from less than one of them has seen would be a fork.
func Restore(ctx context.Context, cfg Config, env serve.Env, a *Archive, app Rebuilder) error {
	if a.Size() == 0 {
		return fmt.Errorf("%s holds no archive", a.store.Dir)
	}
	return withDisk(cfg, func(file *wal.File, disk consensus.Disk) error {
		if disk.Snapshot.GetMetadata().GetIndex() > 0 || len(disk.Entries) > 0 || file.Dropped > 0 {
			return fmt.Errorf("%s already holds a log replica", cfg.DataDir)
		}
		n, err := newNotary(cfg, env)
		if err != nil {
			return err
		}
		defer n.client.CloseIdleConnections()
		restored, store := a.head, loneStore(string(cfg.DataDir))
		read := func(t tlog.Tile) ([]byte, error) { return a.store.Tile(ctx, a.head.tree, t) }
		if restored.tree, err = extend(store, merkle.Tree{}, a.Size(), read, app.Visit); err != nil {
			return fmt.Errorf("reading the archive: %w", err)
		}
		if restored.state, err = app.State(); err != nil {
			return err
		}
		if err := n.vouchFor(ctx, store, restored); err != nil {
			return err
		}
		return file.Write(consensus.Restored(a.Size(), restored.marshal()))
	})
}

// vouchFor returns nil if m's checkpoint is one that this log signed, and no witness has seen more.
func (n *notary) vouchFor(ctx context.Context, store *merkle.Store, m machine) error {
	// No signature leaves here unless the log made the same one before, or it could be made into a fork.
	_, signatures, _ := bytes.Cut(n.sign(m.tree).checkpoint, []byte("\n\n"))
	if !slices.ContainsFunc(slices.Collect(bytes.Lines(signatures)), func(line []byte) bool { return bytes.Contains(m.checkpoint, line) }) {
		return errors.New("none of this replica's signing keys signed the archive's checkpoint")
	}
	if refusals := n.tryAll(ctx, store, m.tree); len(refusals) > 0 {
		return fmt.Errorf("every witness must accept the archive's %d entries:\n%w", m.tree.Size(), errors.Join(refusals...))
	}
	return nil
}
