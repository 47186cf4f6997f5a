package log

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/parcel"
	"larchmere.example/blindlot/internal/verify/tiles"
)

// barredFor is how long a witness is sent no entries after a proxy in front of it has refused some.
const barredFor = time.Minute

// A shelf is what the log knows of the entries that a witness keeps.
type shelf struct {
	// wants is the parcel.WantsHeader of its last reply.
	wants string
	// barred is the last refusal of a proxy, until entries pass again.
	barred   string
	barredAt time.Time
}

// keeps reports whether the witness is to be sent entries. If not, it counts as one on other software does.
func (w *witness) keeps() bool {
	return w.shelf.wants != "" && !w.limited && time.Since(w.shelf.barredAt) > barredFor
}

// wanted returns the newest bundle that the witness has said it lacks.
func (w *witness) wanted(req request) (index uint64, found bool, err error) {
	if !w.keeps() || w.shelf.wants == parcel.WantsNone {
		return 0, false, nil
	}
	bundles := parcel.Count(uint64(req.tree.Size()))
	if index, err = strconv.ParseUint(w.shelf.wants, 10, 64); err != nil || index >= bundles {
		return 0, false, fmt.Errorf("it wants the bundle %.20q, of %d", w.shelf.wants, bundles)
	}
	return index, true, nil
}

// ask returns the witness's reply to the checkpoint. One that keeps entries gets the unpublished ones first, so that the log can
// reclaim all that it has cosigned. It says which it lacks, and its cosignature counts only once it lacks none of those.
func (w *witness) ask(ctx context.Context, req request) (status int, reply []byte, err error) {
	size := uint64(req.tree.Size())
	index, send := parcel.Count(size)-1, w.keeps() && req.published < size
	for last, try := ^uint64(0), 0; try < parcel.Wanted+4; try++ {
		if req.withdrawn != nil && req.withdrawn() {
			return 0, nil, errors.New("it was not asked, since this replica may no longer lead")
		}
		var got witnessReply
		if send {
			// A witness that wants the same bundle again lacks its beginning too.
			got, err = w.sendParcel(ctx, req, index, index == last)
			last = index
		} else if got, err = w.post(ctx, w.client, req.tree, "/add-checkpoint", req.forWitnesses); err == nil {
			w.shelf.wants = got.wants
		}
		if err != nil || got.status != http.StatusOK {
			return got.status, got.body, err
		}
		cosigned := !send
		if cosigned {
			w.size = req.tree.Size()
		}
		if index, send, err = w.wanted(req); err != nil {
			return 0, nil, err
		}
		if send = send && req.published < min(size, (index+1)*tiles.Width); cosigned && !send {
			return got.status, got.body, nil
		}
	}
	return 0, nil, errors.New("it keeps wanting more entries")
}

// backfill sends a witness that has cosigned req the older bundles that it lacks, for as long as nothing else waits for it.
// After a failure, the next cosignature leads to another try.
func (w *witness) backfill(ctx context.Context, req request, idle func() bool) {
	for range parcel.Wanted {
		index, found, _ := w.wanted(req)
		if !found || !idle() {
			return
		}
		if got, err := w.sendParcel(ctx, req, index, true); err != nil || got.status != http.StatusOK {
			return
		}
	}
}

// sendParcel sends a bundle, or only its part that follows the witness's last checkpoint.
func (w *witness) sendParcel(ctx context.Context, req request, index uint64, whole bool) (witnessReply, error) {
	from := index * tiles.Width
	if !whole {
		from = max(from, uint64(w.size))
	}
	content, err := req.parcel(ctx, index, from)
	if err != nil {
		return witnessReply{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout+parcel.TravelTime(len(content)))
	defer cancel()
	got, err := w.post(ctx, w.direct, req.tree, "/add-parcel", content)
	refused := got.status >= http.StatusBadRequest && got.status < http.StatusInternalServerError && got.status != http.StatusConflict
	switch {
	case err != nil:
	case refused && got.wants == "": // which none of our witnesses leaves out
		if w.shelf.barred == "" {
			w.log.Warn("the witness keeps no entries, since what stands in front of it refuses /add-parcel", "status", got.status)
		}
		w.shelf.barred, w.shelf.barredAt = fmt.Sprint("it keeps no entries, since /add-parcel gets status ", got.status), time.Now()
		return witnessReply{status: http.StatusOK}, nil
	case refused:
		w.shelf.wants = "" // so that the next refusal is the checkpoint's, and is heeded by the throttle
	case got.status == http.StatusOK:
		if w.shelf.wants = got.wants; got.wants == parcel.WantsNone {
			w.shelf.barred = ""
		}
	}
	return got, err
}

// parcel returns one bundle of the request's tree, encoded for a witness, without the entries of the log before from.
func (r request) parcel(ctx context.Context, index, from uint64) ([]byte, error) {
	entries, proof, err := r.tree.bundle(ctx, index)
	if err != nil {
		return nil, err
	}
	bundle := tiles.Bundle(entries[min(from-index*tiles.Width, uint64(len(entries))):])
	return parcel.Parcel{Note: r.forWitnesses, Index: index, Proof: proof, Bundle: bundle}.Marshal(), nil
}

// anyKeptNote returns a tree's note as the log gave it to one of the witnesses, with the signatures of keys that only witnesses know.
// A deputy cannot check those, and the witness may lie. So each call picks one at random, or none.
func (n *notary) anyKeptNote(ctx context.Context, tree checkpoint.Tree) []byte {
	ctx, cancel := context.WithTimeout(ctx, deputySpread)
	defer cancel()
	notes := [][]byte{nil}
	for _, p := range n.parcels(ctx, tree.Size-1, 0) {
		if p.Checkpoint.Tree == tree {
			notes = append(notes, p.Note)
		}
	}
	return notes[rand.N(len(notes))]
}
