package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"larchmere.example/blindlot/internal/phone/proxy"
	"larchmere.example/blindlot/internal/server/economy"
)

func init() {
	register(command{
		name:    "proxy",
		usage:   "--config device.json --state DIR --listen ADDR",
		summary: "Serve the OpenAI chat API on loopback, in front of the client",
		run:     runProxy,
	})
}

func runProxy(ctx context.Context, args []string) error {
	var device deviceFlags
	fs := newFlags("proxy")
	device.add(fs)
	addr := fs.String("listen", "127.0.0.1:8080", "a loopback `address`; port 0 picks a free one")
	if err := parseOnlyFlags(fs, args); err != nil {
		return err
	}
	if err := proxy.CheckAddress(*addr); err != nil {
		return usageError("--listen: %v", err)
	}
	client, err := device.client()
	if err != nil {
		return err
	}
	defer client.Close()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", *addr)
	if err != nil {
		return err
	}
	economy.Gather(ctx, proxy.Garbage)
	fmt.Printf("ready http://%s/v1\n", listener.Addr())

	server := &http.Server{Handler: proxy.Handler(client), ReadHeaderTimeout: 10 * time.Second}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
		drain, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
		defer cancel()
		_ = server.Shutdown(drain) // answers still open by then are cut
		return server.Close()
	}
}
