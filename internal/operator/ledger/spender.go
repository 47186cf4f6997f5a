package ledger

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/mtls"
)

const (
	// maxHeld bounds the ballots that one spender has waiting for a stalled disk.
	maxHeld = 1024
	// heardWithin is the longest that a spender in reach is silent. It probes an idle replica after idleTicks.
	heardWithin = 2 * voteTimeout
)

// A spender is a replica's link from one gateway or issuer.
type spender struct {
	link *link.Link
	peer mtls.Peer
	kind core.Kind

	// These belong to the link's reader.
	greeted bool
	spends  []core.Spend
	ballot  core.Ballot

	// These are under the store's lock.
	held    []heldBallot
	message []byte
	heardAt time.Time
}

// A heldBallot is one of life 0, which waits for its commit, or one that must not pass such a ballot.
type heldBallot struct {
	ticket core.Ticket
	core.Ballot
}

// serveSpender votes on what one link brings, until it fails or ctx ends.
func (s *server) serveSpender(ctx context.Context, conn *tls.Conn) {
	caller := mtls.PeerOf(conn.ConnectionState())
	kind, allowed := map[mtls.Role]core.Kind{mtls.Gateway: core.Tokens, mtls.Issuer: core.Quota}[caller.Role]
	if !allowed {
		conn.Close()
		return
	}
	p := &spender{peer: caller, kind: kind}
	s.store.with(func(*core.Replica) { s.spenders[p] = true })
	defer s.store.with(func(*core.Replica) { delete(s.spenders, p) })
	var refused error
	p.link = link.New(conn, link.Options{Notice: func(b *link.Batch, data []byte) {
		// Nothing is answered after a message that was not, or votes would meet
		// the wrong spends.
		if refused != nil {
			return
		}
		if refused = s.vote(b, p, data); refused != nil {
			s.env.Log.Warn("dropping a spender", "spender", caller.Name, "error", refused)
			p.link.Abort()
		}
	}})
	defer context.AfterFunc(ctx, p.link.Abort)()
	_ = p.link.Run() // the spender dials again
}

// heardSpenders returns the sorted names of the spenders in reach. A link that is cut stays open for long, so it does not count by itself.
func (s *server) heardSpenders() (names []string) {
	s.store.with(func(*core.Replica) {
		for p := range s.spenders {
			if time.Since(p.heardAt) < heardWithin {
				names = append(names, p.peer.Name)
			}
		}
	})
	slices.Sort(names)
	return slices.Compact(names)
}

func (s *server) vote(b *link.Batch, p *spender, data []byte) (err error) {
	if !p.greeted {
		p.greeted = true
		shape, err := core.ParseGreeting(data)
		return cmp.Or(err, s.checkShape(shape))
	}
	var shard uint16
	if shard, p.spends, err = core.ParseSpends(data, p.spends); err != nil {
		return err
	}
	if shard != s.cfg.Shard.ID {
		return fmt.Errorf("it takes this replica of shard %d for one of shard %d", s.cfg.Shard.ID, shard)
	}
	for _, spend := range p.spends {
		if spend.Epoch.Kind != p.kind {
			return fmt.Errorf("its role may not spend %s", spend.Epoch.Kind)
		}
	}
	s.store.with(func(r *core.Replica) {
		if len(p.held) >= maxHeld {
			err = errStalled
			return
		}
		p.heardAt = time.Now()
		idle := len(p.held) == 0
		ticket := r.Vote(p.spends, &p.ballot)
		if ticket <= s.store.synced && idle {
			p.send(b, &p.ballot)
			return
		}
		p.hold(ticket)
		if more := p.release(b, s.store.synced); more && idle {
			s.store.owed = append(s.store.owed, p)
		}
	})
	if err != nil {
		return err
	}
	for i, v := range p.ballot.Verdicts {
		if p.spends[i].NamesOwner() {
			continue
		}
		if s.metrics.votes[v].Inc(); v == core.Unknown {
			s.wantManifest()
		}
	}
	return nil
}

func (p *spender) send(b *link.Batch, ballot *core.Ballot) {
	p.message = ballot.Append(p.message[:0])
	p.link.Notify(b, p.message)
}

// hold queues p.ballot. All of one commit's votes share a ballot if they can.
func (p *spender) hold(ticket core.Ticket) {
	if n := len(p.held); n > 0 {
		last := &p.held[n-1]
		if last.ticket == ticket && last.Runs == p.ballot.Runs && last.Voting == p.ballot.Voting && last.Mark == p.ballot.Mark &&
			len(last.Verdicts)+len(p.ballot.Verdicts) <= core.MaxSpends {
			last.Verdicts = append(last.Verdicts, p.ballot.Verdicts...)
			return
		}
	}
	p.held = append(p.held, heldBallot{ticket, p.ballot})
	p.held[len(p.held)-1].Verdicts = slices.Clone(p.ballot.Verdicts)
}

// release sends the ballots whose commits are durable, and reports whether any are left.
func (p *spender) release(b *link.Batch, synced core.Ticket) (more bool) {
	n := 0
	for ; n < len(p.held) && p.held[n].ticket <= synced; n++ {
		p.send(b, &p.held[n].Ballot)
	}
	p.held = slices.Delete(p.held, 0, n)
	return len(p.held) > 0
}
