package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"larchmere.example/blindlot"
)

func init() {
	// watch CONFIG RELAY_FOLDER GATEWAY OTHER_GATEWAY PHONES WHOLE SECONDS: each phone sends a part ahead, and asks, through a relay that only forwards
	// and keeps the largest request. Then the relay sends copies of that to the other gateway, whole or without their last bytes, and notes
	// when the way in which they are answered changes. The seats, which only the phones know, are printed for the judge.
	commands["watch"] = func(a []string) {
		pair := func(name string) []tls.Certificate {
			return []tls.Certificate{must(tls.LoadX509KeyPair(filepath.Join(a[1], name), filepath.Join(a[1], name)))}
		}
		upstream := &http.Client{Transport: &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true, Certificates: pair("tls.pem")}}}
		type watched struct {
			Seat    int
			Probes  int
			Changed float64
			path    string
			copy    []byte
		}
		var all []*watched
		var mu sync.Mutex
		for range atoi(a[4]) {
			w, relay := &watched{}, &timingRelay{gateway: a[2], upstream: upstream}
			l := must(tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: pair("public.pem")}))
			go http.Serve(l, http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				mu.Lock()
				if len(body) > len(w.copy) {
					w.copy, w.path = body, r.URL.Path
				}
				mu.Unlock()
				r.Body = io.NopCloser(bytes.NewReader(body))
				relay.ServeHTTP(out, r)
			}))
			config := must(blindlot.ParseConfig(bytes.ReplaceAll(must(os.ReadFile(a[0])), []byte("RELAY"), []byte(l.Addr().String()))))
			c := must(blindlot.New(config, blindlot.Options{Storage: blindlot.MemoryStorage()}))
			must(c.Ask(context.Background(), random(20)))
			question := []byte(hex.EncodeToString(random(50_000)))
			c.PrepareAsk(question)
			time.Sleep(500 * time.Millisecond)
			w.Seat = int(must(c.Ask(context.Background(), question)).Seat)
			c.Close()
			all = append(all, w)
		}
		answered := func(w *watched) bool {
			ctx, cancel := context.WithTimeout(context.Background(), 300*time.Millisecond)
			defer cancel()
			in, out := io.Pipe()
			defer out.Close()
			context.AfterFunc(ctx, func() { in.Close() })
			go func() {
				if a[5] == "1" {
					out.Write(w.copy)
					out.Close()
				} else {
					out.Write(w.copy[:len(w.copy)/2])
				}
			}()
			req := must(http.NewRequestWithContext(ctx, "POST", "https://"+a[3]+w.path, in))
			req.Header.Set("Content-Type", "message/ohttp-chunked-req")
			resp, err := upstream.Do(req)
			if err == nil {
				resp.Body.Close()
			}
			return err == nil
		}
		var wg sync.WaitGroup
		for _, w := range all {
			first, began := answered(w), time.Now()
			wg.Go(func() {
				for ; time.Since(began) < seconds(a[6]) && w.Changed == 0; time.Sleep(50 * time.Millisecond) {
					if w.Probes++; answered(w) != first && answered(w) != first && answered(w) != first {
						w.Changed = float64(time.Now().UnixMilli()) / 1000
					}
				}
			})
		}
		fmt.Println("ready")
		wg.Wait()
		say(all)
	}
}
