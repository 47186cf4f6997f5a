package gateway

import (
	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/nodestate"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/problem"
)

var (
	errMode     = problem.New(problem.Malformed, "the stream does not start with a mode of Oblivious HTTP")
	errPadded   = problem.New(problem.Malformed, "the request has not said what it asks within %d KiB", freeBytes>>10)
	errNoMemory = problem.New(problem.Overloaded, "the gateway has no room for another upload")
)

// A phase is how far an upload has come.
type phase uint8

const (
	awaitMode  phase = iota // over a link, the first byte names the mode
	awaitKeyID              // nothing of the encapsulated request has come
	awaitKey                // its key is unknown; pending holds sealed bytes
	opening                 // reading until it is clear what is asked
	waiting                 // for a manifest or the ledger
	passing                 // its content leaves as it is opened
)

// An upload is what a request needs until all of it has been opened and passed on.
type upload struct {
	phase   phase
	mode    ohttp.Mode
	opener  *ohttp.RequestOpener
	decoder *bhttp.Decoder
	pending *link.Buffer   // room for the token's digest, then content not yet forwarded
	earlier []*link.Buffer // what came before pending, if much came during the spend

	start    [nameSize]byte // of the sealed request
	received int
	unjudged int  // how much has been opened without showing what is asked
	inRoom   bool // it may have a share of the room
	paused   bool // the relay was told to wait

	// The log is asked for a token's key at most once.
	askedLog, logAnswered bool
}

// take takes the next sealed bytes of an upload that is still wanted.
func (q *request) take(p []byte) {
	in := q.in
	if in.phase == awaitMode {
		if len(p) == 0 || p[0] > byte(ohttp.Chunked) {
			q.refuse(errMode)
			return
		}
		in.phase, in.mode, p = awaitKeyID, ohttp.Mode(p[0]), p[1:]
	}
	if len(p) == 0 && !q.whole {
		return
	}
	copy(in.start[min(in.received, nameSize):], p)
	if err := q.charge(len(p)); err != nil {
		q.refuseUpload(err)
		return
	}
	if in.phase == awaitKeyID {
		in.phase = opening
		if keys := q.loop().keys; len(p) > 0 && keys.gatewayKey(p[0]) == nil {
			in.pending = link.GetBuffer(len(p))
			q.awaitLog(awaitKey, func(bool) { // A newer manifest may list the key.
				sealed := in.pending
				defer sealed.Free()
				q.open(sealed.B)
			})
		}
	}
	if in.phase == awaitKey {
		in.pending.B = append(in.pending.B, p...)
		return
	}
	q.open(p)
}

// charge bounds the request's size, and the memory that it takes unpaid.
func (q *request) charge(n int) error {
	in := q.in
	if in.received += n; in.received > hop.MaxRequest {
		return hop.ErrTooLarge
	}
	if in.phase != passing && in.received > freeBytes {
		in.inRoom = true
		if !q.loop().room.hold(q, in.received, q.spent) {
			return errNoMemory
		}
	}
	return nil
}

// open takes the outer layer off p.
func (q *request) open(p []byte) {
	in, l := q.in, q.loop()
	switch {
	case in.opener == nil:
		in.opener, in.decoder = ohttp.NewRequestOpener(l.keys.gatewayKey, in.mode), bhttp.NewRequestDecoder()
		in.pending = link.GetBuffer(nodestate.DigestSize + len(p))
		in.pending.B = append(in.pending.B, make([]byte, nodestate.DigestSize)...)
	case in.pending == nil:
		in.pending = link.GetBuffer(len(p))
	case q.spent && len(in.pending.B) >= link.MaxFrame:
		in.earlier, in.pending = append(in.earlier, in.pending), link.GetBuffer(len(p))
	}
	plain, err := in.opener.Append(l.spare(), p, q.whole)
	l.scratch = plain
	if q.sealer == nil && (len(plain) > 0 || q.whole && err == nil) {
		q.sealer, _ = in.opener.Response() // It fails only before anything has been authenticated.
	}
	if err == nil {
		in.pending.Grow(len(plain))
		in.pending.B, err = in.decoder.Append(in.pending.B, plain, q.whole)
	}
	switch {
	case err != nil:
		q.refuseUpload(err)
	case in.phase == passing:
		q.kind.more(q)
	case in.phase == opening && in.decoder.HasHead():
		q.judge()
	}
	if q.in != nil && in.phase == opening {
		if in.unjudged += len(plain); in.unjudged > freeBytes {
			q.refuse(errPadded)
		}
	}
}

// awaitLog looks for a newer manifest, and then calls next on the loop, with whether the log answered.
func (q *request) awaitLog(p phase, next func(answered bool)) {
	q.pause(p)
	l := q.loop()
	go func() {
		answered := l.keys.catchUp()
		l.do(func() {
			if q.in != nil {
				q.proceed(opening)
				next(answered)
			}
		})
	}()
}

// pause stops the upload during a wait for the log or the ledger, whose length says nothing of the seat.
func (q *request) pause(p phase) {
	if q.in.phase = p; !q.whole {
		q.in.paused = true
		q.out.relay.Hold()
	}
}

// proceed ends any pause.
func (q *request) proceed(p phase) {
	if q.in.phase = p; q.in.paused {
		q.in.paused = false
		q.out.relay.Release(q.loop().b)
	}
}

// refuseUpload is refuse for an upload that cannot be read any further.
func (q *request) refuseUpload(err error) {
	q.dropUpload()
	q.refuse(err)
}

// dropUpload has the rest of the upload ignored.
func (q *request) dropUpload() {
	if q.in != nil {
		q.proceed(passing)
		q.freeContent()
		q.in = nil
	}
}

// freeContent gives back the memory of what has been opened.
func (q *request) freeContent() {
	in := q.in
	if in.pending != nil {
		in.pending.Free()
	}
	for _, buf := range in.earlier {
		buf.Free()
	}
	in.pending, in.earlier = nil, nil
	if in.inRoom {
		in.inRoom = false
		q.loop().room.leave(q)
	}
}
