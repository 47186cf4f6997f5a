package blindlot

import (
	"bytes"
	"io"
	"sync"
)

// A spool lets more than one reader have a sealed question.
type spool struct {
	whole []byte

	// A large question comes from source, and what has been read of it is kept.
	source    io.Reader
	mu        sync.Mutex
	kept      [][]byte
	err       error
	forgotten bool
	begun     bool // something has been read
}

func (s *spool) reader() io.Reader {
	if s.source == nil {
		return bytes.NewReader(s.whole)
	}
	return &spoolReader{spool: s}
}

// forget says that there is one reader, and will be no other.
func (s *spool) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kept, s.forgotten = nil, true
}

// rewind makes the spool as new, unless part of a large question has been read.
func (s *spool) rewind() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.begun {
		s.forgotten = false
	}
	return !s.begun
}

type spoolReader struct {
	*spool
	next int // in kept
	rest []byte
}

func (r *spoolReader) Read(p []byte) (n int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.rest) == 0 && r.next < len(r.kept) {
		r.rest = r.kept[r.next]
		r.next++
	}
	if len(r.rest) > 0 {
		n = copy(p, r.rest)
		r.rest = r.rest[n:]
		return n, nil
	}
	if r.begun = true; r.err == nil {
		n, r.err = r.source.Read(p)
	}
	if n > 0 && !r.forgotten {
		r.kept = append(r.kept, bytes.Clone(p[:n]))
		r.next++
	}
	return n, r.err
}
