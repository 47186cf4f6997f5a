package ledger

import (
	"context"
	"encoding/binary"
	"net/http"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	runIDSize = 8
	// stopTimeout bounds what a silent peer adds to a planned stop.
	stopTimeout = 500 * time.Millisecond
)

// tellOfStop tells the peers that this replica has left a seal, so that the controller waits for it before it breaks the shard.
func (s *server) tellOfStop(ctx context.Context) {
	var sealed bool
	var run core.RunID
	if s.store.with(func(r *core.Replica) { sealed, run = r.LeavesSeal(), r.Run() }); !sealed {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for peer, endpoint := range s.cfg.Shard.Replicas {
		if peer == s.index {
			continue
		}
		calls.Go(func() {
			client := replicaClient(s.id, endpoint)
			defer client.CloseIdleConnections()
			// A peer that is down will take this replica to have stopped by plan anyway.
			_, _, _ = post(ctx, client, endpoint.URL(stopPath), binary.BigEndian.AppendUint64(nil, uint64(run)), 0)
		})
	}
	calls.Wait()
}

func (s *server) serveStop(call *http.Request, body []byte, _ http.Header) ([]byte, error) {
	from, err := s.placeOf(mtls.Caller(call))
	if err != nil {
		return nil, err
	}
	if len(body) != runIDSize {
		return nil, problem.New(problem.Malformed, "the notice of a stop must be a run's ID")
	}
	s.store.with(func(r *core.Replica) { r.HearStop(from, core.RunID(binary.BigEndian.Uint64(body))) })
	return nil, nil
}
