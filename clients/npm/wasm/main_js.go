// Command wasm is the Go client inside the npm package. It runs in a worker, in a browser or under Node.js.
//
// It serves OpenAI's API with the proxy's handler, so the package repeats no rule of trust, of errors or of whole answers.
// JavaScript supplies only a lock, a place for records, and the network. ../src/core.ts declares both sides of that boundary.
package main

import (
	"context"
	"runtime"
	"syscall/js"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/proxy"
)

func main() {
	defer runtime.KeepAlive(make([]byte, proxy.Garbage)) // never touched, so never resident
	js.Global().Set("blindlotOpen", async(func(args []js.Value) (any, error) { return open(goBytes(args[0]), args[1], args[2]) }))
	select {}
}

// open returns a Core.
func open(config []byte, host, accountToken js.Value) (any, error) {
	cfg, err := blindlot.ParseConfig(config)
	if err != nil {
		return nil, err
	}
	var opts blindlot.Options
	if host.Get("kind").String() == "node" {
		opts.Transport = socketTransport(cfg, host)
		if opts.Storage, err = folderStorage(host); err != nil {
			return nil, &blindlot.Error{Code: blindlot.StorageFailed, Err: err}
		}
	} else {
		opts.Transport, opts.Storage = fetchTransport{host}, &recordStorage{hostLock{host: host}}
	}
	if accountToken.Truthy() {
		opts.AccountToken = func(ctx context.Context) (string, error) {
			jwt, err := await(ctx, accountToken.Invoke())
			if err == nil && jwt.Type() != js.TypeString {
				err = blindlot.Unauthorized
			}
			return jwt.String(), err
		}
	}
	client, err := blindlot.New(cfg, opts)
	if err != nil {
		return nil, err
	}
	handler := proxy.Handler(client, proxy.Options{})
	if _, inBrowser := opts.Transport.(fetchTransport); inBrowser {
		handler = inPlaces(handler, host, placesFor(config))
	}
	s := newServer(handler)
	return map[string]any{
		"development": cfg.Development(),
		"start":       js.FuncOf(func(_ js.Value, args []js.Value) any { s.start(args[0].Int(), args[1]); return nil }),
		"end":         js.FuncOf(func(_ js.Value, args []js.Value) any { return s.end(args[0].Int(), args[1].Bool()) }),
		"read":        js.FuncOf(func(_ js.Value, args []js.Value) any { return s.read(args[0].Int()) }),
		"close":       async(func([]js.Value) (any, error) { <-s.settled; return nil, client.Close() }),
		"status":      async(func([]js.Value) (any, error) { return statusOf(client) }),
	}, nil
}

func statusOf(client *blindlot.Client) (any, error) {
	s, err := client.Status()
	return map[string]any{
		"tokens": s.Tokens, "dailyQuota": s.DailyQuota, "questionsLeft": s.QuestionsLeft,
		"redraws": s.Redraws, "steeringSuspected": s.SteeringSuspected, "evidence": jsBytes(s.Evidence),
	}, err
}
