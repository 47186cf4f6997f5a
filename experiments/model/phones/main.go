// Command phones plays phones against a local fleet, each with its own client and connection, through the Go RoundTripper.
//
// It prints "start", waits for a line of input, plays the measured turn, checks every answer, and prints a line of JSON.
// What comes before "start" (first contact, tokens, a chat's earlier turn) is not measured.
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/testkit/mockvllm"
)

var (
	config  = flag.String("config", "", "device.json")
	direct  = flag.String("direct", "", "ask this socket, a model server's or a proxy's")
	phones  = flag.Int("phones", 100, "phones, each of which asks once")
	share   = flag.Int("share", 1, "phones that use one client and its connection, which spares the machine")
	ramp    = flag.Duration("ramp", 4*time.Second, "the time over which they begin")
	settle  = flag.Duration("settle", 0, "ask once more before the measured turn, and wait so long, so that the client has bought its tokens")
	tokens  = flag.Int("tokens", 800, "tokens an answer")
	prompt  = flag.Int("prompt", 1000, "bytes of prompt")
	later   = flag.Bool("later", false, "the node has seen all but the last 300 bytes")
	tools   = flag.Bool("tools", false, "offer 20 strict tools, of which the model calls one")
	schema  = flag.Bool("schema", false, "ask for JSON by a schema")
	trained = flag.Bool("trained", false, "the model is SmolLM2: keep it from ending, and take any words")
	profile = flag.String("profile", "", "write a CPU profile of the measured part")
)

type message struct {
	Role    string `json:"role"`
	Content string `json:"content"`
}

func text(n int) string {
	var b strings.Builder
	for b.Len() < n {
		if b.WriteString(mockvllm.Words[rand.IntN(len(mockvllm.Words))]); rand.IntN(40) == 0 {
			b.WriteString("\n")
		}
	}
	return b.String()
}

func object(name string) any {
	field := func(kind string) any {
		return map[string]any{"type": kind, "description": "What the patient has said about " + name}
	}
	return map[string]any{"type": "object", "required": []string{"note"}, "additionalProperties": false, "properties": map[string]any{
		"note": field("string"), "dose": field("number"), "days": field("integer"), "route": map[string]any{"enum": []string{"oral", "skin", "vein"}},
		"others": map[string]any{"type": "array", "items": field("string")}}}
}

func body(messages []message, tokens int) []byte {
	r := map[string]any{"model": "any", "stream": true, "messages": messages, "stream_options": map[string]any{"include_usage": true}}
	if *tools {
		var list []any
		for i := range 20 {
			name := fmt.Sprint("record_", i)
			list = append(list, map[string]any{"type": "function", "function": map[string]any{"name": name, "description": "Notes a medicine.", "strict": true, "parameters": object(name)}})
		}
		r["tools"] = list
	}
	if *trained {
		r["max_tokens"], r["logit_bias"] = tokens, map[string]int{"0": -100, "2": -100}
	}
	if *schema {
		r["response_format"] = map[string]any{"type": "json_schema", "json_schema": map[string]any{"name": "note", "strict": true, "schema": object("it")}}
	}
	b, _ := json.Marshal(r)
	return b
}

// said is the mock's answer, as it stands inside JSON strings.
func said(order mockvllm.Order) string {
	answer := order.Text()
	if *tools || *schema {
		answer = order.JSON()
	}
	return strings.ReplaceAll(answer, `"`, `\"`)
}

type result struct {
	first, whole time.Duration
	bytes        int
	err          error
}

