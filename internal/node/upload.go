package node

import (
	"net/http"
	"slices"

	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/stream"
)

// pieceSize is the most memory that is set aside on a request's word. A larger
// question is kept in pieces until it is whole: to move it as it grows would
// hold up the link's other questions, and the pongs that show that the node lives.
const pieceSize = 1 << 20

var (
	errStaleKey = problem.New(problem.StaleKey, "the node does not have the key that the question is sealed to")
	errReplayed = problem.New(problem.Replayed, "the node has seen this sealed question before")
)

// An upload opens one question as it arrives from a gateway: the digest of the
// accepted token, then the envelope. It holds memory but no slot.
type upload struct {
	node    *Node
	prefix  []byte
	key     *key
	opener  *envelope.RequestOpener
	decoder *bhttp.Decoder
	fresh   bool     // known not to be a replay
	earlier [][]byte // the pieces before body
	filled  int      // their bytes
	body    []byte
	charged int
	token   [hop.DigestSize]byte
}

// add takes the next bytes. After an error the upload must be discarded.
func (u *upload) add(p []byte, last bool) error {
	if u.opener == nil {
		var whole bool
		if p, whole = stream.Gather(&u.prefix, p, hop.DigestSize+envelope.HeaderSize); !whole {
			if last {
				return hop.ErrCutShort
			}
			return nil
		}
		if err := u.start(); err != nil {
			return err
		}
	}
	buf := link.GetBuffer(len(p))
	defer func() {
		clear(buf.B)
		buf.Free()
	}()
	var err error
	if buf.B, err = u.opener.Append(buf.B, p, last); err != nil {
		return err
	}
	if !u.fresh && len(buf.B) > 0 {
		if u.fresh = u.key.firstSight(u.opener.ID()); !u.fresh {
			return errReplayed
		}
	}
	if err := u.makeRoom(len(buf.B)); err != nil {
		return err
	}
	if u.body, err = u.decoder.Append(u.body, buf.B, last); err != nil {
		return err
	}
	if uint64(u.filled+len(u.body))+u.decoder.Remaining() > envelope.MaxQuestion {
		return hop.ErrTooLarge
	}
	return nil
}

func (u *upload) start() error {
	u.token = [hop.DigestSize]byte(u.prefix)
	head := u.prefix[hop.DigestSize:]
	header, err := envelope.ParseHeader(head)
	if err != nil {
		return err
	}
	if u.key = u.node.keyring.Load().find(header.KeyID); u.key == nil {
		return errStaleKey
	}
	u.opener, u.decoder = u.key.Open(u.node.seat, u.token), bhttp.NewRequestDecoder()
	_, err = u.opener.Append(nil, head, false)
	return err
}

// makeRoom sees that n more bytes fit in the body, within the node's budget.
func (u *upload) makeRoom(n int) error {
	if len(u.body)+n <= cap(u.body) {
		return nil
	}
	size := 2 * cap(u.body)
	if len(u.body)+n > pieceSize && len(u.body) > 0 {
		u.earlier, u.filled, u.body, size = append(u.earlier, u.body), u.filled+len(u.body), nil, pieceSize
	}
	if left := u.decoder.Remaining(); left > 0 {
		size = len(u.body) + int(left) + trailerRoom
	}
	size = max(min(size, pieceSize), len(u.body)+n)
	old, charge := u.body, u.charged-cap(u.body)+size
	if !u.node.memory.grow(u.charged, charge) {
		return errNoMemory
	}
	u.body, u.charged = append(make([]byte, 0, size), old...), charge
	clear(old)
	return nil
}

// trailerRoom covers what follows a request's content.
const trailerRoom = 16

// question returns the question of an upload that has ended. It may take a while.
func (u *upload) question() *Question {
	if u.earlier != nil {
		whole := slices.Concat(append(u.earlier, u.body)...)
		u.wipe()
		u.body = whole
	}
	head := u.decoder.Request
	q := &Question{Method: head.Method, Path: head.Path, Body: u.body, Token: u.token}
	if len(head.Header) > 0 {
		q.Header = make(http.Header, len(head.Header))
		for _, f := range head.Header {
			q.Header.Add(f.Name, f.Value)
		}
	}
	return q
}

// discard wipes the question and gives back its memory.
func (u *upload) discard() {
	u.wipe()
	u.node.memory.free(u.charged)
	u.charged = 0
}

func (u *upload) wipe() {
	for _, piece := range u.earlier {
		clear(piece)
	}
	clear(u.body)
	u.earlier, u.filled, u.body = nil, 0, nil
}
