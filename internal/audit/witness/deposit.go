package witness

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/sign"
)

// A cosignature outlives the disk of the witness that made it. So before a witness cosigns
// a new checkpoint, it deposits that checkpoint with so many peers that any which it later
// catches up from include an honest one of them. A peer only keeps a deposit, and gives it
// to whoever catches up. It is not bound by it.

// confirmAgainAfter is how long a round of confirmations runs before another begins, with
// peers that were slower to store the deposit.
const confirmAgainAfter = 50 * time.Millisecond

// A deposit is a witness's signed word that it may have cosigned Head.
//
// Each run of a witness has a higher incarnation than any run that cosigned before it, so a
// late message from a dead run replaces nothing newer. A run claims its incarnation with a
// deposit that has no head, and deposits heads only once that claim is safe.
type deposit struct {
	Witness     checkpoint.WitnessKey `json:"witness"`
	Incarnation uint64                `json:"incarnation"`
	Head        head                  `json:"head"`
	Signature   []byte                `json:"signature"`
}

type depositKind struct{}

func (depositKind) Purpose() string { return "blindlot witness deposit v1\n" }

func (d deposit) signed() []byte {
	return append(binary.BigEndian.AppendUint64(nil, d.Incarnation), d.Head.note...)
}

func (d deposit) isClaim() bool { return len(d.Head.note) == 0 }

// sameSlot reports whether the newer of two deposits replaces the other.
func (d deposit) sameSlot(other deposit) bool {
	return d.Witness.Public() == other.Witness.Public() && d.isClaim() == other.isClaim()
}

// newerThan orders one witness's deposits. Within an incarnation, each head extends the last.
func (d deposit) newerThan(other deposit) bool {
	return cmp.Or(cmp.Compare(d.Incarnation, other.Incarnation), cmp.Compare(d.Head.Size, other.Head.Size)) > 0
}

func (w *witness) newDeposit(h head) deposit {
	d := deposit{Witness: w.signer.Key(), Incarnation: w.incarnation, Head: h}
	signature := w.depositor.Sign(w.cfg.Origin, d.signed())
	d.Signature = signature[:]
	return d
}

func (w *witness) isOwn(d deposit) bool { return d.Witness.Public() == w.signer.Key().Public() }

// genuine reports whether d is signed by this witness or by one of its peers, or former peers. The key must have
// its usual name too, since no signature covers that and a long one would swell this witness's reports.
func (w *witness) genuine(d deposit) bool {
	known := d.Witness == w.signer.Key() || w.mayDeposit(d.Witness)
	return known && len(d.Signature) == len(sign.Signature{}) && len(d.Head.note) <= maxDepositedNote &&
		sign.Key[depositKind](d.Witness.Public()).Verify(w.cfg.Origin, d.signed(), sign.Signature(d.Signature))
}

// maxDepositedNote keeps a hostile peer's deposits from swelling honest witnesses' reports.
const maxDepositedNote = 8 << 10

// keep adds a genuine deposit to the state, unless that has a newer one, and reports whether it did. The caller holds w.mu.
func (w *witness) keep(d deposit) bool {
	switch i := slices.IndexFunc(w.state.Deposits, d.sameSlot); {
	case i < 0:
		w.state.Deposits = append(w.state.Deposits, d)
	case d.newerThan(w.state.Deposits[i]):
		w.state.Deposits[i] = d
	default:
		return false
	}
	w.changes++
	return true
}

// A depositRequest is the body of POST /deposit. The reply is a receipt: a signature over
// the nonce and the ID of the peer's present run, followed by that ID.
type depositRequest struct {
	Nonce   string  `json:"nonce"`
	Deposit deposit `json:"deposit"`
}

type receiptKind struct{}

func (receiptKind) Purpose() string { return "blindlot witness receipt v1\n" }

// receiptFor binds a receipt to the deposit too, or whoever carries the request could swap that for an older one.
func receiptFor(r depositRequest, run string) []byte {
	return slices.Concat([]byte(r.Nonce), r.Deposit.Signature, []byte(run))
}

func (w *witness) serveDeposit(rw http.ResponseWriter, r *http.Request) {
	var request depositRequest
	err := json.NewDecoder(io.LimitReader(r.Body, maxRequestSize)).Decode(&request)
	if err != nil || len(request.Nonce) != nonceSize {
		http.Error(rw, "that is not a deposit", http.StatusBadRequest)
		return
	}
	// A deposit of its own key must bind this run, so it is taken only from a report.
	if !w.genuine(request.Deposit) || w.isOwn(request.Deposit) {
		http.Error(rw, "the deposit is not signed by a peer of this witness", http.StatusForbidden)
		return
	}
	w.mu.Lock()
	hasState := len(w.state.Heads) > 0
	if hasState {
		w.keep(request.Deposit)
	}
	w.mu.Unlock()
	if !hasState {
		http.Error(rw, "this witness has no state yet", http.StatusServiceUnavailable)
		return
	}
	if err := w.flush(r.Context()); err != nil {
		http.Error(rw, "cannot store the deposit", http.StatusInternalServerError)
		return
	}
	signature := w.receipter.Sign(w.cfg.Origin, receiptFor(request, w.run))
	rw.Header().Set("Content-Type", "application/octet-stream")
	_, _ = rw.Write(append(signature[:], w.run...))
}

