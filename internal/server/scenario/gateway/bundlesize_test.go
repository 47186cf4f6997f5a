package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/nodeid"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/nodestate"
)

// impersonate puts a server in place of seat 0's node, which serves each gateway's link until stop is called.
func (w *bed) impersonate(opts link.Options, serve func(*link.Link)) (stop func()) {
	w.Node(0).Crash()
	hostile := w.Net.Start(w.Node(0).Name)
	ctx := machine.With(context.Background(), hostile)
	config := link.ServerConfig(w.Identity(mtls.Node, mtls.NodeName(0)).ServerConfig())
	go sock.Serve(ctx, must(sock.Listen(ctx, w.Node(0).Addr())), config, func(c *tls.Conn) { serve(link.New(c, opts)) })
	return hostile.Crash
}

func TestNoSizeOfABundleShowsItsSeat(t *testing.T) {
	for _, size := range []int{0, nodeid.MaxBundleSize, nodeid.MaxBundleSize + 1, 2400, nodeid.MaxHardwareBundleSize} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			simulateCell(t, 0, func(c *cell) {
				askers := c.askers()[:40]
				c.restartNode() // Every question now gets a bundle, since its key is stale.
				defer c.impersonate(link.Options{}, func(l *link.Link) {
					l.Notify(nil, nodestate.State{Serving: true, Bundle: make([]byte, size)}.Append(nil))
					_ = l.Run()
				})()
				c.watch(5 * time.Second)
				if got := c.post(exchange.BundleRequest(0), nil); size <= nodeid.MaxBundleSize && (got.refusal() != nil || len(got.content) != size) {
					c.t.Fatalf("a bundle that fits was not served: %v", got.refusal())
				}
				for _, request := range []func(asker) []byte{question, func(a asker) []byte { return exchange.BundleRequest(a.seat) }} {
					c.sendAll(askers, request)
					seen := c.watch(time.Second)
					if expectAlike(c.t, seen); len(seen) != len(askers) {
						c.t.Fatalf("%d requests got %d replies", len(askers), len(seen))
					}
				}
			})
		})
	}
}
