package session

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"sync"

	"larchmere.example/blindlot/internal/server/link/sock"
)

// Protocol is the ALPN name of a session, and carries its version.
const Protocol = "blindlot-session/1"

// MaxMessage bounds a notice, a request and a response.
const MaxMessage = 8 << 20

// A frame is one byte of kind, four of call number, four of payload length, and the payload.
const (
	headerSize = 9

	frameNotice   = 0
	frameRequest  = 1
	frameResponse = 2
	frameQuery    = 3
)

var (
	errProtocol  = errors.New("session: the peer broke the protocol")
	errTooLarge  = errors.New("session: the message is too large")
	errOvertaken = errors.New("session: a later notice was sent before this one was answered")
	errUnread    = errors.New("session: the peer has stopped reading")
)

type frame struct {
	kind    byte
	call    uint32
	payload []byte
}

// encode returns the frame, or its start if the payload goes on for more bytes. It leaves room for a short rest.
func (f frame) encode(more int) []byte {
	data := append(make([]byte, 0, headerSize+len(f.payload)+min(more, shortRest)), f.kind)
	data = binary.BigEndian.AppendUint32(data, f.call)
	data = binary.BigEndian.AppendUint32(data, uint32(len(f.payload)+more))
	return append(data, f.payload...)
}

func readFrame(r io.Reader) (frame, error) {
	kind, err := readKind(r)
	if err != nil {
		return frame{}, err
	}
	return readRest(r, kind)
}

func readKind(r io.Reader) (byte, error) {
	var kind [1]byte
	_, err := io.ReadFull(r, kind[:])
	return kind[0], err
}

func readRest(r io.Reader, kind byte) (frame, error) {
	var header [headerSize - 1]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return frame{}, err
	}
	f, size := frame{kind: kind, call: binary.BigEndian.Uint32(header[:])}, binary.BigEndian.Uint32(header[4:])
	if f.kind > frameQuery || f.kind == frameNotice && f.call != 0 || size > MaxMessage {
		return frame{}, errProtocol
	}
	f.payload = make([]byte, size)
	_, err := io.ReadFull(r, f.payload)
	return f, err
}

// A wire is the sending side of either end. It is safe for concurrent use.
type wire struct {
	conn    *tls.Conn
	writing sync.Mutex
}

// shortRest is the most that is copied to save a write.
const shortRest = 4 << 10

// newWire takes a connection from package sock.
func newWire(conn *tls.Conn) *wire {
	sock.Under(conn).Detach(func() {})
	return &wire{conn: conn}
}

// send sends f, with rest added to its payload. It ends the session if it fails.
func (w *wire) send(f frame, rest []byte) (err error) {
	w.writing.Lock()
	defer w.writing.Unlock()
	switch {
	case len(f.payload)+len(rest) > MaxMessage:
		err = errTooLarge
	case sock.Under(w.conn).Backlog() > MaxMessage:
		err = errUnread
	case len(rest) <= shortRest:
		_, err = w.conn.Write(append(f.encode(len(rest)), rest...))
	default:
		if _, err = w.conn.Write(f.encode(len(rest))); err == nil {
			_, err = w.conn.Write(rest)
		}
	}
	if err != nil {
		w.abort()
	}
	return err
}

func (w *wire) abort() { sock.Under(w.conn).Abort() }

// Carries reports whether a request came over a session, where its response must fit in MaxMessage.
func Carries(r *http.Request) bool { return r.TLS != nil && r.TLS.NegotiatedProtocol == Protocol }
