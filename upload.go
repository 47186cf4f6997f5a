package blindlot

import (
	"context"
	"io"
	"sync"

	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/stream"
)

// wholeBelow is the size of question below which it is sealed in one piece, rather than as it is sent.
const wholeBelow = 128 << 10

// sealed returns the question as it passes through the layers.
func (a *attempt) sealed(layers stream.Chain) (*spool, error) {
	body := a.question.body
	if len(body) >= wholeBelow {
		a.upload = &loan{rest: body}
		return &spool{source: stream.NewReader(a.upload, layers)}, nil
	}
	sealed, err := layers.Append(make([]byte, 0, envelope.RequestSize(len(body)+128)+1024), body, true)
	return &spool{whole: sealed}, err
}

// A loan lends the caller's bytes to a transport, which may go on reading after its request has failed.
type loan struct {
	mu       sync.Mutex
	rest     []byte
	recalled bool
}

func (l *loan) Read(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.recalled {
		return 0, context.Canceled
	}
	n := copy(p, l.rest)
	if l.rest = l.rest[n:]; len(l.rest) == 0 {
		return n, io.EOF
	}
	return n, nil
}

func (l *loan) recall() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rest, l.recalled = nil, true
}
