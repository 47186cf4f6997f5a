package front

import (
	"bufio"
	"bytes"
	"hash/maphash"
	"net/http"

	"larchmere.example/blindlot/internal/wire/problem"
)

// maxKnownHead is more than any head of a Blindlot phone's.
const maxKnownHead = 512

var (
	headSeed = maphash.MakeSeed()
	// phoneAgent is in the heads of Blindlot phones, which mark nobody. Another client's may, and are not kept.
	phoneAgent = []byte("\r\nUser-Agent: blindlot\r\n")
)

// A headParser parses heads that have come whole. Phones pad their bodies to a few sizes, and so send the same few
// heads again and again. It remembers those, since net/http's parser took 3% of a relay's CPU.
type headParser struct {
	known  [1024]knownHead
	source bytes.Reader
	in     bufio.Reader
}

type knownHead struct {
	text    string
	request *http.Request
}

// parse is parseHead, but its result may be shared and must not be changed. That has no body.
func (h *headParser) parse(head []byte) (*http.Request, *problem.Error) {
	known := &h.known[maphash.Bytes(headSeed, head)%uint64(len(h.known))]
	if known.request != nil && known.text == string(head) {
		return known.request, nil
	}
	h.source.Reset(head)
	h.in.Reset(&h.source)
	req, cause := parseHead(&h.in, func() []byte { return head })
	if cause != nil {
		return nil, cause
	}
	if req.Body = http.NoBody; len(head) <= maxKnownHead && bytes.Contains(head, phoneAgent) {
		*known = knownHead{string(head), req}
	}
	return req, nil
}
