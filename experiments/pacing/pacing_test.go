//go:build linux

package pacing

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/gateway"
	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/alarm"
	"larchmere.example/blindlot/internal/testkit/ledgertest"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/stream"
	"larchmere.example/blindlot/internal/wire/token"
)

var (
	blindlot = flag.String("blindlot", "", "the program that runs gateways, or several, with commas, to compare side by side")
	nodeFile = flag.String("node", "", "the same for nodes")
	nodes    = flag.Int("nodes", 20, "nodes")
	rates    = flag.String("rates", "600", "questions a second, or several rates, with commas, to play in turn")
	links    = flag.Int("links", 1, "relays' links to each gateway")
	nodeCPUs = flag.Int("node-cpus", 1, "each node's GOMAXPROCS")
	gateways = flag.Int("gateways", 1, "gateways")
	warmUp   = flag.Duration("warm", 5*time.Second, "load that is not scored")
	scored   = flag.Duration("scored", 10*time.Second, "load that is")
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A rig is the processes under test, with a log and a ledger in this one.
type rig struct {
	b      *testing.B
	party  *mtlstest.Party
	fleet  *viewtest.Fleet
	issuer *signer.Key
	outer  *ohttp.KeyConfig

	places     []api.Place
	recipients []*view.Recipient
	links      []gatewayLink
	pids       map[string][]int
	doubting   atomic.Bool
	admin      string // the first gateway's
}

// A gatewayLink is a relay's link, and the name of the program at its other end.
type gatewayLink struct {
	*link.Link
	program string
}

func (r *rig) file(data []byte) config.Path {
	path := filepath.Join(r.b.TempDir(), "file")
	must(0, os.WriteFile(path, data, 0o600))
	return config.Path(path)
}

// inTurn returns the program, of a flag's list, that runs the numbered process.
func inTurn(programs string, number int) string {
	list := strings.Split(programs, ",")
	return list[number%len(list)]
}

func (r *rig) start(cmd *exec.Cmd) {
	must(0, cmd.Start())
	program := filepath.Base(cmd.Path)
	r.pids[program] = append(r.pids[program], cmd.Process.Pid)
	r.b.Cleanup(func() {
		cmd.Process.Kill()
		cmd.Wait()
	})
}

// startNode plays the node's platform.
func (r *rig) startNode(seat uint32) {
	cmd := exec.Command(inTurn(*nodeFile, int(seat)), launch.Command)
	cmd.Env = []string{fmt.Sprint("GOMAXPROCS=", *nodeCPUs)}
	in, out := must(cmd.StdinPipe()), must(cmd.StdoutPipe())
	r.start(cmd)
	boot := launch.Boot{Seat: seat, Listen: mtlstest.FreeAddr(r.b), Config: []byte(`{"slots": 176}`)}
	boot.TLS = must(r.party.Files(mtls.Node, mtls.NodeName(seat)).Read())
	keys := make(chan []byte, 1)
	go must(launch.Start(out, in, boot)).Serve(func(key []byte) ([]byte, error) {
		keys <- key
		return r.fleet.Bundle(attest.Seat(seat), key, time.Now()), nil
	}, func(launch.Health) {})
	r.recipients = append(r.recipients, r.fleet.Recipient(attest.Seat(seat), <-keys, time.Now()))
	r.places = append(r.places, api.Place{Seat: attest.Seat(seat), Addr: boot.Listen})
}

// startGateway returns once the gateway says on a relay's link that it is fit.
func (r *rig) startGateway(cfg gateway.Config, number int) {
	name := fmt.Sprint("gateway-", number)
	cfg.Config = serve.Config{Name: name, Listen: mtlstest.FreeAddr(r.b), DataDir: config.Path(r.b.TempDir()), TLS: r.party.Files(mtls.Gateway, name)}
	if number == 0 {
		r.admin = mtlstest.FreeAddr(r.b)
		cfg.Admin = r.admin
	}
	began := time.Now()
	cmd := exec.Command(inTurn(*blindlot, number), "gateway", "--config", string(r.file(must(json.Marshal(cfg)))))
	cmd.Stderr = must(os.Create(filepath.Join(os.TempDir(), "pacing-gateway.log")))
	r.start(cmd)
	if *ownCPUs != "" {
		must(0, exec.Command("taskset", "-apc", *ownCPUs, fmt.Sprint(cmd.Process.Pid)).Run())
	}
	fit, tls := make(chan struct{}), r.party.Identity(mtls.Relay, "relay").ClientConfig(mtls.Peer{Role: mtls.Gateway})
	becameFit := sync.OnceFunc(func() { close(fit) })
	notice := func(_ *link.Batch, p []byte) {
		if hop.Fitness(p[0]) == hop.Fit {
			becameFit()
		}
	}
	for tries, linked := 0, 0; tries < 200; tries++ {
		time.Sleep(50 * time.Millisecond)
		if l, err := link.Dial(r.b.Context(), cfg.Listen, tls, link.Options{Notice: notice}); err == nil {
			go l.Run()
			r.links = append(r.links, gatewayLink{l, filepath.Base(cmd.Path)})
			linked++
		}
		if linked == *links {
			<-fit
			fmt.Printf("%s was fit after %.1f s and %.1f s of CPU\n", name, time.Since(began).Seconds(), usageOf([]int{cmd.Process.Pid}).micros/1e6)
			return
		}
	}
	r.b.Fatal("the gateway did not start")
}

func newRig(b *testing.B) *rig {
	seed := viewtest.Seed()
	r := &rig{b: b, party: mtlstest.New(b), fleet: viewtest.NewFleet(*nodes, time.Now()), pids: map[string][]int{}}
	r.issuer, r.outer = must(signer.Derive(seed, 1)), must(ohttp.DeriveKey(seed, 1)).Config()
	r.fleet.Log.Update(func(m *manifest.Manifest) {
		m.Gateway.Epoch, m.Gateway.Config = 1, r.outer.Bytes()
		m.Token.Epoch, m.Token.Key = 1, r.issuer.Public().Bytes()
		m.Ledger = []manifest.LedgerEpoch{{Kind: manifest.Tokens, Number: 1, Shards: []uint16{0}}}
	})
	for seat := 0; seat < *nodes; seat += max(*thin, 1) {
		if *thin > 0 {
			r.startThin(seat, min(seat+*thin, *nodes))
		} else {
			r.startNode(uint32(seat))
		}
	}
	log, mux := serve.Endpoint{Name: "log", Addr: mtlstest.FreeAddr(b)}, http.NewServeMux()
	mux.Handle("/log/", r.fleet.Log.Handler(time.Now))
	mux.HandleFunc(api.Prefix+"directory", func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(r.places) })
	mux.HandleFunc(api.Prefix+"report", func(w http.ResponseWriter, _ *http.Request) {
		var reply api.Doubts
		if r.doubting.Load() {
			reply.Seats = manifest.FirstSeats(*nodes)
		}
		json.NewEncoder(w).Encode(reply)
	})
	go serve.HTTP(b.Context(), log.Addr, r.party.Identity(mtls.Log, log.Name).ServerConfig(), mux)
	cfg := gateway.Config{
		KeySeed: r.file(hex.AppendEncode(nil, seed[:])),
		Mirror:  mirror.Config{TrustRoot: r.file(must(json.Marshal(r.fleet.Root))), Logs: []serve.Endpoint{log}},
		Ledger:  ledgertest.Start(b, r.party, 1, ledgertest.NewLog(&manifest.Manifest{Ledger: r.fleet.Log.Manifest().Ledger})).Client,
	}
	for i := range *gateways {
		r.startGateway(cfg, i)
	}
	return r
}

