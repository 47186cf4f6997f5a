package fabrictest

import (
	"slices"

	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/envelope/unpack"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/exchange/replies"
	"larchmere.example/blindlot/internal/wire/nodestate"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
	"larchmere.example/blindlot/internal/wire/stream"
	"larchmere.example/blindlot/internal/wire/token/redeem"
)

// A Request is what a gateway can see. One with none of the flags asks for the seat's bundle.
type Request struct {
	Relay   string // its host name
	Seat    uint32
	Sealed  bool // a message with an envelope and a token
	Resume  bool // a message without
	Cancel  bool
	Part    bool
	Patient bool
}

// firstChunk holds enough of a chunked request to open its start.
const firstChunk = 17 << 10

// A visit is a request that has been opened with the gateway's key.
type visit struct {
	*world.Exchange
	Request
	head   bhttp.Request
	opener *ohttp.RequestOpener
}

// open returns nil for a request that names no seat, or that the gateway will refuse by itself.
func (f *Fabric) open(e *world.Exchange) *visit {
	v := &visit{Exchange: e, Request: Request{Relay: e.From.Name}}
	start, whole := e.Request(firstChunk)
	if len(start) == 0 {
		return nil
	}
	mode := ohttp.Mode(start[0])
	if mode == ohttp.Plain {
		start, whole = e.Request(world.Whole)
	} else if len(start) > firstChunk {
		start, whole = start[:firstChunk], false
	}
	v.opener = ohttp.NewRequestOpener(func(uint8) *ohttp.PrivateKey { return f.GatewayKey }, mode)
	decoder := bhttp.NewRequestDecoder()
	content, err := stream.Chain{v.opener, decoder}.Append(nil, slices.Clone(start[1:]), whole)
	if err != nil || len(content) == 0 {
		return nil
	}
	v.head = decoder.Request
	switch v.head.Path {
	case exchange.BundlePath:
		v.Seat = uint32(must(replies.ParseSeat(content)))
	case exchange.PartPath:
		v.Seat, v.Part = uint32(must(unpack.ParsePartHeader(content)).Seat), true
	case exchange.MessagePath:
		resume := must(envelope.ParseResume(content))
		v.Seat, v.Patient, v.Cancel = uint32(resume.Seat), resume.Patient, resume.Kind == envelope.KindCancel
		v.Sealed = len(content) > envelope.ResumeSize
		v.Resume = !v.Sealed && !v.Cancel
	default:
		return nil
	}
	return v
}

func (v *visit) reply(message []byte) {
	v.Reply(must(must(v.opener.Response()).Append(nil, message, true)))
}

// beforeGateway is the tap between the relays and the gateway.
func (f *Fabric) beforeGateway(e *world.Exchange) {
	v := f.open(e)
	if v == nil {
		e.Pass()
		return
	}
	if f.Gateway != nil {
		if err := f.Gateway(v.Request); err != nil {
			v.reply(exchange.Refusal(err, true))
			return
		}
	}
	seat := attest.Seat(v.Seat)
	n, done := f.Reach(seat, func() {
		sealer := must(ohttp.NewRequestSealer(f.GatewayKey.Config(), ohttp.Chunked))
		e.Ask(must(sealer.Append([]byte{byte(ohttp.Chunked)}, exchange.BundleRequest(seat), true)))
	})
	defer done()
	if v.head.Path == exchange.BundlePath && f.Forge != nil {
		v.reply(exchange.BundleReply(f.Forge(n.Quote())))
		return
	}
	if v.Sealed {
		defer f.notePayment(must(redeem.ParseAuthorization(v.head.Header.Get("authorization"))).Digest(), e)()
	}
	e.Pass()
	<-e.Ended()
}

func (f *Fabric) notePayment(digest [32]byte, e *world.Exchange) (forget func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.paying[digest] = append(f.paying[digest], e)
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.paying[digest] = slices.DeleteFunc(f.paying[digest], func(other *world.Exchange) bool { return other == e }); len(f.paying[digest]) == 0 {
			delete(f.paying, digest)
		}
	}
}

// beforeNode is the tap between the gateway and each node. A request that was paid for starts with its token's digest.
func (f *Fabric) beforeNode(e *world.Exchange) {
	start, _ := e.Request(nodestate.DigestSize)
	digest := [nodestate.DigestSize]byte(start)
	if digest == [nodestate.DigestSize]byte{} || f.AfterSpend == nil || f.AfterSpend() {
		e.Pass()
		return
	}
	f.mu.Lock()
	if copies := f.paying[digest]; len(copies) > 0 {
		copies[0].Cut()
	}
	f.mu.Unlock()
	e.Reset(outgoing.Problem(problem.Unavailable))
}
