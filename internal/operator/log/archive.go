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
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/operator/log/merkle"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/tiles"
)

// ErrOtherLog says that neither of an archive and a replica's log is the beginning of the other.
var ErrOtherLog = errors.New("the archive holds another log: give this one an empty folder")

// An Archive is a copy of the log in a folder, from which it can be restored once every replica's
// disk is lost. It holds the full tiles, and one file with the newest checkpoint and the rest.
// It is not safe for concurrent use.
type Archive struct {
	store *merkle.Store
	head  machine
	// damage says why head could not be read, and is empty.
	damage error

	checked time.Time // when every file was last found sound
}

// OpenArchive opens the archive in dir, which is empty if dir is missing.
func OpenArchive(dir string) (*Archive, error) {
	a, err := openArchive(dir)
	if err == nil && a.damage != nil {
		return nil, a.damage
	}
	return a, err
}

// OpenArchiveToRestore also opens one whose head is damaged or missing, which is good for nothing but Restore.
func OpenArchiveToRestore(dir string) (*Archive, error) {
	a, err := openArchive(dir)
	if err == nil && a.Size() == 0 && a.damage == nil {
		if _, err := a.store.Unchecked(tiles.Full(tiles.Entries, 0)); err == nil {
			a.damage = fmt.Errorf("%s is missing", a.headPath())
		}
	}
	return a, err
}

func openArchive(dir string) (*Archive, error) {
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
		a.head, a.damage = machine{}, fmt.Errorf("%s is damaged: if the log still runs, remove that file and archive it again", a.headPath())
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

// News is one replica's checkpoint.
type News struct {
	// Led says that the replica hears a leader, and keeps up with it.
	Led bool
	// Live says that the witnesses have also confirmed that leader's checkpoint. Without it, the log may have more.
	Live bool
	// Pending says that the replica also holds entries which no quorum has cosigned yet.
	Pending bool
	// Tag lets the next Ask wait for another checkpoint.
	Tag string

	source tiles.Client
	note   []byte
	tree   checkpoint.Tree
}

// Ask returns a replica's checkpoint. Given the last one's tag, it lets the replica wait a second for another.
func Ask(ctx context.Context, source tiles.Client, tag string) (News, error) {
	header, note, err := source.Get(ctx, "checkpoint?wait="+url.QueryEscape(tag), checkpoint.MaxNoteSize)
	if err != nil {
		return News{}, err
	}
	c, err := checkpoint.ParseNote(note)
	if err != nil {
		return News{}, err
	}
	live := header.Get(staleHeader) == ""
	return News{
		Led: live || header.Get(unconfirmedHeader) != "", Live: live, Pending: header.Get(pendingHeader) != "",
		Tag: header.Get("ETag"), source: source, note: note, tree: c.Tree,
	}, nil
}

// Take returns nil once the archive holds all that a checkpoint covers, and would restore. It reads every file back at
// its first call and every few hours, and mends what is damaged from that replica.
func (a *Archive) Take(ctx context.Context, news News) error {
	read := func(t tlog.Tile) ([]byte, error) {
		_, data, err := news.source.Get(ctx, tiles.Path(t), tiles.MaxBundleSize)
		return data, err
	}
	store := &merkle.Store{Dir: a.store.Dir, Repaired: func(tlog.Tile, error) {}, Copies: func(_ context.Context, t tlog.Tile) iter.Seq[[]byte] {
		return func(yield func([]byte) bool) {
			if data, err := read(t); err == nil {
				yield(data)
			}
		}
	}}
	if stored, err := os.ReadFile(a.headPath()); err != nil || !bytes.Equal(stored, a.head.marshal()) {
		a.checked = time.Time{} // the folder is new, or something else has written to it
		if found, err := OpenArchive(a.store.Dir); err == nil && found.Size() > a.Size() {
			a.head = found.head
		}
	}
	due := time.Since(a.checked) > scrubEvery
	head, err := a.headWith(ctx, store, news, read)
	if err != nil || !due && head.cosigned == a.head.cosigned {
		return err
	}
	if err := durable.MkdirAll(store.Dir); err != nil {
		return err
	}
	// The commit point. Tiles beyond the old head are written again after a crash.
	if err := durable.WriteFile(a.headPath(), head.marshal(), 0o600); err != nil {
		return err
	}
	if a.head = head; !due {
		return nil
	}
	for tile := range head.tree.FullTilesSince(merkle.Tree{}) {
		if err := errors.Join(ctx.Err(), store.Check(ctx, head.tree, tile)); err != nil {
			return err
		}
	}
	a.checked = time.Now()
	return nil
}

// headWith returns the longer of the archive's head and the replica's, if one is the beginning of the other.
func (a *Archive) headWith(ctx context.Context, store *merkle.Store, news News, read func(tlog.Tile) ([]byte, error)) (head machine, err error) {
	head = a.head
	if size := int64(news.tree.Size); size < head.tree.Size() {
		proof, err := store.ProveTree(ctx, head.tree, size)
		if err == nil && tlog.CheckTree(proof, head.tree.Size(), head.tree.Root(), size, news.tree.Root) != nil {
			err = ErrOtherLog
		}
		return head, err
	}
	if head.tree, err = extend(store, head.tree, news.tree.Size, read, func(uint64, []byte) {}); err != nil {
		return head, err
	}
	if head, err = head.publish(news.note); err != nil {
		return head, ErrOtherLog
	}
	return head, nil
}

// copyTo copies the archive's entries into store, as far as they can be read, and says what stopped it.
// Unless toEnd is set it leaves out the last bundle, so that a witness's copy of that comes with a checkpoint over them all.
func (a *Archive) copyTo(ctx context.Context, store *merkle.Store, toEnd bool, visit func(uint64, []byte)) (merkle.Tree, error) {
	size, read := a.Size(), func(t tlog.Tile) ([]byte, error) { return a.store.Tile(ctx, a.head.tree, t) }
	if a.damage != nil {
		for read = a.store.Unchecked; ; size += tiles.Width {
			if _, err := read(tiles.Full(tiles.Entries, int64(size/tiles.Width))); err != nil {
				break
			}
		}
	}
	if !toEnd && size > 0 {
		size = (size - 1) / tiles.Width * tiles.Width
	}
	tree, err := extend(store, merkle.Tree{}, size, read, visit)
	return tree, errors.Join(a.damage, err)
}

// extend grows a tree to size from the bundles that read gives, and passes each new entry to visit.
func extend(store *merkle.Store, tree merkle.Tree, size uint64, read func(tlog.Tile) ([]byte, error), visit func(uint64, []byte)) (merkle.Tree, error) {
	for from := uint64(tree.Size()); from < size; from = uint64(tree.Size()) {
		entries, err := readEntries(read, from, size)
		if err != nil {
			return tree, err
		}
		visitAll(visit, from, entries)
		if tree, err = store.Append(tree, entries); err != nil {
			return tree, err
		}
	}
	return tree, nil
}

// readEntries returns the entries from one index to the end of its bundle, in a log of that size.
func readEntries(read func(tlog.Tile) ([]byte, error), from, size uint64) ([][]byte, error) {
	t := tiles.At(tiles.Entries, from, size)
	bundle, err := read(t)
	if err != nil {
		return nil, err
	}
	entries, err := tiles.ParseBundle(t, bundle)
	if err != nil {
		return nil, err
	}
	return entries[from%tiles.Width:], nil
}

func visitAll(visit func(uint64, []byte), from uint64, entries [][]byte) {
	for i, e := range entries {
		visit(from+uint64(i), e)
	}
}
