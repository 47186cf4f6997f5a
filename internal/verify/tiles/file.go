package tiles

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/verify/checkpoint"
)

// A leaf file is this header and then each leaf hash in order. It needs no
// checksum, since it is only ever read against a tree's root.
const leafHeader = "blindlot log leaf hashes v1\n"

// SaveLeaves durably extends a leaf file, whose first from hashes are good, to all of h.
func SaveLeaves(path string, h Hashes, from uint64) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteString(leafHeader)
	w := bufio.NewWriter(io.NewOffsetWriter(f, int64(len(leafHeader))+int64(from)*tlog.HashSize))
	for i := from; i < h.Size(); i++ {
		leaf := h.Leaf(i)
		_, _ = w.Write(leaf[:]) // Flush reports it
	}
	return errors.Join(err, w.Flush(), durable.Sync(f), f.Close())
}

// LoadLeaves reads the hashes of tree from a leaf file.
func LoadLeaves(path string, tree checkpoint.Tree) (Hashes, error) {
	f, err := os.Open(path)
	if err != nil {
		return Hashes{}, err
	}
	defer f.Close()
	var h Hashes
	var leaf tlog.Hash
	r := bufio.NewReaderSize(f, 1<<16)
	header, err := r.ReadString('\n')
	for err == nil && h.Size() < tree.Size {
		_, err = io.ReadFull(r, leaf[:])
		h = h.Append(leaf)
	}
	if err != nil || header != leafHeader || h.Tree(tree.Size) != tree {
		return Hashes{}, fmt.Errorf("%s is damaged, or of another version", path)
	}
	return h, nil
}
