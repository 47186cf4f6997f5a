package gateway

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/server/datagram"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/problem"
)

// An inviter has one link to a node, whose datagrams it has invited, and one stream on it. It gives no credit for pieces.
type inviter struct {
	mu       sync.Mutex
	link     *link.Link
	began    time.Time
	receiver datagram.Receiver[uint32]
	response datagram.Response[uint32]

	got        []byte
	ended      bool
	datagrams  []int           // their sizes
	dataFrames []time.Duration // when each came
}

func (v *inviter) deliver(p []byte, last bool) { v.got, v.ended = append(v.got, p...), last }

func (v *inviter) Data(_ *link.Batch, p []byte, last bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.receiver.Count(&v.response, len(p), last, time.Since(v.began))
	v.dataFrames = append(v.dataFrames, time.Since(v.began))
	v.deliver(p, last)
}

func (*inviter) Drained(*link.Batch)                {}
func (*inviter) Closed(*link.Batch, *problem.Error) {}

func (v *inviter) take(p datagram.Piece) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.receiver.Take(&v.response, p, time.Since(v.began), v.deliver)
}

// askInviting asks one question, loses that share of the datagrams, and returns what the phone has after 30 s.
func (n direct) askInviting(loss float64) (*inviter, *phone) {
	v, random := &inviter{began: time.Now()}, rand.New(rand.NewPCG(1, 2))
	config := n.Identity(mtls.Gateway, "test").ClientConfig(mtls.Peer{Role: mtls.Node})
	v.link = must(link.Dial(machine.With(n.t.Context(), n.machine), n.Node(0).Addr(), config, link.Options{
		Frame: func(_ *link.Batch, _ byte, _ uint32, p []byte) error { return v.take(must(datagram.ParsePiece(p))) },
	}))
	socket, opener := must(n.machine.ListenPacket("test:7")), must(datagram.NewOpener(v.link.Export))
	var running sync.WaitGroup
	running.Go(func() { _ = v.link.Run() })
	running.Go(func() {
		for buf := make([]byte, datagram.MaxSize); ; {
			size, _, err := socket.ReadFrom(buf)
			if err != nil {
				return
			}
			if random.Float64() < loss {
				continue
			}
			entries, _ := opener.Open(buf[:size])
			if entries.IsProbe() {
				v.link.SendFrame(nil, datagram.FrameConfirm, 0, nil)
			} else if _, piece, ok := entries.Next(); ok && v.take(piece) == nil {
				v.datagrams = append(v.datagrams, len(piece.Data))
			}
		}
	})
	v.link.Notify(nil, datagram.Invitation{Port: 7}.Append(nil))
	v.link.Notify(nil, datagram.Invitation{Port: 8}.Append(nil)) // Obeying this one would repeat nonces.

	p, paid := n.phone("question"), world.Mint()
	p.pay(paid)
	digest := paid.Digest()
	message, stream := p.Ask(false), v.link.Open(v)
	v.response.Owner = link.NumberOf(stream)
	stream.Send(nil, must(bhttp.NewRequestDecoder().Append(digest[:], message.Bytes(), true)), true)
	for range 3000 {
		time.Sleep(paceStep)
		v.mu.Lock()
		v.receiver.Overdue(time.Since(v.began), func(stream uint32, missing datagram.Range) {
			v.link.SendFrame(nil, datagram.FrameResend, stream, missing.Append(nil))
		})
		v.mu.Unlock()
	}
	v.link.Abort()
	socket.Close()
	running.Wait()
	p.read(&call{chunks: must(message.Opener().Open(v.got, v.ended))})
	return v, p
}

func TestANodeMendsItsDatagramsOverTheLink(t *testing.T) {
	for _, loss := range []float64{0, 0.05, 0.5, 1} {
		story := func(t *testing.T, n direct) {
			const thought = 1050 * time.Millisecond
			var want []byte
			n.engine = func(_ context.Context, _ *node.Question, a node.Answer) error {
				time.Sleep(thought)
				for i := range 60 {
					words := bytes.Repeat([]byte{byte(i)}, 20+map[int]int{50: 5000, 55: 200_000}[i])
					want = append(want, words...)
					a.Write(words)
					time.Sleep(150 * time.Millisecond)
				}
				return nil
			}
			v, p := n.askInviting(loss)
			if !p.whole || !bytes.Equal(p.text, want) {
				t.Errorf("with a loss of %v the phone has %d of %d bytes", loss, len(p.text), len(want))
			}
			// The link carries three or four heartbeats, the first output, and the chunk that leaves with the probe.
			heartbeats, _ := slices.BinarySearch(v.dataFrames, thought)
			if loss == 0 && (len(v.datagrams) < 45 || heartbeats < 3 || heartbeats > 4 || len(v.dataFrames) != heartbeats+2) {
				t.Errorf("datagrams held %v bytes, and data frames came at %v", v.datagrams, v.dataFrames)
			}
		}
		t.Run(fmt.Sprint(loss), func(t *testing.T) { simulateNode(t, "", story) })
	}
}

func TestPiecesCountAgainstTheStreamsWindow(t *testing.T) {
	simulateNode(t, "", func(t *testing.T, n direct) {
		n.engine = func(_ context.Context, _ *node.Question, a node.Answer) error {
			a.Write([]byte("first"))
			time.Sleep(time.Second)
			return a.Finish(make([]byte, 3*window))
		}
		if v, _ := n.askInviting(0); len(v.datagrams) == 0 || len(v.got) < window || len(v.got) > window+window/8 {
			t.Errorf("%d datagrams and %d bytes came without credit", len(v.datagrams), len(v.got))
		}
	})
}
