package launch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"larchmere.example/blindlot/internal/server/mtls"
)

// A Host is the platform, as a node sees it.
type Host struct {
	Boot Boot
	// Identity is Boot.TLS, loaded. The platform keeps its certificate renewed.
	Identity *mtls.Identity

	conn    *conn
	gone    chan struct{}
	requote chan struct{}
	killed  chan bool
	seated  chan struct{}

	mu      sync.Mutex
	node    Node   // nil until Serve is called
	handles []byte // from the latest poll
	formers Formers

	quoting sync.Mutex
	lastID  uint64
	quotes  chan quoted
}

// A Node is what a Host serves.
type Node interface {
	Health() Health
	Tenant
	// SetHandles takes the Health.Handles of the seat's former node.
	SetHandles(handles []byte)
	// HandOver says that the node should give up its address as soon as it is stopped.
	HandOver()
	// Yield says which model servers the node should stop using. It uses all others again.
	Yield(Servers)
}

// ErrGone means that the platform has ended. The node must exit at once.
var ErrGone = errors.New("the platform is gone")

// Attach reads the Boot message. Until Serve is called, polls are answered with
// "not ready".
func Attach(in io.Reader, out io.Writer) (*Host, error) {
	h := &Host{
		conn: newConn(in, out), gone: make(chan struct{}), quotes: make(chan quoted, 8),
		requote: make(chan struct{}, 1), killed: make(chan bool, 1), seated: make(chan struct{}, 1),
	}
	m, err := h.conn.receive()
	if err != nil || m.Boot == nil {
		return nil, errors.New("no boot message on standard input: a node is launched by its platform")
	}
	h.Boot = *m.Boot
	if h.Identity, err = mtls.New(h.Boot.TLS); err != nil {
		return nil, err
	}
	go h.listen()
	return h, nil
}

func (h *Host) listen() {
	defer close(h.gone)
	for {
		m, err := h.conn.receive()
		switch {
		case m.Poll:
			if m.Requote && len(h.requote) == 0 {
				h.requote <- struct{}{}
			}
			h.setHandles(m.Former)
			h.withNode(func(n Node) { n.Yield(m.Yield) })
			err = h.Report()
		case m.Formers != nil:
			h.setFormers(*m.Formers)
			err = h.Report()
		case m.TakeSeat && len(h.seated) == 0:
			h.seated <- struct{}{}
		case m.HandOver:
			h.withNode(Node.HandOver)
		case m.Quoted != nil:
			select {
			case h.quotes <- *m.Quoted:
			default: // only replies that nobody waits for can pile up
			}
		case m.Killed && len(h.killed) == 0:
			h.killed <- m.ForMemory
		case m.Renew != nil:
			// A renewal caught halfway fails here, and the next one succeeds.
			_ = h.Identity.Renew(*m.Renew)
		}
		if err != nil {
			return
		}
	}
}

func (h *Host) withNode(f func(Node)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.node != nil {
		f(h.node)
	}
}

func (h *Host) setHandles(handles []byte) {
	h.mu.Lock()
	h.handles = handles
	h.mu.Unlock()
	h.withNode(func(n Node) { n.SetHandles(handles) })
}

func (h *Host) setFormers(f Formers) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.formers = f; h.node != nil {
		h.node.SetFormers(f)
	}
}

// Report sends the platform the node's health, as a poll does.
func (h *Host) Report() error {
	health := Health{AwaitsSeat: h.Boot.AwaitSeat}
	h.withNode(func(n Node) {
		health = n.Health()
		health.Obeyed = h.formers.Serial
	})
	return h.conn.send(message{Health: &health})
}

// AwaitSeat tells the platform that the node has its engine ready, and returns once the node may listen.
func (h *Host) AwaitSeat() error {
	if err := h.conn.send(message{Health: &Health{Loaded: true}}); err != nil {
		return ErrGone
	}
	select {
	case <-h.seated:
		return nil
	case <-h.gone:
		return ErrGone
	}
}

// Refuse tells the platform, and so the operator, why the node will not start. It is only for a node that has asked for no quote,
// since a later error could hold something of a question.
func (h *Host) Refuse(cause error) error { return h.conn.send(message{Refusal: cause.Error()}) }

// Serve has n answer the platform from now on.
func (h *Host) Serve(n Node) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.node = n
	n.SetHandles(h.handles)
	n.SetFormers(h.formers)
}

// Gone is closed once the platform has ended.
func (h *Host) Gone() <-chan struct{} { return h.gone }

// Requote delivers a value when the node should call Quote again ahead of time.
func (h *Host) Requote() <-chan struct{} { return h.requote }

// ServerKilled delivers a value once the platform has said that the model server was killed: true if for lack of memory.
func (h *Host) ServerKilled() <-chan bool { return h.killed }

// Quote returns the seat's bundle for an HPKE public key. It waits while the
// platform has no recent checkpoint to quote.
func (h *Host) Quote(ctx context.Context, key []byte) ([]byte, error) {
	h.quoting.Lock()
	defer h.quoting.Unlock()
	for len(h.quotes) > 0 {
		<-h.quotes
	}
	h.lastID++
	if err := h.conn.send(message{Quote: &quoteRequest{ID: h.lastID, Key: key}}); err != nil {
		return nil, ErrGone
	}
	for {
		select {
		case q := <-h.quotes:
			if q.ID != h.lastID {
				continue
			}
			if q.Error != "" {
				return nil, fmt.Errorf("the platform gave no quote: %s", q.Error)
			}
			return q.Bundle, nil
		case <-h.gone:
			return nil, ErrGone
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
