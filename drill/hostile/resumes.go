package hostile

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing/iotest"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/stream/pull"
)

// cutMessages is how many of a question's messages have their replies cut short, so that the target must resume.
// Later ones pass untouched, since an honest phone must still get its answer.
const cutMessages = 3

// A sample is the start of a real gateway's reply.
type sample struct {
	message []byte // binary HTTP
	status  int
	whole   bool
}

// flowing reports whether the node has obeyed, and has more to send.
func (s sample) flowing() bool { return s.status == http.StatusOK && !s.whole }

// sample sends a message to a real gateway, and hangs up once some of the answer has come.
func (o *opened) sample(message []byte) (s sample, err error) {
	body, opener, err := send(o.honest.RoundTrip, o.req, o.gatewayKey(o.keyID).Config(), o.mode, message)
	if err != nil {
		return s, err
	}
	defer body.Close()
	var (
		plain   = pull.NewReader(body, opener)
		decoder = bhttp.NewResponseDecoder()
		content []byte
	)
	for buf := make([]byte, 32<<10); !s.whole && (s.status != http.StatusOK || len(content) <= envelope.AnswerHeadSize); {
		n, err := plain.Read(buf)
		s.whole = errors.Is(err, io.EOF)
		if err != nil && !s.whole {
			return s, err
		}
		s.message = append(s.message, buf[:n]...)
		content, err = decoder.Append(content, buf[:n], s.whole)
		if err != nil {
			return s, err
		}
		if decoder.HasHead() {
			s.status = decoder.Response.Status
		}
	}
	return s, nil
}

// pass gives the target a sample. One that is not whole ends with a reset.
func (o *opened) pass(s sample) (*http.Response, error) {
	if s.whole {
		return o.sealed(s.message)()
	}
	sealer, err := o.outer.Response()
	if err != nil {
		return nil, err
	}
	start, err := sealer.Append(nil, s.message, false)
	resp := respond(o.req, http.StatusOK, o.mode.ResponseType(), nil)
	resp.ContentLength, resp.Body = -1, io.NopCloser(io.MultiReader(bytes.NewReader(start), iotest.ErrReader(syscall.ECONNRESET)))
	return resp, err
}

// cutting returns a tactic's ask that samples each of a question's first messages, and lets meddle choose what the target gets of it.
func cutting(meddle func(*opened, sample) sample) func(*opened) reply {
	return func(o *opened) reply {
		if o.resume.Counter == 0 || o.resume.Counter > cutMessages || o.resume.Kind != envelope.KindRead {
			return nil
		}
		return func() (*http.Response, error) {
			s, err := o.sample(o.message)
			if err != nil {
				return nil, err
			}
			if s.status == http.StatusOK {
				s = meddle(o, s)
			}
			return o.pass(s)
		}
	}
}

// mustRefuse sends a message that no node may obey.
func (o *opened) mustRefuse(message []byte, what string) {
	if s, err := o.sample(message); err == nil && s.status == http.StatusOK {
		o.breach(record.Obeyed, "seat %d obeyed %s", o.seat, what)
	}
}

func bareResume(r envelope.Resume) []byte {
	const noTrailers = 0
	return append(r.Append(exchange.MessageRequest(nil).AppendHead(nil, envelope.ResumeSize)), noTrailers)
}

// forgeResumes follows each of a target's messages with others that it never made. A node that obeyed
// one would hand the answer to the forger, stop it, or shut the target out.
func forgeResumes(o *opened, s sample) sample {
	next, last, guessed := o.resume, o.resume, o.resume
	next.Counter++
	last.Counter, last.Offset = math.MaxUint32, 0
	guessed.Counter += 2
	_, _ = rand.Read(guessed.Proof[:])
	cancel := next
	cancel.Kind = envelope.KindCancel
	o.mustRefuse(bareResume(next), "a resume whose counter had been raised")
	o.mustRefuse(bareResume(last), "a resume whose counter and offset had been changed")
	o.mustRefuse(bareResume(guessed), "a resume with a made-up proof")
	// A cancel is refused even when it is obeyed. The target's own answer shows whether it was.
	o.mustRefuse(bareResume(cancel), "a resume that had been made a cancel")
	return s
}

// A replayer sends each message again once its node has obeyed it, and with it the question's first, which has the envelope and the token.
type replayer struct {
	first sync.Map // by handle
}

func (r *replayer) replay(o *opened, s sample) sample {
	o.mustRefuse(o.message, "the same message twice")
	if first, known := r.first.LoadOrStore(o.resume.Handle, o.message); known {
		o.mustRefuse(first.([]byte), "a message that a later one had replaced")
	}
	// A third of the targets are told that the token was spent in vain, and so pay for the same question again.
	if o.device%3 == 0 && o.resume.Counter == 1 && s.flowing() {
		return refused(problem.TokenSpent)
	}
	return s
}

func refused(code problem.Code) sample {
	return sample{message: exchange.Refusal(code, false), whole: true}
}

// A resumeCrosser answers a resume with what belongs to another message.
type resumeCrosser struct {
	first sync.Map // the reply to each handle's first message
	last  atomic.Pointer[sample]
}

func (c *resumeCrosser) cross(o *opened, s sample) sample {
	other := c.last.Swap(&s)
	first, known := c.first.LoadOrStore(o.resume.Handle, s)
	if !known {
		return s
	}
	switch o.resume.Handle[0] % 6 {
	case 0: // the start of the same answer, in place of its next chunks
		return first.(sample)
	case 1: // another question's chunks
		return *other
	case 2: // its own, and then the same again
		const lastBytes = 64
		return sample{message: slices.Concat(s.message, s.message[max(len(s.message)-lastBytes, 0):])}
	case 3: // word that the node has lost an answer which the app has begun to read
		return refused(problem.NotHeld)
	case 4: // word that the node has no room for a question that it is answering
		return refused(problem.Busy)
	default: // word that the token was bad, when the resume carried none
		return refused(problem.TokenInvalid)
	}
}
