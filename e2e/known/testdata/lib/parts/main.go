// parts stands in a relay's place, and times how long a gateway takes to read uploads for two seats, in pairs of random order.
// It prints how often an upload for the second seat is the slower of a pair, and the two medians in milliseconds.
//
//	parts RELAY-CONFIG GATEWAY-ADDRESS VIEW-FILE SEAT SEAT
package main

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/ohttp"
)

const (
	uploads, size = 4000, 1_900_000
	// These are from docs/protocol/links.md.
	maxFrame                = 32 << 10
	data, reset, ping, pong = 0, 2, 3, 4
	flagOpen, flagLast      = 0x10, 0x20
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func frame(to []byte, kind byte, stream uint32, payload []byte) []byte {
	to = binary.BigEndian.AppendUint32(to, uint32(kind)<<24|uint32(len(payload)))
	return append(binary.BigEndian.AppendUint32(to, stream), payload...)
}

// dial returns a link to the gateway, the times of its pongs, and a signal for each stream that it ends.
func dial(relayConfig, addr string) (_ *tls.Conn, pongs chan time.Time, ends chan struct{}) {
	var relay struct {
		TLS mtls.Files `json:"tls"`
	}
	must(0, json.Unmarshal(must(os.ReadFile(relayConfig)), &relay))
	must(0, os.Chdir(filepath.Dir(relayConfig)))
	config := must(mtls.Load(relay.TLS)).ClientConfig(mtls.Peer{Role: mtls.Gateway})
	config.NextProtos = []string{link.Protocol}
	conn := must(tls.Dial("tcp", addr, config))
	pongs, ends = make(chan time.Time, 1), make(chan struct{}, 1)
	go func() {
		for in, head := bufio.NewReader(conn), make([]byte, 8); ; {
			must(io.ReadFull(in, head))
			must(in.Discard(int(binary.BigEndian.Uint32(head) & 0xffffff)))
			switch kind := head[0] & 0x0f; {
			case kind == ping:
				go conn.Write(frame(nil, pong, 0, nil))
			case kind == pong:
				pongs <- time.Now()
			case kind == reset, kind == data && head[0]&flagLast != 0:
				ends <- struct{}{}
			}
		}
	}()
	return conn, pongs, ends
}

func main() {
	logged := must(manifest.Parse(must(view.Parse(must(os.ReadFile(os.Args[3])))).Manifest.Entry))
	key := must(ohttp.ParseKeyConfig(logged.Gateway.Config))
	conn, pongs, ends := dial(os.Args[1], os.Args[2])
	var took [2][]time.Duration
	which := 0
	for n := range uint32(uploads) {
		if which = 1 - which; n%2 == 0 {
			which = rand.N(2)
		}
		part := must(seal.NewPart(attest.Seat(must(strconv.Atoi(os.Args[4+which]))), make([]byte, size)))
		rest := must(must(ohttp.NewRequestSealer(key, ohttp.Chunked)).Append([]byte{byte(ohttp.Chunked)}, part.Bytes(), true))
		var frames []byte
		flags := byte(flagOpen)
		for ; len(rest) > maxFrame; rest, flags = rest[maxFrame:], 0 {
			frames = frame(frames, data|flags, n+1, rest[:maxFrame])
		}
		// The gateway answers the ping once it has read the upload.
		frames = frame(frame(frames, data|flagLast, n+1, rest), ping, 0, nil)
		began := time.Now()
		must(conn.Write(frames))
		took[which] = append(took[which], (<-pongs).Sub(began))
		<-ends
	}
	slower := 0
	for pair := range uploads / 2 {
		if took[1][pair] > took[0][pair] {
			slower++
		}
	}
	slices.Sort(took[0])
	slices.Sort(took[1])
	median := func(of []time.Duration) float64 { return of[len(of)/2].Seconds() * 1000 }
	fmt.Printf("%.3f %.2f %.2f\n", float64(slower)/(uploads/2), median(took[0]), median(took[1]))
}
