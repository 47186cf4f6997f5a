package front

import (
	"bufio"
	"bytes"
	"hash/maphash"
	"io"
	"net/http"
	"sync/atomic"
)

// knownHeads remembers what net/http's parser made of the heads that phones send.
// Phones are built to be alike and pad their bodies, so nearly every head is, byte for
// byte, one that has been parsed and checked before.
type knownHeads struct {
	slots [1024]atomic.Pointer[knownHead]
}

type knownHead struct {
	text    string
	request http.Request // without a body. Nothing may change its URL or Header
}

const maxKnownHead = 512

var headSeed = maphash.MakeSeed()

func (k *knownHeads) slot(head []byte) *atomic.Pointer[knownHead] {
	return &k.slots[maphash.Bytes(headSeed, head)%uint64(len(k.slots))]
}

// keep remembers that head, which passed every check, means req. It leaves out a head
// with any field that could tell of its sender.
func (k *knownHeads) keep(head []byte, req *http.Request) {
	if len(head) > maxKnownHead || req.ContentLength < 0 {
		return
	}
	for name := range req.Header {
		switch name {
		case "Accept", "Connection", "Content-Length", "Content-Type", "Expect", "Incremental", "Keep-Alive":
		default:
			return
		}
	}
	known := &knownHead{string(head), *req}
	known.request.Body = http.NoBody
	k.slot(head).Store(known)
}

// A knownRequest is room for a request whose head is known.
type knownRequest struct {
	http.Request
	body sizedBody
}

// read returns the request that starts what in has buffered, made in room. If its head
// is not known, read takes nothing and returns nil.
func (k *knownHeads) read(in *bufio.Reader, room *knownRequest) *http.Request {
	const end = "\r\n\r\n"
	buffered, _ := in.Peek(in.Buffered()) // it cannot fail
	size := bytes.Index(buffered, []byte(end)) + len(end)
	if size < len(end) {
		return nil
	}
	known := k.slot(buffered[:size]).Load()
	if known == nil || known.text != string(buffered[:size]) {
		return nil
	}
	_, _ = in.Discard(size) // they are buffered
	if room.Request = known.request; room.ContentLength > 0 {
		room.body, room.Body = sizedBody{in, room.ContentLength}, &room.body
	}
	return &room.Request
}

// A sizedBody is a body of known length.
type sizedBody struct {
	in   *bufio.Reader
	left int64
}

// Read gives io.EOF with the last bytes. A short body that only began in the buffer
// comes in one piece, and so is forwarded in one.
func (b *sizedBody) Read(p []byte) (n int, err error) {
	if b.left == 0 {
		return 0, io.EOF
	}
	p = p[:min(int64(len(p)), b.left)]
	began := b.in.Buffered() > 0 && int64(len(p)) == b.left
	if n, err = b.in.Read(p); began && n < len(p) && err == nil {
		var more int
		more, err = b.in.Read(p[n:])
		n += more
	}
	switch b.left -= int64(n); {
	case b.left == 0:
		err = io.EOF
	case err == io.EOF:
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

func (*sizedBody) Close() error { return nil }
