package fleet_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
)

// proxyUsers is how many share one client, as behind a proxy.
const proxyUsers = 20

// sharedApps make the nth request of a shared client. The first proxyUsers come before the outage.
var sharedApps = map[string]func(n int) client.Question{
	"new chats":     func(n int) client.Question { return chatRequest(n, fmt.Sprint("chat ", n), "") },
	"open chats":    func(n int) client.Question { return chatRequest(n, fmt.Sprint("chat ", n%proxyUsers), "") },
	"unnamed chats": func(n int) client.Question { return chatRequest(n, "", fmt.Sprint("user ", n%proxyUsers)) },
}

func chatRequest(n int, name, user string) client.Question {
	body := fmt.Appendf(nil, `{"user":%q,"messages":[{"role":"user","content":"question %d"}]}`, user, n)
	return client.Question{Body: body, Chat: true, ChatName: name}
}

func TestAnOutageOfTheLedgerOrTheIssuersBlamesNeitherSteeringNorTheSignal(t *testing.T) {
	for what, o := range map[string]struct {
		role  mtls.Role
		begin func(*fleet.Machine)
	}{
		"the ledger loses power": {mtls.Ledger, (*fleet.Machine).PowerOff},
		"the issuers crash":      {mtls.Issuer, (*fleet.Machine).Kill},
		"the issuers lose power": {mtls.Issuer, (*fleet.Machine).PowerOff},
	} {
		t.Run(what, func(t *testing.T) {
			fleet.Run(t, fleet.Options{}, func(f *fleet.Fleet) {
				var mu sync.Mutex
				var asking sync.WaitGroup
				endings := map[string]map[call.Code]int{}
				for app, request := range sharedApps {
					endings[app] = map[call.Code]int{}
					shared := f.NewPhone(fleet.PhoneOptions{})
					ask := func(n int) error {
						ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
						defer cancel()
						_, err := shared.Ask(ctx, request(n))
						return err
					}
					for n := range proxyUsers {
						f.Must(ask(n))
					}
					asking.Go(func() {
						time.Sleep(time.Minute)
						for n := range 160 {
							asking.Go(func() {
								code := call.CodeOf(ask(proxyUsers + n))
								mu.Lock()
								defer mu.Unlock()
								endings[app][code]++
							})
							time.Sleep(time.Second / 2)
						}
					})
				}
				time.Sleep(time.Minute)
				for _, m := range f.Machines(o.role) {
					o.begin(m)
				}
				time.Sleep(time.Minute)
				for _, m := range f.Machines(o.role) {
					m.Start()
				}
				asking.Wait()
				for app, codes := range endings {
					if codes[call.SteeringSuspected] > 0 || codes[call.Offline] > 0 || codes[call.Unavailable] == 0 || codes[""] == 0 {
						t.Errorf("%s ended as %v", app, codes)
					}
				}
			})
		})
	}
}

func TestTheWaitAfterAFourthBreakIsNotCalledSteering(t *testing.T) {
	fleet.Run(t, fleet.Options{}, func(f *fleet.Fleet) {
		phone := f.NewPhone(fleet.PhoneOptions{})
		for range 4 {
			phone.MustAsk()
			for _, m := range f.Machines(mtls.Ledger) {
				m.Kill()
			}
			for _, m := range f.Machines(mtls.Ledger) {
				m.Start()
			}
			time.Sleep(15 * time.Second)
		}
		for n := range 12 {
			ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
			_, err := phone.Ask(ctx, sharedApps["new chats"](n))
			if cancel(); call.CodeOf(err) != call.Unavailable {
				t.Errorf("question %d: %v", n, err)
			}
		}
	})
}
