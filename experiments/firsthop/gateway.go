//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/gateway"
	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	tick       = 10 * time.Millisecond // a gateway writes its middle chunks together, this often
	pace       = 15                    // ticks
	chunkSize  = 330
	bundleSize = 2500
)

// A script is the first bytes of a request. With no chunks it asks for a bundle.
type script struct{ firstTicks, chunks uint16 }

func (s script) body(size int) []byte {
	b := make([]byte, max(size, 4))
	binary.BigEndian.PutUint16(b, s.firstTicks)
	binary.BigEndian.PutUint16(b[2:], s.chunks)
	return b
}

// wheel holds the answers by the tick of their next chunk.
var wheel struct {
	sync.Mutex
	now   int
	slots [512][]*answer
}

type answer struct {
	script
	stream link.Stream
	head   []byte
}

var zeros [bundleSize]byte

func (a *answer) Data(b *link.Batch, p []byte, last bool) {
	a.head = append(a.head, p[:min(len(p), 5-len(a.head))]...) // the first byte is the mode
	if *burst > 0 && rand.N(2<<20) < len(p) {
		time.Sleep(10 * time.Millisecond)
	}
	if !last {
		return
	}
	a.script = script{binary.BigEndian.Uint16(a.head[1:]), binary.BigEndian.Uint16(a.head[3:])}
	switch {
	case a.chunks == 0:
		a.stream.Send(b, zeros[:], true)
	case a.firstTicks == 0:
		a.send(b)
	default:
		a.after(int(a.firstTicks))
	}
}

func (*answer) Drained(*link.Batch)                {}
func (*answer) Closed(*link.Batch, *problem.Error) {}

func (a *answer) send(b *link.Batch) {
	a.chunks--
	a.stream.Send(b, zeros[:chunkSize], a.chunks == 0)
	if a.chunks > 0 {
		a.after(pace)
	}
}

func (a *answer) after(ticks int) {
	wheel.Lock()
	defer wheel.Unlock()
	slot := &wheel.slots[(wheel.now+ticks)%len(wheel.slots)]
	*slot = append(*slot, a)
}

func turnWheel() {
	b := link.Batch{Paced: true}
	for range time.Tick(tick) {
		wheel.Lock()
		wheel.now++
		slot := &wheel.slots[wheel.now%len(wheel.slots)]
		due := *slot
		*slot = nil
		wheel.Unlock()
		for _, a := range due {
			a.send(&b)
		}
		b.Flush()
	}
}

func runGateway() {
	var cfg gateway.Config
	check(config.Load(filepath.Join(machine("gateway-1"), "config.json"), &cfg))
	id := must(mtls.Load(cfg.TLS))
	go turnWheel()
	check(serve.Links(context.Background(), address(1), id.ServerConfig(), http.NotFoundHandler(), func(c *tls.Conn) {
		l := link.New(c, link.Options{Accept: func(s link.Stream) link.Receiver { return &answer{stream: s} }})
		l.Notify(nil, []byte{byte(hop.Fit)})
		_ = l.Run() // the relay has gone
	}))
}
