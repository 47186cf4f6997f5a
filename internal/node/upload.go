package node

import (
	"net/http"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
	"larchmere.example/blindlot/internal/wire/envelope/unpack"
	"larchmere.example/blindlot/internal/wire/nodestate"
	"larchmere.example/blindlot/internal/wire/problem"
)

// pieceSize is the most memory that is set aside on a request's word. A larger
// question is kept in pieces until it is whole: to move it as it grows would
// hold up the link's other questions, and the pongs that show that the node lives.
const pieceSize = 1 << 20

var (
	errStaleKey   = problem.New(problem.StaleKey, "the node does not have the key that the question is sealed to")
	errVersions   = problem.New(problem.Malformed, "the envelope and its message have different versions")
	errPartsNamed = problem.New(problem.Malformed, "the request's fields count on a part that the envelope does not name")
	// In version 2, `replayed` is about the counter. A phone whose envelope has been used
	// needs another token, and is told that.
	errSeen = map[envelope.Version]error{
		envelope.V1: problem.New(problem.Replayed, "the node has seen this sealed question before"),
		envelope.V2: problem.New(problem.TokenSpent, "the node has seen this sealed question before"),
	}
)

// An upload opens one paid envelope as it arrives. It holds memory but no slot.
type upload struct {
	node    *Node
	version envelope.Version
	token   [nodestate.DigestSize]byte
	key     *key
	opener  *envelope.RequestOpener
	decoder *bhttp.Decoder
	fresh   bool     // known not to be a replay
	earlier [][]byte // the pieces before body
	filled  int      // their bytes
	body    []byte
	charged int

	// Once the envelope has ended, turn has what its fields tell the node, and header the fields for the engine.
	turn   envelope.Turn
	linger time.Duration
	named  bool
	header bhttp.Fields
}

// newUpload prepares for the envelope that begins with start, and for which the token with
// that digest was spent.
func (n *Node) newUpload(version envelope.Version, token [nodestate.DigestSize]byte, start []byte) (*upload, error) {
	header, err := envelope.ParseHeader(start)
	if err != nil {
		return nil, err
	}
	if header.Version != version {
		return nil, errVersions
	}
	key := n.keyring.Load().find(header.KeyID)
	if key == nil {
		return nil, errStaleKey
	}
	return &upload{node: n, version: version, token: token, key: key, opener: key.Open(n.seat, token), decoder: bhttp.NewRequestDecoder()}, nil
}

// add takes the envelope's next bytes. After an error the upload must be discarded.
func (u *upload) add(p []byte, last bool) error {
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
		u.fresh = u.key.firstSight(u.opener.ID())
		if !u.fresh {
			return errSeen[u.version]
		}
	}
	if err := u.makeRoom(len(buf.B)); err != nil {
		return err
	}
	if u.body, err = u.decoder.Append(u.body, buf.B, last); err != nil {
		return err
	}
	if uint64(u.filled+len(u.body))+u.decoder.Remaining() > envelope.MaxQuestion {
		return envelope.ErrTooLarge
	}
	if !last {
		return nil
	}
	if u.linger, err = unpack.Linger(u.decoder.Request.Header); err != nil {
		return err
	}
	u.named = u.decoder.Request.Header.Get(layout.Named.Name) != ""
	u.turn, u.header, err = unpack.ParseTurn(u.decoder.Request.Header)
	if named := len(u.parts()); named < len(u.turn.Parts) || named < u.turn.HistoryParts {
		return errPartsNamed
	}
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
	if !u.reserve(charge) {
		return errNoMemory
	}
	u.body, u.charged = append(make([]byte, 0, size), old...), charge
	clear(old)
	return nil
}

// reserve takes memory for the upload to grow to a size, from uploads that lag if there is no other.
func (u *upload) reserve(size int) bool {
	for !u.node.memory.grow(u.charged, size) {
		if !u.node.arrivals.putOut() {
			return false
		}
	}
	return true
}

// trailerRoom covers what follows a request's content.
const trailerRoom = 16

// part returns the key of what travelled ahead of an upload that has ended, or zero.
func (u *upload) part() envelope.PartKey {
	if preamble := u.opener.Preamble(); preamble != nil {
		return preamble.Part
	}
	return envelope.PartKey{}
}

// parts returns the keys of all its parts, of which that one is the first.
func (u *upload) parts() []envelope.PartKey {
	if u.part() == (envelope.PartKey{}) {
		return nil
	}
	return append([]envelope.PartKey{u.part()}, u.turn.Parts...)
}

// join makes the body of an upload that has ended one piece. It may take a while.
func (u *upload) join() {
	if u.earlier != nil {
		whole := slices.Concat(append(u.earlier, u.body)...)
		u.wipe()
		u.body = whole
	}
}

// insert puts the question's parts in their places.
func (u *upload) insert(parts []unpack.Part) error {
	charge := u.charged
	for _, part := range parts {
		charge += part.Size()
	}
	if !u.reserve(charge) {
		return errNoMemory
	}
	u.charged = charge
	u.join()
	whole, err := unpack.Insert(u.body, parts...)
	u.wipe()
	u.body = whole
	return err
}

// question returns the question of an upload that has ended.
func (u *upload) question() *Question {
	u.join()
	head := u.decoder.Request
	q := &Question{Method: head.Method, Path: head.Path, Body: u.body, Token: u.token, Key: u.key.ID(), Chat: u.turn.Chat}
	if len(u.header) > 0 {
		q.Header = make(http.Header, len(u.header))
		for _, f := range u.header {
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