// ask reads the stream with no JSON parser, so that the process's CPU is the client library's. An empty want takes any answer.
func ask(t http.RoundTripper, chat string, body []byte, want string) (r result) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(*tokens)*200*time.Millisecond+time.Minute)
	defer cancel()
	req, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://localhost/v1/chat/completions", bytes.NewReader(body))
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set("Blindlot-Chat", chat)
	began := time.Now()
	resp, err := t.RoundTrip(req)
	if err != nil {
		return result{err: err}
	}
	defer resp.Body.Close()
	key, done, rest := []byte(`"content":"`), false, want
	if *tools {
		key = []byte(`"arguments":"`)
	}
	for lines := bufio.NewReaderSize(resp.Body, 1<<16); ; {
		line, err := lines.ReadSlice('\n')
		if r.bytes += len(line); r.first == 0 {
			r.first = time.Since(began)
		}
		if _, piece, ok := bytes.Cut(line, key); ok && want != "" {
			end := 0
			for ; piece[end] != '"'; end++ {
				if piece[end] == '\\' {
					end++
				}
			}
			if rest, ok = strings.CutPrefix(rest, string(piece[:end])); !ok {
				return result{err: errors.New("wrong answer")}
			}
		}
		if done = done || bytes.HasPrefix(line, []byte("data: [DONE]")); errors.Is(err, io.EOF) && done && rest == "" {
			r.whole = time.Since(began)
			return r
		} else if err != nil {
			return result{err: fmt.Errorf("status %d: %w", resp.StatusCode, err)}
		}
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	flag.Parse()
	transports, bodies, results := make([]http.RoundTripper, *phones), make([][]byte, *phones), make([]result, *phones)
	wants := make([]string, *phones)
	each := func(over time.Duration, f func(i int)) {
		var all sync.WaitGroup
		for i := range *phones {
			all.Go(func() {
				time.Sleep(over * time.Duration(i) / time.Duration(*phones))
				f(i)
			})
		}
		all.Wait()
	}
	for i := range transports {
		transports[i] = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", *direct) }}
		if i%*share != 0 {
			transports[i] = transports[i-1]
		} else if *direct == "" {
			cfg, err := blindlot.LoadConfig(*config)
			if err == nil {
				transports[i], err = blindlot.New(cfg, blindlot.Options{Storage: blindlot.MemoryStorage()})
			}
			must(err)
		}
	}
	each(time.Duration(*phones)*8*time.Millisecond, func(i int) {
		name, short, order := fmt.Sprint(i), mockvllm.Order{Tokens: 2}, mockvllm.Order{Tokens: *tokens, Seed: rand.Uint64()}
		if !*trained {
			wants[i] = said(order)
		}
		messages := []message{{"system", text(500)}}
		if *later { // in turns of 5 KB
			for size := 500; size+5300 < *prompt; size += 5000 {
				messages = append(messages, message{"user", text(1000)}, message{"assistant", text(4000)})
			}
			messages = append(messages, message{"user", text(max(*prompt-800, 0)%5000) + short.String()})
			results[i] = ask(transports[i], name, body(messages, 2), "")
			messages = append(messages, message{"assistant", short.Text()}, message{"user", text(300) + order.String()})
		} else {
			results[i] = ask(transports[i], "first "+name, body([]message{{"user", text(100) + short.String()}}, 2), "")
			messages = append(messages, message{"user", text(*prompt-500) + order.String()})
		}
		if bodies[i] = body(messages, *tokens); results[i].err != nil {
			fmt.Fprintln(os.Stderr, "before the measured turn:", results[i].err)
		}
	})
	if *settle > 0 {
		each(0, func(i int) {
			must(ask(transports[i], "second", body([]message{{"user", mockvllm.Order{Tokens: 2}.String()}}, 2), "").err)
		})
	}
	time.Sleep(time.Second + *settle)
	input := bufio.NewReader(os.Stdin)
	fmt.Println("start")
	_, err := input.ReadString('\n')
	must(err)
	if *profile != "" {
		f, err := os.Create(*profile)
		must(err)
		must(pprof.StartCPUProfile(f))
	}
	each(*ramp, func(i int) { results[i] = ask(transports[i], fmt.Sprint(i), bodies[i], wants[i]) })
	pprof.StopCPUProfile()
	var firsts, wholes []float64
	size, failures := 0, map[string]int{}
	for _, r := range results {
		if r.err != nil {
			failures[r.err.Error()]++
			continue
		}
		firsts, wholes, size = append(firsts, r.first.Seconds()*1000), append(wholes, r.whole.Seconds()), size+r.bytes
	}
	at := func(list []float64, share float64) float64 {
		if slices.Sort(list); len(list) == 0 {
			return 0
		}
		return list[int(share*float64(len(list)-1))]
	}
	must(json.NewEncoder(os.Stdout).Encode(map[string]any{"answers": len(firsts), "failures": failures, "app_bytes": size, "request_bytes": len(bodies[0]),
		"first_p50_ms": at(firsts, .5), "first_p99_ms": at(firsts, .99), "whole_p99_s": at(wholes, .99)}))
	_, _ = input.ReadString('\n') // The bench reads this process's CPU, and then closes the input.
}
