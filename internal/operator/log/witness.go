package log

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/parcel"
)

const (
	witnessTimeout  = 5 * time.Second
	minWitnessRetry = 20 * time.Millisecond
	maxWitnessRetry = 500 * time.Millisecond
	maxConflicts    = 8
	maxWitnessReply = 64 << 10
)

// A witness is the client of one c2sp.org/tlog-witness server.
type witness struct {
	index   int
	contact contact
	url     string
	key     checkpoint.WitnessKey
	client  *http.Client
	// direct is client without the throttle and the time limit.
	direct *http.Client
	log    *slog.Logger

	// limited says that it allows only so many requests. It is asked for nothing but cosignatures.
	limited bool

	// dismissed says that it is a former witness whom readers no longer count.
	dismissed atomic.Bool

	// elsewhere says that its last answer to serve was that it has seen more, or another branch.
	elsewhere atomic.Bool

	size  int64 // of the last checkpoint that it is thought to have cosigned
	shelf shelf

	mu     sync.Mutex
	status WitnessStatus
}

// again returns a new client of the same server, which has that index and log.
func (w *witness) again(index int, log *slog.Logger) *witness {
	return &witness{index: index, contact: w.contact, url: w.url, key: w.key, limited: w.limited, client: w.client, direct: w.direct, log: log}
}

// serve gets the newest request at the desk cosigned, however long it takes.
func (w *witness) serve(ctx context.Context, desk <-chan request, answers chan<- cosignature) {
	defer w.elsewhere.Store(false)
	var req request
	var retry <-chan time.Time
	for wait := minWitnessRetry; ; {
		select {
		case <-ctx.Done():
			return
		case req = <-desk:
		case <-retry:
		}
		if w.dismissed.Load() {
			continue
		}
		c, err := w.cosign(ctx, req)
		if ctx.Err() != nil {
			return
		}
		if early, ok := errors.AsType[*tooEarly](err); ok {
			retry = time.After(early.wait)
			continue
		}
		w.record(c, err)
		w.elsewhere.Store(errors.As(err, new(*seenMore)) || errors.As(err, new(*otherBranch)))
		if err != nil {
			retry, wait = time.After(wait), min(2*wait, maxWitnessRetry)
			continue
		}
		retry, wait = nil, minWitnessRetry
		select {
		case answers <- c:
		case <-ctx.Done():
		}
		w.backfill(ctx, req, func() bool { return len(desk) == 0 })
	}
}

func (w *witness) record(c cosignature, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil {
		if w.status.Error == "" {
			w.log.Warn("witness did not cosign", "error", err)
		}
		w.status.Error = err.Error()
		return
	}
	if w.status.Error != "" {
		w.log.Info("witness cosigns again")
	}
	w.status = WitnessStatus{Name: w.status.Name, Size: uint64(c.size), Time: c.time, KeepsNothing: w.shelf.barred}
}

func (w *witness) lastStatus() WitnessStatus {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.status
}

// otherBranch is the refusal of a witness that has cosigned what the tree does not extend.
type otherBranch struct {
	witness int
	reply   []byte
}

func (e *otherBranch) Error() string { return fmt.Sprintf("status 422: %.200q", e.reply) }

// seenMore is the refusal of a witness that has seen a larger tree.
type seenMore struct{ atLeast int64 }

func (e *seenMore) Error() string {
	return fmt.Sprintf("it claims to have seen %d entries or more", e.atLeast)
}

// cosign gets a request cosigned, and shows a witness that is stuck on another branch the way out.
func (w *witness) cosign(ctx context.Context, req request) (cosignature, error) {
	c, err := w.offer(ctx, req)
	if isStuck(err) {
		w.showQuorum(ctx, req)
	}
	return c, err
}

// offer asks once, and again whenever the witness names another size to prove
// from. One that has just restarted may name one for each of its peers.
func (w *witness) offer(ctx context.Context, req request) (cosignature, error) {
	status, reply, err := w.ask(ctx, req)
	for try := 0; try < maxConflicts && err == nil && status == http.StatusConflict; try++ {
		size, parseErr := strconv.ParseUint(strings.TrimSuffix(string(reply), "\n"), 10, 63)
		if parseErr != nil {
			break
		}
		if int64(size) > req.tree.Size() {
			return cosignature{}, &seenMore{int64(size)}
		}
		if int64(size) == w.size {
			if w.size == req.tree.Size() { // it has restarted, and names only the least of the checkpoints that bind it
				return cosignature{}, &seenMore{w.size + 1}
			}
			break
		}
		w.size = int64(size)
		status, reply, err = w.ask(ctx, req)
	}
	if err != nil {
		return cosignature{}, err
	}
	if status == http.StatusUnprocessableEntity {
		return cosignature{}, &otherBranch{w.index, reply}
	}
	if status == http.StatusServiceUnavailable && bytes.HasPrefix(reply, []byte("halted")) {
		return cosignature{}, errHalted
	}
	if status != http.StatusOK {
		return cosignature{}, fmt.Errorf("status %d: %.200q", status, reply)
	}
	signed, err := checkpoint.ParseNote(append([]byte(req.text+"\n"), reply...))
	if err != nil {
		return cosignature{}, fmt.Errorf("its reply: %w", err)
	}
	for _, c := range signed.Cosignatures {
		if w.key.Verify([]byte(req.text), c) {
			w.size = req.tree.Size()
			return cosignature{witness: w.index, size: w.size, line: w.key.Line(c), time: time.Unix(c.Time, 0)}, nil
		}
	}
	return cosignature{}, errors.New("its reply holds no valid cosignature by its key")
}

type witnessReply struct {
	status int
	wants  string
	body   []byte
}

// post sends content after the proof that tree extends the witness's last checkpoint.
func (w *witness) post(ctx context.Context, client *http.Client, tree prover, path string, content []byte) (witnessReply, error) {
	proof, err := tree.proveFrom(ctx, w.size)
	if err != nil {
		return witnessReply{}, err
	}
	body := fmt.Appendf(nil, "old %d\n", w.size)
	for _, hash := range proof {
		body = fmt.Appendln(body, hash)
	}
	body = append(append(body, '\n'), content...)
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url+path, bytes.NewReader(body))
	if err != nil {
		return witnessReply{}, err
	}
	resp, err := client.Do(post)
	if err != nil {
		return witnessReply{}, err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(resp.Body, maxWitnessReply))
	return witnessReply{resp.StatusCode, resp.Header.Get(parcel.WantsHeader), reply}, err
}
