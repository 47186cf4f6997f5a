package fleet

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
)

// PhoneOptions describe a phone. All may be left out.
type PhoneOptions struct {
	// Account is the user's. By default each phone has its own.
	Account string
	// Regions are those that the app allows, best first. By default it allows all.
	Regions []string
	Storage device.Storage
	Watcher *client.Watcher
	// Wrap may put something between the client and the network. Such a phone speaks only TCP.
	// Unlike one that speaks QUIC here, it follows a trust root that changes the relays' TLS authority.
	Wrap func(*http.Transport) http.RoundTripper
}

// A Phone is the real client on a machine of its own, 30 ms from every server.
type Phone struct {
	*client.Client
	Clock
	// Name is its machine's, for faults of the fleet's Net.
	Name      string
	Storage   device.Storage
	Transport http.RoundTripper

	fleet *Fleet
	asked atomic.Int64
}

const phoneDelay = 30 * time.Millisecond

// NewPhone installs the app, with the trust root that the fleet began with.
func (f *Fleet) NewPhone(opts PhoneOptions) *Phone {
	f.T.Helper()
	p := &Phone{Name: fmt.Sprint("phone-", f.phones.Add(1)), Storage: opts.Storage, fleet: f}
	if p.Storage == nil {
		p.Storage = new(device.Memory)
	}
	if opts.Account == "" {
		opts.Account = p.Name
	}
	config, configErr := f.appConfig(opts.Regions)
	root, rootErr := rootfile.Load(f.Folder.Device())
	accounts, err := f.Folder.Accounts()
	f.Must(configErr, rootErr, err)

	host, direct := f.Net.Start(p.Name), func(*http.Request) (*url.URL, error) { return nil, nil }
	for _, m := range f.machines {
		f.Net.SetPath(p.Name, m.Name, simnet.Path{Delay: phoneDelay})
	}
	if opts.Wrap != nil {
		standard := config.NewTransport()
		standard.DialContext, standard.Proxy = host.DialContext, direct
		p.Transport = opts.Wrap(standard)
	} else {
		p.Transport = transport.New(transport.Config{Roots: root.CertPool(), Dial: host.DialContext, Proxy: direct, Now: p.Now})
	}
	p.Client, err = client.New(config, client.Options{
		Storage: p.Storage, Transport: p.Transport, Now: p.Now, Watcher: opts.Watcher,
		AccountToken: func(context.Context) (string, error) { return accounts.Mint(opts.Account, time.Now().Add(time.Hour)) },
	})
	f.Must(err)
	return p
}

// appConfig reads the device file, as an app that allows only some regions would ship it.
func (f *Fleet) appConfig(regions []string) (*client.Config, error) {
	var file map[string]any
	data, err := os.ReadFile(f.Folder.Device())
	f.Must(err, json.Unmarshal(data, &file))
	if regions != nil {
		file["regions"] = regions
		data, _ = json.Marshal(file) // It was JSON a moment ago.
	}
	return client.ParseConfig(data)
}

// askLimit is how long a user waits for a short answer.
const askLimit = time.Minute

// AskNew asks a question that no phone has asked before. The model may be empty if the fleet has one pool.
func (p *Phone) AskNew(model string) (*client.Answer, error) {
	ctx, cancel := context.WithTimeout(context.Background(), askLimit)
	defer cancel()
	return p.Ask(ctx, client.Question{Body: fmt.Appendf(nil, "question %d of %s", p.asked.Add(1), p.Name), Model: model})
}

// MustAsk is AskNew for a question that must be answered.
func (p *Phone) MustAsk() *client.Answer {
	p.fleet.T.Helper()
	answer, err := p.AskNew("")
	p.fleet.Must(err)
	return answer
}

// Prepare gets ready for a question of which nothing is known yet.
func (p *Phone) Prepare(ctx context.Context) { p.PrepareDraft(ctx, client.Question{}) }

// Refill fetches tokens for the region of the last request.
func (p *Phone) Refill(ctx context.Context) error { return p.RefillFor(ctx, "") }
