package load

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/drill/direct"
	"larchmere.example/blindlot/drill/light/lean"
	"larchmere.example/blindlot/drill/timing"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/view"
)

// A Shortcut has light phones send their requests straight to the gateways, on a relay's links. See lean.Shortcut.
type Shortcut struct {
	Relay    *mtls.Identity
	Gateways []serve.Endpoint
}

// shortcutViewEvery is how often a shortcut fetches its view from a real relay.
const shortcutViewEvery = 500 * time.Millisecond

// openShortcut sets g.shortcut, and keeps its view fresh until ctx ends.
func (g *Generator) openShortcut(ctx context.Context) error {
	var latest atomic.Pointer[[]byte]
	fetch := func() error {
		ctx, cancel := context.WithTimeout(ctx, requestLimit)
		defer cancel()
		data, err := direct.Exchange(ctx, g.own, anyOf(g.Root.Relays)+view.Memory{}.Path(g.Root), http.Header{}, nil)
		if err == nil {
			latest.Store(&data)
		}
		return err
	}
	if err := fetch(); err != nil {
		return err
	}
	go func() {
		for timing.Sleep(ctx, time.Now().Add(shortcutViewEvery)) == nil {
			_ = fetch() // The last view stands.
		}
	}()
	g.shortcut = &lean.Shortcut{From: g.Share.From, To: g.Share.To, View: func() []byte { return *latest.Load() }}
	g.shortcut.Connect(ctx, g.loop, g.Shortcut.Relay, g.Shortcut.Gateways)
	return nil
}
