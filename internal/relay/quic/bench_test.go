package quic

import (
	"crypto/tls"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/mtlstest"
)

// A pair joins clients to a server with no delay, and times the server's share of the work.
type pair struct {
	server             *Endpoint
	clientTLS          *tls.Config
	toServer, toClient queue
	accepted           *Stream
	serverTime         time.Duration
}

type queue struct {
	bytes []byte
	sizes []int
	taken [][]byte
}

func (q *queue) Send(_ Path, p []byte) {
	q.bytes, q.sizes = append(q.bytes, p...), append(q.sizes, len(p))
}

// take empties the queue. Its datagrams are valid until the next Send.
func (q *queue) take() (datagrams [][]byte) {
	rest := q.bytes
	for _, size := range q.sizes {
		q.taken, rest = append(q.taken, rest[:size]), rest[size:]
	}
	datagrams, q.taken, q.bytes, q.sizes = q.taken, q.taken[:0], q.bytes[:0], q.sizes[:0]
	return datagrams
}

func (q *queue) empty(into *Endpoint) {
	for _, datagram := range q.take() {
		into.Receive(Path{}, datagram)
	}
	into.Flush()
}

func (*pair) Ready()             {}
func (*pair) Established()       {}
func (*pair) Closed(*CloseError) {}
func (*pair) Data([]byte, bool)  {}
func (*pair) Drained()           {}
func (*pair) Aborted(Half)       {}

func (p *pair) Accept(s *Stream) StreamHandler {
	p.accepted = s
	return p
}

func newPair(t testing.TB) *pair {
	serverTLS, clientTLS := mtlstest.PublicTLS(t)
	p := &pair{clientTLS: clientTLS}
	config := ServerConfig{Config: Config{Limits: serverLimits}, TLS: serverTLS, Accept: func(*Conn) ConnHandler { return p }}
	p.server = NewServer(0, config, &p.toClient)
	return p
}

// exchange lets some time pass, and then carries datagrams until there are no more.
func (p *pair) exchange(c *Conn, after time.Duration) {
	p.server.Advance(p.server.now.Add(after))
	c.e.Advance(p.server.now)
	for c.e.Flush(); ; {
		start := time.Now()
		p.toServer.empty(p.server)
		p.serverTime += time.Since(start)
		if p.toClient.empty(c.e); len(p.toServer.sizes) == 0 {
			return
		}
	}
}

// ask opens a connection with a question, and returns the server's end of its stream too.
func (p *pair) ask() (*Conn, *Stream) {
	config := ClientConfig{Config: clientConfig, Promised: serverLimits, TLS: tls.QUICClient(&tls.QUICConfig{TLSConfig: p.clientTLS})}
	config.AckEvery = 1
	c := Dial(p.server.now, Path{}, config, &p.toServer, p)
	s := c.Open(p)
	s.Write(make([]byte, 2000))
	s.Close()
	p.exchange(c, 0)
	return c, p.accepted
}

func (p *pair) report(b *testing.B) {
	b.ReportAllocs()
	b.ReportMetric(float64(p.serverTime)/float64(b.N), "server-ns/op")
}

func BenchmarkResumedConnection(b *testing.B) {
	p := newPair(b)
	for b.Loop() {
		c, _ := p.ask()
		c.Close(0, "")
		p.exchange(c, ms)
	}
	p.report(b)
}

func BenchmarkChunkAndItsAcknowledgement(b *testing.B) {
	p, chunk := newPair(b), make([]byte, 300)
	c, answer := p.ask()
	for b.Loop() {
		answer.Write(chunk)
		p.exchange(c, 100*ms)
	}
	p.report(b)
}

