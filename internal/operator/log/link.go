package log

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/operator/log/consensus"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/codec"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	messagesPath = "/v1/peer/messages"
	peerTiles    = "/v1/peer/"

	batchBytes = 1 << 20  // a batch takes no further message once it is this large
	maxBatch   = 32 << 20 // room for that and the largest snapshot or command
)

// A link carries messages to one peer, in batches, and drops what it cannot
// deliver: the core sends again.
type link struct {
	serve.Endpoint
	id     consensus.ID
	client *http.Client
	log    *slog.Logger
	pace   *pace

	// Entries and snapshots have a lane of their own, so that heartbeats and
	// votes never wait behind them.
	bulk, control chan consensus.Message
}

func newLink(peer serve.Endpoint, id consensus.ID, self *mtls.Identity, env serve.Env, pace *pace, audience *audience) *link {
	return &link{
		Endpoint: peer, id: id, log: env.Log.With("peer", peer.Name), pace: pace,
		bulk: make(chan consensus.Message, 64), control: make(chan consensus.Message, 64),
		client: &http.Client{Transport: pacedTransport{self.Transport(mtls.Peer{Role: mtls.Log, Name: peer.Name}), pace, audience}},
	}
}

// A pacedTransport tells the peer how long this replica's writes take, and how many platforms it hears.
type pacedTransport struct {
	*http.Transport
	pace     *pace
	audience *audience
}

func (t pacedTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	req = req.Clone(req.Context())
	req.Header.Set(writeHeader, strconv.FormatInt(t.pace.writeTime().Milliseconds(), 10))
	req.Header.Set(platformsHeader, strconv.FormatInt(t.audience.own.Load(), 10))
	return t.Transport.RoundTrip(req)
}

func (l *link) send(m consensus.Message) {
	lane := l.control
	if t := m.Raft.GetType(); t == pb.MsgApp || t == pb.MsgSnap {
		lane = l.bulk
	}
	select {
	case lane <- m:
	default:
	}
}

func (l *link) run(ctx context.Context, lane chan consensus.Message) {
	defer l.client.CloseIdleConnections()
	for reachable := true; ; {
		var batch cryptobyte.Builder
		select {
		case <-ctx.Done():
			return
		case m := <-lane:
			codec.AddBlob(&batch, m.Marshal())
		}
		for len(lane) > 0 && len(batch.BytesOrPanic()) < batchBytes {
			codec.AddBlob(&batch, (<-lane).Marshal())
		}
		_, err := l.do(ctx, http.MethodPost, messagesPath, batch.BytesOrPanic(), 0)
		if err != nil && reachable && lane == l.control && ctx.Err() == nil {
			l.log.Warn("peer is out of reach", "error", err)
		}
		if reachable = err == nil; !reachable {
			l.client.CloseIdleConnections()
			l.pace.miss(l.id, time.Now())
		}
	}
}

// do makes one request, and allows it two seconds and one more for each 2 MiB, at a prompt pace.
func (l *link) do(ctx context.Context, method, path string, body []byte, maxReply int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, l.pace.stretch(time.Duration(2+(len(body)+maxReply)>>21)*time.Second))
	defer cancel()
	resp, err := serve.Call(ctx, l.client, method, l.URL(path), body)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return io.ReadAll(io.LimitReader(resp.Body, int64(maxReply)))
}

// receive passes a peer's batch to the core.
func (r *replica) receive(w http.ResponseWriter, req *http.Request) error {
	body, err := io.ReadAll(http.MaxBytesReader(w, req.Body, maxBatch))
	if err != nil {
		return problem.New(problem.Malformed, "the batch is cut short or too large")
	}
	from := r.cfg.idOf(mtls.Caller(req).Name)
	if from != 0 {
		ms, _ := strconv.ParseUint(req.Header.Get(writeHeader), 10, 32) // a replica that does not say counts as prompt
		r.pace.hear(from, time.Duration(ms)*time.Millisecond, time.Now())
		platforms, _ := strconv.ParseInt(req.Header.Get(platformsHeader), 10, 32) // or as hearing none
		r.vitals.audience.hear(from, platforms)
	}
	for batch := cryptobyte.String(body); !batch.Empty(); {
		var data []byte
		codec.ReadBlob(&batch, &data) // on failure data is empty, which does not parse
		m, err := consensus.ParseMessage(data)
		switch {
		case err != nil:
			return problem.New(problem.Malformed, "%v", err)
		case m.From != from || m.To != r.id || (m.Runs == nil) != (len(r.cfg.Peers) == consensus.FewestReplicas):
			return problem.New(problem.Forbidden, "the two replicas' configs list different peers")
		case m.Raft.GetType() == pb.MsgSnap:
			replace(r.snapshots, m)
		default:
			if err := r.step(req.Context(), m); err != nil {
				return problem.New(problem.Unavailable, "%v", errStopped)
			}
		}
	}
	return nil
}

func (r *replica) step(ctx context.Context, m consensus.Message) error {
	return r.call(ctx, func() error { return r.core.Step(m) })
}
