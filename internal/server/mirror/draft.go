package mirror

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/view"
)

// A Draft is a mirror's tree with further entries that no quorum has cosigned yet. It never changes.
type Draft struct {
	held    reader
	entries [][]byte
	hashes  []tlog.Hash // the stored hashes that follow held's
}

// Draft returns Latest and its tree.
func (m *Mirror) Draft() (*view.Snapshot, Draft) {
	s := m.state.Load()
	return s.snapshot, Draft{held: m.from(s.edge, func(tlog.Tile) ([]byte, error) { return nil, errNoTile })}
}

// Size returns the number of entries.
func (d Draft) Size() int64 { return int64(d.held.Size) + int64(len(d.entries)) }

// With returns d with more entries.
func (d Draft) With(entries [][]byte) Draft {
	d.entries, d.hashes = slices.Clip(d.entries), slices.Clip(d.hashes)
	for _, entry := range entries {
		hashes, _ := tlog.StoredHashes(d.Size(), entry, d) // it reads only the edge, which is in memory
		d.entries, d.hashes = append(d.entries, entry), append(d.hashes, hashes...)
	}
	return d
}

// Head returns what a checkpoint says of the tree.
func (d Draft) Head() checkpoint.Tree {
	root, _ := tlog.TreeHash(d.Size(), d) // as in With
	return checkpoint.Tree{Size: uint64(d.Size()), Root: root}
}

// ReadHashes implements tlog.HashReader, for the hashes that the mirror has in memory.
func (d Draft) ReadHashes(indexes []int64) (hashes []tlog.Hash, err error) {
	first := tlog.StoredHashCount(int64(d.held.Size))
	for _, index := range indexes {
		if index >= first {
			hashes = append(hashes, d.hashes[index-first])
			continue
		}
		held, err := d.held.ReadHashes([]int64{index})
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, held...)
	}
	return hashes, nil
}

// Adopt verifies and takes a checkpoint of d, for which the witnesses were asked at that time.
func (m *Mirror) Adopt(ctx context.Context, d Draft, note []byte, asked time.Time) error {
	from := supplier{
		tile: func(t tlog.Tile) ([]byte, error) { return tlog.ReadTileData(t, d) },
		entry: func(index uint64) ([]byte, error) {
			if index < d.held.Size || index >= uint64(d.Size()) {
				return nil, errors.New("the manifest names an entry that is not among the new ones")
			}
			return d.entries[index-d.held.Size], nil
		},
	}
	n, err := checkpoint.ParseNote(note)
	if err != nil {
		return err
	}
	if err := m.adopt(ctx, from, n, true); err != nil {
		return err
	}
	m.vouched.advance(asked)
	m.confirmed.advance(asked)
	return nil
}