// depositAt returns the ID of the run that has stored d.
func (w *witness) depositAt(ctx context.Context, p Peer, d deposit) (run string, err error) {
	request := depositRequest{rand.Text()[:nonceSize], d}
	body, _ := json.Marshal(request) // every field can be encoded
	receipt, err := w.call(ctx, p, http.MethodPost, "/deposit", body)
	if err != nil {
		return "", err
	}
	var signature sign.Signature
	run = string(receipt[copy(signature[:], receipt):])
	if !sign.Key[receiptKind](p.Key.Public()).Verify(w.cfg.Origin, receiptFor(request, run), signature) {
		return "", errors.New("the receipt is not signed by the peer's key")
	}
	return run, nil
}

// remember returns nil once neither a loss of this witness's disk nor another machine with its key
// can make it forget h. The caller has the turn to cosign, and has claimed an incarnation.
func (w *witness) remember(ctx context.Context, h head) error {
	if w.deposited == h.Tree {
		return w.flush(ctx)
	}
	if err := w.spread(ctx, w.newDeposit(h), w.quorums.deposit); err != nil {
		return err
	}
	if err := w.checkNewest(ctx); err != nil {
		return err
	}
	w.deposited = h.Tree
	return nil
}

// A round is one request to each of some peers.
type round struct {
	// runs are the peers that had stored the deposit when the round began, by index.
	runs map[int]string
	// confirmed counts those that have answered in this round, from the same run.
	confirmed int
}

type roundReply struct {
	*round
	peer int
	run  string
	err  error
}

// spread stores d here, and returns nil once so many peers have all held it at one moment.
//
// One receipt from each does not show that: a peer may give its receipt, lose its disk, and
// catch up from others that are yet to get d. So spread asks again, and counts the peers
// that are still in the same run.
func (w *witness) spread(ctx context.Context, d deposit, needed int) error {
	w.mu.Lock()
	w.keep(d)
	w.mu.Unlock()
	if err := w.flush(ctx); err != nil {
		return err
	}
	if needed == 0 {
		return nil
	}
	// Slow peers get the deposit too, and keep their connections. Each call has its own time limit.
	background := context.WithoutCancel(ctx)
	replies, pending := make(chan roundReply, len(w.peers())*(len(w.peers())+1)), 0
	start := func(r *round, peers []int) {
		pending += len(peers)
		for _, i := range peers {
			p := w.peers()[i]
			go func() {
				run, err := w.depositAt(background, p, d)
				replies <- roundReply{r, i, run, err}
			}()
		}
	}
	last, runs := &round{}, map[int]string{}
	start(last, w.peerIndexes())
	var pause <-chan time.Time
	var failure error
	for {
		if len(runs) >= needed && len(runs) > len(last.runs) && (pause == nil || pending == 0) {
			last, pause = &round{runs: maps.Clone(runs)}, time.After(confirmAgainAfter)
			start(last, slices.Sorted(maps.Keys(runs)))
		}
		if pending == 0 {
			return fmt.Errorf("%d peers must store the checkpoint first, and %d did: %w", needed, last.confirmed, cmp.Or(failure, errRestarted))
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-pause:
			pause = nil
		case reply := <-replies:
			pending--
			before, known := reply.runs[reply.peer]
			switch {
			case reply.err != nil:
				failure = fmt.Errorf("%s: %w", w.peers()[reply.peer].Key.Name(), reply.err)
			case known && before == reply.run:
				reply.confirmed++
			default:
				runs[reply.peer] = reply.run
			}
			if reply.confirmed == needed {
				return nil
			}
		}
	}
}

var errRestarted = errors.New("a peer restarted meanwhile")

func (w *witness) peerIndexes() (indexes []int) {
	for i := range w.peers() {
		indexes = append(indexes, i)
	}
	return indexes
}

// quorums count the peers that a witness needs.
type quorums struct {
	hear    int // to hear from when it starts, and to leave its claim with
	deposit int // to deposit a checkpoint with
	fence   int // to ask for a newer claim after that
}

// quorumsOf makes the first set and each other share two peers, since one may be hostile. With the default
// quorum of cosignatures, a deposit then needs no more witnesses than a checkpoint does.
func quorumsOf(peers int) quorums {
	// With an odd number of peers, a start gets the larger share, so that a running witness bears as many failed peers as it can.
	hear := min(peers, (peers+3)/2)
	deposit := min(peers, peers-hear+2)
	return quorums{hear, deposit, deposit}
}
