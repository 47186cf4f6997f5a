package issuer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/durable/summed"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/ledger"
)

// A request that fails or is given up leaves a whole batch of credit, or of undecided claims, which a crash would lose.
// Neither may be stored as it is, since a copy of the disk would give it twice. So the issuer gives both up, in exchange for slots
// that have yet to be won in the ledger, and stores the numbers of those. However many runs read them, only one wins each.
const (
	// spareSlot is set in the number of each slot that is made from credit. No quota has so many slots.
	spareSlot slotRound = 1 << 31
	// A holding is set aside once it has not changed for one or two of these, so that a prompt retry finds its credit at hand.
	sweepEvery = 500 * time.Millisecond
	// sparesDir is in the data folder. It has a folder for each day, and in that a summed file of JSON for each account.
	sparesDir = "spare-slots"
)

// spares is what an issuer stores of one account's day.
type spares struct {
	Number uint32  `json:"number"`
	ID     shortID `json:"id"`
	// Rounds are those to claim that no walk would find.
	Rounds    []slotRound                  `json:"rounds,omitempty"`
	Abandoned map[slotRound][]ledger.Owner `json:"abandoned,omitempty"`
}

// setAside leaves a holding less than one slot of credit, and no claim that may have won. It returns the content
// of the holding's file, or nil if it needs none. No claim may be under way.
func (h *holding) setAside(number uint32) []byte {
	for range h.credit(0) / slotSize {
		h.Totals.Net -= slotSize
		h.addClaim(spareSlot | slotRound(rand.Uint32()))
	}
	s := spares{Number: number, ID: h.id}
	for _, c := range slices.Clone(h.Claims) {
		switch {
		case c.Recount:
		case c.Unanswered:
			h.dropClaim(c)
			h.abandon(c.Round, c.Owners)
		case c.Round >= spareSlot:
			s.Rounds = append(s.Rounds, c.Round)
		}
	}
	slices.Sort(s.Rounds)
	if s.Rounds, s.Abandoned = slices.Compact(s.Rounds), h.Abandoned; len(s.Rounds)+len(s.Abandoned) == 0 {
		return nil
	}
	content, _ := json.Marshal(s) // it holds only numbers
	return content
}

// sweep sets aside the holdings that have come to rest. It returns the files that must change, by path, and the latest day.
func (q *quota) sweep() (files map[string][]byte, latest uint32) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.stopped {
		return nil, 0
	}
	files = map[string][]byte{}
	for number, b := range q.books {
		latest = max(latest, number)
		for _, id := range b.cameToRest() {
			h := b.open(id)
			if h.wanted > 0 || h.claimsUnderWay() > 0 {
				b.changed[id] = true
			} else if content := h.setAside(number); !bytes.Equal(content, h.stored) {
				h.stored, files[fmt.Sprintf("%d/%x", number, id)] = content, content
			}
			h.close()
		}
	}
	return files, latest
}

// keepSpares keeps the files in a data folder up to date until ctx ends.
func (q *quota) keepSpares(ctx context.Context, dataDir string, log *slog.Logger) {
	dir, pruned := filepath.Join(dataDir, sparesDir), uint32(0)
	for sleep.For(ctx, sweepEvery) == nil {
		files, latest := q.sweep()
		failure := storeAll(ctx, files, func(path string, content []byte) error { return storeSpares(filepath.Join(dir, path), content) })
		if latest > pruned {
			pruned, failure = latest, errors.Join(failure, pruneSpares(dir, latest))
		}
		if failure != nil {
			log.Warn("cannot store some accounts' spare slots, which a crash would lose", "error", failure)
		}
	}
}

// storeAll stores many files at once, so that they share the disk's syncs: one fault of the ledger fails hundreds of requests.
// If ctx ends first, the bequest has the rest.
func storeAll(ctx context.Context, files map[string][]byte, store func(path string, content []byte) error) error {
	var storing errgroup.Group
	storing.SetLimit(64)
	for path, content := range files {
		if ctx.Err() == nil {
			storing.Go(func() error { return store(path, content) })
		}
	}
	return storing.Wait()
}

func storeSpares(path string, content []byte) error {
	if content == nil {
		return os.RemoveAll(path)
	}
	return errors.Join(durable.MkdirAll(filepath.Dir(path)), summed.Write(path, content, 0o600))
}

// pruneSpares removes the folders of the days before yesterday.
func pruneSpares(dir string, today uint32) error {
	days, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, day := range days {
		if number, bad := strconv.ParseUint(day.Name(), 10, 32); bad == nil && number+1 < uint64(today) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, day.Name())))
		}
	}
	return err
}

// readSpares takes up the slots that earlier runs have stored. A file that is damaged costs its account those.
func (q *quota) readSpares(dataDir string) {
	dir := filepath.Join(dataDir, sparesDir)
	paths, _ := fs.Glob(os.DirFS(dir), "*/*") // the pattern is well formed
	for _, path := range paths {
		var s spares
		content, err := summed.Read(filepath.Join(dir, path))
		if err != nil || json.Unmarshal(content, &s) != nil {
			continue
		}
		q.mu.Lock()
		h := q.book(s.Number).open(s.ID)
		for _, round := range s.Rounds {
			h.addClaim(round)
		}
		h.learn(nil, s.Abandoned)
		h.stored = content
		h.close()
		q.mu.Unlock()
	}
}