// A question is sealed before the run, and is the link.Receiver of its answer.
type question struct {
	bundle, sealed []byte
	node           string // its program
	first          time.Duration
	outer          stream.Chain
	inner          *seal.Opener
	answer         *bhttp.Decoder

	mu      sync.Mutex
	program string // the gateway's
	sent    time.Time
	wait    time.Duration   // until the first output, less the engine's time
	delays  []time.Duration // of each later flush
}

func lognormal(median, sigma, most float64) int {
	return int(min(median*math.Exp(sigma*rand.NormFloat64()), most))
}

// question draws from the text questions of peak.json.
func (r *rig) question(q *question, paid token.Token) {
	size, first, rest := lognormal(3000, 0.9, 60_000), lognormal(180, 0.4, 1500), 18*lognormal(140, 0.7, 1000)
	if rand.Float64() < 0.27 {
		size, first, rest = lognormal(500, 0.6, 6000), lognormal(60, 0.3, 400), 0
	}
	body := make([]byte, 8+size)
	binary.BigEndian.PutUint32(body, uint32(first))
	binary.BigEndian.PutUint32(body[4:], uint32(first+rest))
	to := r.recipients[rand.N(len(r.recipients))]
	q.node = filepath.Base(inTurn(*nodeFile, int(to.Seat())))
	sealer := seal.NewQuestion(to.Seat())
	must(sealer.Seal(to, paid, seal.Request{Head: &bhttp.Request{Method: "POST", Path: "/"}, Body: body}, time.Now()))
	m, outer := sealer.Ask(false), must(ohttp.NewRequestSealer(r.outer, ohttp.Chunked))
	q.bundle = must(must(ohttp.NewRequestSealer(r.outer, ohttp.Plain)).Append([]byte{byte(ohttp.Plain)}, exchange.BundleRequest(to.Seat()), true))
	q.sealed = must(outer.Append([]byte{byte(ohttp.Chunked)}, m.Bytes(), true))
	q.first, q.inner, q.answer = time.Duration(first)*time.Millisecond, m.Opener(), bhttp.NewResponseDecoder()
	q.outer = stream.Chain{outer.Response(), bhttp.NewResponseDecoder()}
}

