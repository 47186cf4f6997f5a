package tiles

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// Parallel is how many tiles a reader should fetch at once.
	Parallel = 8

	requestTimeout = 10 * time.Second
)

// A Client reads a log over HTTP.
type Client struct {
	HTTP *http.Client
	// Prefix is the URL that comes before "checkpoint" and "tile/".
	Prefix string
}

// Get returns the header and body of a resource of at most limit bytes.
func (c Client) Get(ctx context.Context, path string, limit int) (http.Header, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, c.Prefix+path, nil)
	if err != nil {
		return nil, nil, err
	}
	resp, err := c.HTTP.Do(req)
	if err != nil {
		return nil, nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, nil, fmt.Errorf("%s: %w", req.URL, problem.Read(resp))
	}
	body, err := io.ReadAll(io.LimitReader(resp.Body, int64(limit)+1))
	if err == nil && len(body) > limit {
		err = fmt.Errorf("%s is larger than %d bytes", req.URL, limit)
	}
	return resp.Header, body, err
}

// Entries returns the contents of an entry bundle, checked against the log's hashes.
func (c Client) Entries(ctx context.Context, t tlog.Tile, hashes Hashes) ([][]byte, error) {
	_, data, err := c.Get(ctx, Path(t), MaxBundleSize)
	if err != nil {
		return nil, err
	}
	entries, err := ParseBundle(t, data)
	for i, e := range entries {
		if index := uint64(t.N)*Width + uint64(i); tlog.RecordHash(e) != hashes.Leaf(index) {
			return nil, fmt.Errorf("entry %d does not match the tree", index)
		}
	}
	return entries, err
}

// Leaves returns the leaf hashes from index from to the end of a log of that
// size, unverified.
func (c Client) Leaves(ctx context.Context, from, size uint64) ([]tlog.Hash, error) {
	if from >= size {
		return nil, nil
	}
	var parts []*[]tlog.Hash
	g, groupCtx := errgroup.WithContext(ctx)
	g.SetLimit(Parallel)
	for index := from - from%Width; index < size && groupCtx.Err() == nil; index += Width {
		t, part := At(0, index, size), new([]tlog.Hash)
		parts = append(parts, part)
		g.Go(func() error {
			_, data, err := c.Get(groupCtx, Path(t), Width*tlog.HashSize)
			if err == nil {
				*part, err = ParseHashes(t, data)
			}
			return err
		})
	}
	if err := cmp.Or(g.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	leaves := make([]tlog.Hash, 0, len(parts)*Width)
	for _, part := range parts {
		leaves = append(leaves, *part...)
	}
	return leaves[from%Width:], nil
}
