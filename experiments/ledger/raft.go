package main

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"log"
	"runtime"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/operator/ledger/digestset"
	"larchmere.example/blindlot/internal/operator/ledger/journal"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
)

// The Raft shard has the product's links, set and disk discipline, one entry for
// each group of spends, and a leader that sends while it syncs. It is only the
// running half of a ledger: it cannot restart, snapshot or close an epoch, all
// of which would cost it more.
const (
	raftTick = 15 * time.Millisecond
	// An election starts after 150 to 300 ms. etcd's default is 1 to 2 s.
	electionTicks = 10
	raftFileSize  = 64 << 20
	maxEntry      = 8 << 10
)

// A reply is a list of these, in the order of the spends.
const (
	replyAccepted = iota
	replySpent
	replyNotLeader
)

type raftReplica struct {
	storage *raft.MemoryStorage
	file    journal.File
	offset  int64
	set     digestset.Set
	peers   [3]*raftLink
	wake    chan struct{}

	mu   sync.Mutex
	node *raft.RawNode
	// queued holds digests not yet proposed, and askers who asked for each of
	// those and of the ones proposed in term.
	queued []byte
	askers []*link.Link
	term   uint64
}

func runRaft(ctx context.Context, cfg ledger.Config, env serve.Env) (err error) {
	id, err := mtls.Load(cfg.TLS)
	if err != nil {
		return err
	}
	self := slices.IndexFunc(cfg.Shard.Replicas[:], func(e serve.Endpoint) bool { return e.Name == cfg.Name })
	r := &raftReplica{storage: raft.NewMemoryStorage(), wake: make(chan struct{}, 1)}
	if r.file, err = journal.Dir(cfg.DataDir).Allocate(2, raftFileSize); err != nil {
		return err
	}
	if err := r.storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}},
	}}); err != nil {
		return err
	}
	if r.node, err = raft.NewRawNode(&raft.Config{
		ID: uint64(self + 1), ElectionTick: electionTicks, HeartbeatTick: 1, Storage: r.storage,
		MaxSizePerMsg: maxEntry, MaxInflightMsgs: 256, MaxCommittedSizePerReady: 1 << 20, CheckQuorum: true, PreVote: true,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	}); err != nil {
		return err
	}
	for i, e := range cfg.Shard.Replicas {
		if i != self {
			r.peers[i] = dialRaft(id, e)
		}
	}
	leader := func() uint64 {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.node.BasicStatus().Lead
	}
	env.Gauge("raft_leader", "1 at the leader.", func() float64 { return map[bool]float64{true: 1}[leader() == uint64(self+1)] })
	env.Ready("raft", func() error { return map[bool]error{true: errors.New("no leader")}[leader() == 0] })
	go serve.Links(ctx, cfg.Listen, id.ServerConfig(), nil, r.accept) //nolint:errcheck // the parent notices
	go func() {
		for range time.Tick(raftTick) {
			r.with(r.node.Tick)
		}
	}()
	for err == nil {
		select {
		case <-r.wake:
			runtime.Gosched() // lets the other links deliver
			err = r.advance()
		case <-ctx.Done():
			return nil
		}
	}
	return err
}

func (r *raftReplica) with(f func()) {
	r.mu.Lock()
	f()
	r.mu.Unlock()
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

func (r *raftReplica) accept(conn *tls.Conn) {
	var l *link.Link
	notice := func(_ *link.Batch, p []byte) {
		r.with(func() { r.queued, r.askers = append(r.queued, p...), append(r.askers, l) })
	}
	if mtls.PeerOf(conn.ConnectionState()).Role == mtls.Ledger {
		notice = func(_ *link.Batch, p []byte) {
			if m := new(raftpb.Message); proto.Unmarshal(p, m) == nil {
				r.with(func() { _ = r.node.Step(m) }) // Raft bears lost messages
			}
		}
	}
	l = link.New(conn, link.Options{Notice: notice})
	_ = l.Run() // the other end dials again
}

// advance proposes what has queued, and handles one Ready.
func (r *raftReplica) advance() error {
	replies := map[*link.Link][]byte{}
	reply := func(verdict byte) {
		replies[r.askers[0]], r.askers = append(replies[r.askers[0]], verdict), r.askers[1:]
	}
	var b link.Batch
	flush := func() {
		for l, verdicts := range replies {
			for part := range slices.Chunk(verdicts, link.MaxFrame) {
				l.Notify(&b, part)
			}
		}
		clear(replies)
		b.Flush()
	}
	defer flush()
	r.mu.Lock()
	defer r.mu.Unlock()
	if status := r.node.BasicStatus(); status.RaftState != raft.StateLeader || status.GetTerm() != r.term {
		for r.term, r.queued = status.GetTerm(), nil; len(r.askers) > 0; {
			reply(replyNotLeader)
		}
	}
	for entry := range slices.Chunk(r.queued, maxEntry) {
		if err := r.node.Propose(entry); err != nil {
			return err
		}
	}
	if r.queued = nil; !r.node.HasReady() {
		return nil
	}
	rd := r.node.Ready()
	for _, e := range rd.CommittedEntries {
		for digest := range slices.Chunk(e.Data, 8) {
			verdict := byte(replySpent)
			if r.set.Add(binary.BigEndian.Uint64(digest)) {
				verdict = replyAccepted
			}
			if e.GetTerm() == r.term && len(r.askers) > 0 {
				reply(verdict)
			}
		}
	}
	send := func(beforeSync bool) {
		for _, m := range rd.Messages {
			if (m.GetType() == raftpb.MsgApp) == beforeSync {
				data, _ := proto.Marshal(m)
				r.peers[m.GetTo()-1].notify(&b, data)
			}
		}
		flush()
	}
	r.mu.Unlock()
	send(true)
	err := r.persist(rd)
	if err == nil {
		send(false)
	}
	r.mu.Lock()
	if r.node.Advance(rd); r.node.HasReady() {
		go r.with(func() {})
	}
	return err
}

func (r *raftReplica) persist(rd raft.Ready) error {
	if !rd.MustSync {
		return nil
	}
	record, _ := proto.Marshal(rd.HardState)
	for _, e := range rd.Entries {
		record, _ = proto.MarshalOptions{}.MarshalAppend(record, e)
	}
	if _, err := r.file.WriteAt(record, r.offset%raftFileSize); err != nil {
		return err
	}
	r.offset += int64(len(record))
	return errors.Join(r.file.Sync(), r.storage.Append(rd.Entries))
}