func (q *question) Data(_ *link.Batch, p []byte, last bool) {
	now := time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	chunks, _ := q.inner.Open(must(q.outer.Append(nil, p, last)), last) // A refusal does not open, and counts as unanswered.
	for _, c := range chunks {
		stamp := must(q.answer.Append(nil, c.Content, c.Last))
		if len(stamp) > 0 && q.wait == 0 {
			q.wait = now.Sub(q.sent) - q.first
		} else if len(stamp) > 0 {
			q.delays = append(q.delays, now.Sub(time.Unix(0, int64(binary.BigEndian.Uint64(stamp)))))
		}
	}
}

func (*question) Drained(*link.Batch)                {}
func (*question) Closed(*link.Batch, *problem.Error) {}

type unread struct{ *question }

func (unread) Data(*link.Batch, []byte, bool) {}

// A usage is some processes' CPU time and their wait for a core, in microseconds, and how often their threads have been run.
type usage struct{ micros, queued, runs float64 }

func usageOf(pids []int) (u usage) {
	for _, pid := range pids {
		for _, file := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))) {
			var nanos, waited, runs float64
			must(fmt.Fscan(strings.NewReader(string(must(os.ReadFile(file)))), &nanos, &waited, &runs))
			u = usage{u.micros + nanos/1e3, u.queued + waited/1e3, u.runs + runs}
		}
	}
	return u
}

// send plays Poisson arrivals. Each also fetches the bundle of a question that lies ahead, as Prepare does.
func (r *rig) send(questions []question, rate float64) {
	due := time.Now()
	for i := range questions {
		q := &questions[i]
		for _, message := range []*[]byte{&q.bundle, &q.sealed} {
			due = due.Add(time.Duration(rand.ExpFloat64() / (2 * rate) * float64(time.Second)))
			must(0, alarm.Until(context.Background(), due))
			l := r.links[rand.N(len(r.links))]
			var to link.Receiver = unread{}
			if message == &q.sealed {
				q.program, q.sent, to = l.program, time.Now(), q
			}
			l.Open(to).Send(nil, *message, true)
		}
	}
}

// prepare seals that many questions, on all processors.
func (r *rig) prepare(n int) []question {
	questions := make([]question, n)
	var sealing sync.WaitGroup
	for part := range slices.Chunk(questions, 1+n/runtime.GOMAXPROCS(0)) {
		sealing.Go(func() {
			for batch := range slices.Chunk(part, 32) {
				for i, paid := range must(r.issuer.Mint(len(batch))) {
					r.question(&batch[i], paid)
				}
			}
		})
	}
	sealing.Wait()
	return questions
}

