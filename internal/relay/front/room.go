package front

import "larchmere.example/blindlot/internal/relay/quic"

// findRoom applies MaxSessions. If a connection must give way, it returns the shard that has it.
// That may be another, since a host can choose the loop of its connections.
func (s *Server) findRoom(a quic.Attempt) (giver *shard, _ quic.Action) {
	if s.MaxSessions == 0 || s.counts.sessions.Load() < s.MaxSessions {
		return nil, quic.Accept
	}
	giver = s.shards[0]
	for _, h := range s.shards {
		if h.mostHeld.Load() > giver.mostHeld.Load() {
			giver = h
		}
	}
	switch {
	case !a.Outranks(int(giver.mostHeld.Load())):
		s.counts.refused.Add(1)
		return nil, quic.Refuse
	case !a.Validated:
		return nil, quic.Retry
	}
	return giver, quic.Accept
}

func (h *shard) endTurn() {
	h.batch.Flush()
	h.mostHeld.Store(int64(h.loop.Endpoint().MostHeld()))
}
