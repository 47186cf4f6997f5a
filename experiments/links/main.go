// Command links compares HTTP/2 with the batching link for streamed answers.
//
// A source process stands for the nodes: it answers each request with paced
// chunks. A forwarder process stands for a gateway. This process asks, at random
// times, and checks each chunk. All hops use mutual TLS.
//
//	go run ./links -rate 2000
package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/deploy/authority"
	"larchmere.example/blindlot/internal/server/mtls"
)

const (
	chunks    = 17
	chunkSize = 300
	pace      = 150 * time.Millisecond
	// sources is the number of connections from the forwarder to the source.
	sources = 64
)

var question = make([]byte, 4<<10)

// A design is one way to carry the streams. Its servers return their address.
type design interface {
	source(id *mtls.Identity) string
	forwarder(id *mtls.Identity, source string) string
	// asker returns a function that asks once, and gives each piece of the answer to got.
	asker(id *mtls.Identity, forwarder string) func(got func([]byte))
}

var designs = map[string]design{
	"http2":        http2{},
	"link":         linked{},
	"link-aligned": linked{aligned: true},
	"link-batched": linked{aligned: true, soon: true},
}

// A job is what a child process is told.
type job struct {
	Design, Source string
	TLS            mtls.Material
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	rate := flag.Float64("rate", 2000, "answers a second")
	duration := flag.Duration("for", 8*time.Second, "how long to ask")
	child := flag.Bool("child", false, "serve the job on standard input")
	flag.Parse()
	if *child {
		serve()
		return
	}
	authority := must(authority.New("links"))
	cert, key, err := authority.Issue(mtls.Peer{Role: mtls.Gateway, Name: "any"}, time.Hour)
	material := mtls.Material{Cert: must(cert, err), Key: key, Authorities: []mtls.Trusted{{Cert: authority.CertPEM, Roles: []mtls.Role{mtls.Gateway}}}}
	fmt.Println("design        source µs/answer  forwarder µs/answer  chunk delay p50, p99")
	for _, name := range []string{"http2", "link", "link-aligned", "link-batched"} {
		source, stopSource := start(job{Design: name, TLS: material})
		forwarder, stopForwarder := start(job{Design: name, TLS: material, Source: source})
		delays := load(designs[name].asker(must(mtls.New(material)), forwarder), *rate, *duration)
		answers := time.Duration(len(delays) / chunks)
		forwarding := stopForwarder() / answers
		fmt.Printf("%-13s %16d %20d  %v, %v\n", name, (stopSource() / answers).Microseconds(), forwarding.Microseconds(),
			delays[len(delays)/2].Round(time.Microsecond), delays[len(delays)*99/100].Round(time.Microsecond))
	}
}

// serve runs until standard input closes.
func serve() {
	var j job
	if err := json.NewDecoder(os.Stdin).Decode(&j); err != nil {
		log.Fatal(err)
	}
	if id := must(mtls.New(j.TLS)); j.Source == "" {
		fmt.Println(designs[j.Design].source(id))
	} else {
		fmt.Println(designs[j.Design].forwarder(id, j.Source))
	}
	must(io.Copy(io.Discard, os.Stdin))
}

// start returns a child's address, and a function that ends it and returns its CPU time.
func start(j job) (addr string, stop func() time.Duration) {
	cmd := exec.CommandContext(context.Background(), must(os.Executable()), "-child")
	cmd.Stderr, cmd.Env = os.Stderr, append(os.Environ(), "GOMAXPROCS=4")
	in, out := must(cmd.StdinPipe()), bufio.NewScanner(must(cmd.StdoutPipe()))
	must(0, cmd.Start())
	must(0, json.NewEncoder(in).Encode(j))
	out.Scan()
	return out.Text(), func() time.Duration {
		in.Close()
		must(0, cmd.Wait())
		return cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
}

// chunk returns a chunk that says when it left.
func chunk(dst []byte) []byte {
	return append(binary.BigEndian.AppendUint64(dst[:0], uint64(time.Now().UnixNano())), question[:chunkSize-8]...)
}

// load returns the delay of every chunk, sorted.
func load(ask func(func([]byte)), rate float64, duration time.Duration) (all []time.Duration) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	for next, end := time.Now(), time.Now().Add(duration); next.Before(end); {
		next = next.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
		time.Sleep(time.Until(next))
		asking.Go(func() {
			var held []byte
			var delays []time.Duration
			ask(func(p []byte) {
				for held = append(held, p...); len(held) >= chunkSize; held = held[chunkSize:] {
					delays = append(delays, time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(held)))))
				}
			})
			if len(delays) != chunks || len(held) != 0 {
				log.Fatalf("an answer had %d chunks", len(delays))
			}
			mu.Lock()
			defer mu.Unlock()
			all = append(all, delays...)
		})
	}
	asking.Wait()
	slices.Sort(all)
	return all
}
