package relay

import (
	"crypto/tls"
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/quic-go/quic-go"

	"larchmere.example/blindlot/internal/server/hop/outcome"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/testkit/fronttest"
	"larchmere.example/blindlot/internal/wire/handshake"
	"larchmere.example/blindlot/internal/wire/outer"
)

func memoryInUse() int64 {
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc + stats.StackInuse)
}

// One phone opens every stream that its connections allow, and sends on each only the head of an upload.
// Nothing but the limit on connections bounds how many it opens, so each must cost little more than it has sent.
func TestUploadsThatNeverBeginTakeLittleMemory(t *testing.T) {
	const connections, mostEach = 32, 24 << 10
	r := &relay{outcomes: outcome.Register(prometheus.NewRegistry(), "relay")}
	var accepted atomic.Int64
	party := fronttest.NewParty(t)
	front := party.Start(t, func(front *fronttest.Relay) {
		front.OHTTP = func(phone link.Stream, mode outer.Mode, size int64) link.Receiver {
			defer accepted.Add(1)
			return r.accept(phone, mode, size)
		}
	})
	before := memoryInUse()
	for range connections {
		config := &tls.Config{RootCAs: party.Roots, NextProtos: []string{handshake.Protocol}}
		conn, err := quic.DialAddr(t.Context(), front.Addr, config, &quic.Config{MaxIncomingUniStreams: -1})
		if err != nil {
			t.Fatal(err)
		}
		defer conn.CloseWithError(0, "")
		for range handshake.Streams {
			s, err := conn.OpenStream()
			if err != nil {
				t.Fatal(err)
			}
			fmt.Fprintf(s, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n", outer.Path, front.Addr, outer.Chunked.RequestType(), maxKept)
		}
	}
	for accepted.Load() < connections*handshake.Streams {
		time.Sleep(time.Millisecond)
	}
	if each := (memoryInUse() - before) / accepted.Load(); each > mostEach {
		t.Errorf("a head of 110 bytes holds %d KiB, so %d connections hold %d MiB", each>>10, connections, each*accepted.Load()>>20)
	}
}