// BenchmarkColdChunks sends a chunk on each of many connections that have left the caches, and takes the acknowledgements.
func BenchmarkColdChunks(b *testing.B) {
	const conns, batch = 512, 8
	p, chunk, other := newPair(b), make([]byte, 300), make([]byte, 96<<20)
	evict := func() {
		for i := 0; i < len(other); i += cacheLine {
			other[i]++
		}
	}
	var clients [conns]*Conn
	var answers [conns]*Stream
	for _, i := range rand.Perm(conns) {
		clients[i], answers[i] = p.ask()
	}
	var sending, receiving []time.Duration
	for b.Loop() {
		p.server.Advance(p.server.now.Add(100 * ms))
		evict()
		start := time.Now()
		for some := range slices.Chunk(answers[:], batch) {
			for _, answer := range some {
				answer.Write(chunk)
			}
			p.server.Flush()
		}
		sending = append(sending, time.Since(start))
		for i, datagram := range p.toClient.take() {
			e := clients[i].e
			e.Advance(p.server.now)
			e.Receive(Path{}, datagram)
			e.Flush()
		}
		acks := p.toServer.take()
		evict()
		start = time.Now()
		for some := range slices.Chunk(acks, batch) {
			p.server.Expect(some)
			for _, ack := range some {
				p.server.Receive(Path{}, ack)
			}
			p.server.Flush()
		}
		receiving = append(receiving, time.Since(start))
	}
	for unit, times := range map[string][]time.Duration{"ns/chunk": sending, "ns/ack": receiving} {
		slices.Sort(times)
		b.ReportMetric(float64(times[len(times)/2]/conns), unit)
	}
}

func BenchmarkRefusal(b *testing.B) {
	p, hello := newPair(b), append([]byte("\xc0\x00\x00\x00\x01\x08first ID\x00\x00\x44\x00"), make([]byte, minDatagram)...)
	p.server.server.config.Admit = func(Attempt) Verdict { return Verdict{Action: Refuse, Reason: "overloaded, retry after 1"} }
	b.ReportAllocs()
	for id := uint64(0); b.Loop(); id++ {
		binary.BigEndian.PutUint64(hello[6:], id)
		p.server.Receive(Path{}, hello)
		p.toClient.bytes, p.toClient.sizes = p.toClient.bytes[:0], p.toClient.sizes[:0]
	}
}

func BenchmarkUpload(b *testing.B) {
	p, piece := newPair(b), make([]byte, 12_000)
	c, _ := p.ask()
	upload := c.Open(p)
	for b.SetBytes(int64(len(piece))); b.Loop(); {
		upload.Write(piece)
		p.exchange(c, ms)
	}
	p.report(b)
}

func TestAnIdleConnectionTakesUnder8KB(t *testing.T) {
	const conns = 200
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // the second empties the pools
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	p := newPair(t)
	p.ask()
	before := heap()
	for range conns {
		c, answer := p.ask()
		answer.Write(make([]byte, 10_000))
		answer.Close()
		p.exchange(c, ms)
	}
	each := (heap() - before) / conns
	if t.Logf("%d bytes each", each); each > 8<<10 || p.server.Len() != conns+1 {
		t.Fail()
	}
}

// BenchmarkWaitUnderLoss asks over new connections with a ticket, on the simulated clock. Only the server's datagrams
// are lost. An answer is 6,000 bytes at once, and then twenty small chunks.
func BenchmarkWaitUnderLoss(b *testing.B) {
	for _, jitter := range []time.Duration{0, 20 * ms} {
		b.Run("jitter="+jitter.String(), func(b *testing.B) {
			s, r := newSim(b, nil), rand.New(rand.NewPCG(1, 0))
			s.connect()
			s.fate = func(d *flying) []time.Duration {
				if d.from == serverAddr && r.Float64() < 0.01 {
					return nil
				}
				// The delay changes every 50 ms, as a radio's does, and not from one datagram of a burst to the next.
				return []time.Duration{oneWay + time.Duration(rand.New(rand.NewPCG(uint64(s.now/Time(50*ms)), 0)).Int64N(int64(jitter)+1))}
			}
			s.serve = func(stream *tap) {
				s.after(5*ms, func() { stream.Write(make([]byte, 6000)) })
				for i := range 20 {
					s.after(time.Duration(i+1)*150*ms, func() { stream.Write(make([]byte, 300)) })
				}
			}
			var waits []time.Duration
			for b.Loop() {
				s.hosts = s.hosts[:1]
				client := s.dial()
				client.host.copies = 1
				answer := client.ask(make([]byte, 2000))
				waits = append(waits, s.await("answer", func() bool { return len(answer.got) >= 6000 }))
				s.run(4 * time.Second)
			}
			slices.Sort(waits)
			b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(float64(s.server.stats.Sent)/float64(b.N), "datagrams/op")
		})
	}
}
