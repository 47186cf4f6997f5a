//go:build linux

package pacing

import (
	"context"
	"encoding/binary"
	"encoding/gob"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/nodeid"
)

var (
	thin    = flag.Int("thin", 0, "run this many real nodes in each process, in place of -node's program")
	idle    = flag.Duration("idle", 0, "how long to measure the gateways before any load")
	ownCPUs = flag.String("gateway-cpus", "", "the cores to keep gateways on, as taskset takes them")
	doubts  = flag.Bool("doubts", false, "after the load, play its last rate again while each report's reply doubts every seat, as a new leader's does")
	cut     = flag.Bool("cut", false, "then drop all packets to a third of the thin nodes, with no load. Only in a network namespace of your own")
	profile = flag.String("profile", "", "the start of the names of the first gateway's CPU profiles")
)

type thinSeat struct {
	Seat uint32
	Addr string
	TLS  mtls.Material
}

type thinWord struct {
	Seat uint32
	Data []byte // a key, or its bundle
}

// startThin plays the platform of the seats from first up to end, whose nodes share one process.
func (r *rig) startThin(first, end int) {
	var seats []thinSeat
	material := must(r.party.Files(mtls.Node, "any").Read())
	for seat := uint32(first); seat < uint32(end); seat++ {
		var err error
		material.Cert, material.Key, err = r.party.IssueTo(mtls.Holder{Peer: mtls.Peer{Role: mtls.Node, Name: mtls.NodeName(seat)}}, time.Hour)
		must(0, err)
		seats = append(seats, thinSeat{seat, fmt.Sprintf("127.%d.%d.%d:4000", 1+seat%3, seat/250, 1+seat%250), material})
		r.places = append(r.places, api.Place{Seat: attest.Seat(seat), Addr: seats[len(seats)-1].Addr, Zone: fmt.Sprint("zone-", 1+seat%3)})
	}
	cmd := exec.Command(os.Args[0], "-test.run=^TestThinNodes$")
	cmd.Env, cmd.Stderr = []string{"THIN=1"}, os.Stderr
	in, out := gob.NewEncoder(must(cmd.StdinPipe())), gob.NewDecoder(must(cmd.StdoutPipe()))
	r.start(cmd)
	must(0, in.Encode(seats))
	verified := r.fleet.Verified(time.Now())
	for range seats {
		var key thinWord
		must(0, out.Decode(&key))
		bundle := r.fleet.Bundle(attest.Seat(key.Seat), key.Data, time.Now())
		must(0, in.Encode(thinWord{key.Seat, bundle}))
		r.recipients = append(r.recipients, must(verified.Admit(attest.Seat(key.Seat), bundle, time.Now())))
	}
}

type thinQuoter struct {
	seat uint32
	mu   *sync.Mutex
	in   *gob.Decoder
	out  *gob.Encoder
}

func (thinQuoter) Requote() <-chan struct{} { return nil }

func (q thinQuoter) Quote(_ context.Context, key []byte) ([]byte, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	var bundle thinWord
	must(0, q.out.Encode(thinWord{q.seat, key}))
	err := q.in.Decode(&bundle)
	return bundle.Data, err
}

type thinEngine struct{}

func (thinEngine) Answer(ctx context.Context, q *node.Question, a node.Answer) error {
	start := time.Now()
	first := time.Duration(binary.BigEndian.Uint32(q.Body)) * time.Millisecond
	whole := time.Duration(binary.BigEndian.Uint32(q.Body[4:])) * time.Millisecond
	if err := sleep.For(ctx, first); err != nil {
		return err
	}
	return a.Pull(func(dst []byte) ([]byte, bool) {
		now := time.Now()
		return binary.BigEndian.AppendUint64(dst, uint64(now.UnixNano())), now.Sub(start) >= whole
	})
}

// TestThinNodes is the child of startThin. It ends before its nodes need another quote.
func TestThinNodes(t *testing.T) {
	if os.Getenv("THIN") == "" {
		t.Skip("run only as a child process")
	}
	var seats []thinSeat
	quoter := thinQuoter{mu: new(sync.Mutex), in: gob.NewDecoder(os.Stdin), out: gob.NewEncoder(os.Stdout)}
	must(0, quoter.in.Decode(&seats))
	for _, s := range seats {
		quoter.seat = s.Seat
		n := node.New(must(node.ParseConfig([]byte(`{"slots": 176}`))), nodeid.Seat(s.Seat), thinEngine{})
		go n.Serve(context.Background(), s.Addr, must(mtls.New(s.TLS)), quoter)
	}
	time.Sleep(280 * time.Second)
	os.Exit(0)
}

// packets returns the TCP segments and UDP datagrams that this network namespace has sent.
func packets() (tcp, udp float64) {
	rows := map[string][][]string{}
	for line := range strings.Lines(string(must(os.ReadFile("/proc/net/snmp")))) {
		fields := strings.Fields(line)
		rows[fields[0]] = append(rows[fields[0]], fields)
	}
	value := func(row, name string) float64 {
		for i, column := range rows[row][0] {
			if column == name {
				return must(strconv.ParseFloat(rows[row][1][i], 64))
			}
		}
		return 0
	}
	return value("Tcp:", "OutSegs"), value("Udp:", "OutDatagrams")
}

// meter returns a function that prints what the gateways have used since.
func (r *rig) meter(what string, lasts time.Duration) (show func()) {
	pids, began := r.pids["blindlot"], time.Now()
	was := usageOf(pids)
	tcp, udp := packets()
	if *profile != "" {
		url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", r.admin, int(lasts.Seconds())-1)
		go exec.Command("curl", "-s", "-o", *profile+"-"+what+".pprof", url).Run()
	}
	return func() {
		seconds, now := time.Since(began).Seconds(), usageOf(pids)
		tcp2, udp2 := packets()
		resident := must(strconv.Atoi(strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/statm", pids[0])))))[1]))
		fmt.Printf("%d nodes, %s: gateway %.3f cores, %d MB; %.0f TCP segments and %.0f datagrams a second\n",
			*nodes, what, (now.micros-was.micros)/1e6/seconds, resident>>8, (tcp2-tcp)/seconds, (udp2-udp)/seconds)
	}
}
