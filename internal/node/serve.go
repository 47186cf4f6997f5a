package node

import (
	"context"
	"crypto/tls"
	"net/http"
	"time"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/wire/problem"
)

const drainTime = 30 * time.Second

// A gateway that goes silent holds its questions' slots for about seven seconds.
var patience = link.Patience{
	Tick: time.Second, Open: 4 * time.Second, Idle: 30 * time.Second,
	Suspect: 2 * time.Second, Abandon: 2 * time.Second, Dead: 2 * time.Second,
}

// Serve takes questions from gateways at addr. When ctx ends it finishes the
// open answers, and returns.
func (n *Node) Serve(ctx context.Context, addr string, id *mtls.Identity, quote Quoter) error {
	listener, err := sock.Listen(ctx, addr)
	if err != nil {
		return err
	}
	linked, unlink := context.WithCancel(context.WithoutCancel(ctx))
	defer unlink()
	watcher := link.Watch(linked, patience)
	listening := make(chan struct{})
	go func() {
		defer close(listening)
		sock.Serve(linked, listener, link.ServerConfig(id.ServerConfig()), func(c *tls.Conn) {
			if state := c.ConnectionState(); mtls.PeerOf(state).Role != mtls.Gateway || state.NegotiatedProtocol != link.Protocol {
				c.Close()
				return
			}
			n.gateways.Run(link.New(c, link.Options{Accept: n.accept, Watcher: watcher}))
		})
	}()
	err = keepKeys(ctx, time.Duration(n.config.KeyRotation), quote, func(ring *keyring) {
		n.keyring.Store(ring)
		n.gateways.Announce()
	})

	n.draining.Store(true)
	n.gateways.Announce()
	link.Drain(drainTime, &n.open)
	unlink()
	<-listening
	n.gateways.Close()
	n.workers.Stop()
	return err
}

// A question is the link.Receiver of what a gateway sends. Its upload belongs to
// the link's goroutine until it is whole, and then to the engine's.
type question struct {
	upload    upload
	answer    answer
	uploading bool
}

func (n *Node) accept(gateway link.Stream) link.Receiver {
	n.open.Add(1)
	q := &question{uploading: true}
	q.upload.node = n
	a := &q.answer
	a.node, a.gateway, a.head.Status, a.changed.L = n, gateway, http.StatusOK, &a.mu
	return q
}

func (q *question) Data(b *link.Batch, p []byte, last bool) {
	if !q.uploading {
		return
	}
	err := q.upload.add(p, last)
	if err == nil && last {
		q.answer.sealer, err = q.upload.opener.Response()
	}
	if err != nil {
		q.Closed(b, problem.From(err))
	} else if last {
		var ctx context.Context
		ctx, q.answer.cancel = context.WithCancel(context.Background())
		q.uploading = false
		q.upload.node.pacer.add(&q.answer)
		q.upload.node.workers.Go(func() { q.run(ctx) })
	}
}

func (q *question) run(ctx context.Context) {
	defer q.answer.cancel()
	defer q.upload.discard()
	n := q.upload.node
	if err := n.slots.acquire(ctx); err != nil {
		q.answer.fail(nil, problem.From(err))
		return
	}
	q.answer.conclude(n.infer(ctx, q.upload.question(), &q.answer))
}

func (q *question) Drained(*link.Batch) { q.answer.drained() }

func (q *question) Closed(b *link.Batch, cause *problem.Error) {
	if q.uploading {
		q.uploading = false
		q.upload.discard()
	}
	q.answer.fail(b, cause)
}