// A step is the load at one rate, and what each program spent on an answer of its scored part.
type step struct {
	rate         float64
	warm, scored []question
	used         map[string]usage
}

func (r *rig) play(s *step) {
	r.send(s.warm, s.rate)
	for program, pids := range r.pids {
		s.used[program] = usageOf(pids)
	}
	show := r.meter(fmt.Sprint(s.rate, "-doubts-", r.doubting.Load()), *scored)
	r.send(s.scored, s.rate)
	show()
	for program, pids := range r.pids {
		all := *gateways
		if strings.Contains(*nodeFile+",", program+",") {
			all = *nodes
		}
		answers := float64(len(s.scored)*len(pids)) / float64(all)
		was, now := s.used[program], usageOf(pids)
		s.used[program] = usage{(now.micros - was.micros) / answers, (now.queued - was.queued) / answers, (now.runs - was.runs) / answers}
	}
}

func BenchmarkStreams(b *testing.B) {
	if *blindlot == "" || *nodeFile == "" && *thin == 0 {
		b.Skip("needs -blindlot and -node")
	}
	r := newRig(b)
	var steps []*step
	list := strings.Split(*rates, ",")
	if *doubts {
		list = append(list, list[len(list)-1])
	}
	for _, text := range list {
		rate := must(strconv.ParseFloat(text, 64))
		warm, scored := r.prepare(int(rate*warmUp.Seconds())), r.prepare(int(rate*scored.Seconds()))
		steps = append(steps, &step{rate, warm, scored, map[string]usage{}})
	}
	if *idle > 0 {
		time.Sleep(*idle)
		show := r.meter("idle", *idle)
		time.Sleep(*idle)
		show()
	}
	for i, s := range steps {
		r.doubting.Store(*doubts && i == len(steps)-1)
		r.play(s)
	}
	r.doubting.Store(false)
	time.Sleep(2 * time.Second)
	if *cut {
		time.Sleep(8 * time.Second)
		must(0, exec.Command("iptables", "-A", "INPUT", "-d", "127.3.0.0/16", "-j", "DROP").Run())
		r.doubting.Store(true)
		time.Sleep(time.Second)
		r.doubting.Store(false)
		r.fleet.Log.Update(func(m *manifest.Manifest) {
			for seat := 2; seat < len(m.Seats); seat += 3 {
				m.Seats[seat] = manifest.SeatEntry{}
			}
		})
		time.Sleep(3 * time.Second)
		show := r.meter("cut", 8*time.Second)
		time.Sleep(8 * time.Second)
		show()
	}
	for _, s := range steps {
		for _, program := range slices.Sorted(maps.Keys(r.pids)) {
			u := s.used[program]
			fmt.Printf("%.0f/s %s: %.0f µs, %.1f wake-ups, %.0f µs queued%s\n", s.rate, program, u.micros, u.runs, u.queued, waitsAt(program, s.scored))
		}
	}
}

// waitsAt describes the waits of the questions that went to gateways or nodes of that program, if any did.
func waitsAt(program string, questions []question) string {
	var waits, delays []time.Duration
	unanswered := 0
	for i := range questions {
		q := &questions[i]
		q.mu.Lock()
		switch {
		case q.program != program && q.node != program:
		case q.wait == 0:
			unanswered++
		default:
			waits, delays = append(waits, q.wait), append(delays, q.delays...)
		}
		q.mu.Unlock()
	}
	if len(waits)+unanswered == 0 {
		return ""
	}
	return fmt.Sprintf("; wait %s; chunk %s; %d unanswered", percentiles(waits), percentiles(delays), unanswered)
}

func percentiles(values []time.Duration) string {
	if len(values) == 0 {
		return "unknown"
	}
	slices.Sort(values)
	return fmt.Sprintf("p50 %.1f, p99 %.1f ms", values[len(values)/2].Seconds()*1e3, values[len(values)*99/100].Seconds()*1e3)
}
