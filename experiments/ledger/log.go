package main

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync"

	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/testkit/ledgertest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

// epochOf returns the one epoch, with the members of its shard.
func epochOf(shard ledger.Shard) manifest.LedgerEpoch {
	e := epoch
	e.RawMembers = string(ledgerterms.ShardMembers{0: shard.Members()}.Marshal())
	return e
}

// A logReply answers a replica's report.
type logReply struct {
	founding.Answer
	Lives lives.Record
}

// serveLog stands in for the log, in the parent process.
func serveLog() *httptest.Server {
	log := ledgertest.NewLog(&manifest.Manifest{Ledger: []manifest.LedgerEpoch{epoch}})
	return httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var report founding.Report
		if json.NewDecoder(r.Body).Decode(&report) == nil {
			answer, _ := log.ReportReplica(r.Context(), report)
			m, _ := log.Latest()
			_ = json.NewEncoder(w).Encode(logReply{answer, lives.In(m)}) // the replica reports again
		}
	}))
}

// A remoteLog is a replica's end of that. It learns of lives from the replies to its reports.
type remoteLog struct {
	url   string
	shard ledger.Shard

	mu      sync.Mutex
	record  lives.Record
	changed chan struct{}
}

func (l *remoteLog) ReportReplica(ctx context.Context, report founding.Report) (founding.Answer, error) {
	body, _ := json.Marshal(report) // numbers always encode
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, l.url, bytes.NewReader(body))
	if err != nil {
		return founding.Answer{}, err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return founding.Answer{}, err
	}
	defer resp.Body.Close()
	var reply logReply
	if err := json.NewDecoder(resp.Body).Decode(&reply); err != nil {
		return founding.Answer{}, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	close(l.changed)
	l.record, l.changed = reply.Lives, make(chan struct{})
	return reply.Answer, nil
}

func (l *remoteLog) Latest() (*manifest.Manifest, <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	m := &manifest.Manifest{Ledger: []manifest.LedgerEpoch{epochOf(l.shard)}}
	lives.Set(m, l.record)
	return m, l.changed
}

func (l *remoteLog) Refresh(context.Context) error { return nil }
