package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/proxy"
	"larchmere.example/blindlot/internal/server/economy"
)

func init() {
	register(command{
		name:    "proxy",
		usage:   "--config device.json --state DIR --listen ADDR",
		summary: "Serve the OpenAI API on loopback, in front of the client",
		run:     runProxy,
	})
}

func runProxy(ctx context.Context, args []string) error {
	var device deviceFlags
	fs := newFlags("proxy")
	device.add(fs)
	addr := fs.String("listen", "127.0.0.1:8080", "a loopback `address`, where port 0 picks a free one, or unix:PATH for a socket file")
	if err := parseOnlyFlags(fs, args); err != nil {
		return err
	}
	if err := proxy.CheckAddress(*addr); err != nil {
		return usageError("--listen: %v", err)
	}
	account := &proxy.Account{File: device.config}
	client, err := device.clientWith(blindlot.Options{AccountToken: account.Token})
	if err != nil {
		return err
	}
	defer client.Close()
	key, err := proxy.LoadKey(device.state)
	if err != nil {
		return err
	}
	listener, base, err := proxy.Listen(ctx, *addr)
	if err != nil {
		return err
	}
	economy.Gather(ctx, proxy.Garbage)
	fmt.Println("ready", base)
	if proxy.NeedsKey {
		fmt.Fprintln(os.Stderr, "Its API key is in", filepath.Join(device.state, proxy.KeyFile))
	}

	return proxy.Serve(ctx, listener, proxy.Handler(client, proxy.Options{Key: key, Account: account}), 10*time.Second)
}
