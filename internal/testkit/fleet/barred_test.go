package fleet_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/issuer/bars"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/fleet"
)

// Only the last issuer is told, so the other region must fetch the bar. Every disk there then goes bad, one after the other.
func TestABarReachesEveryRegionAndOutlastsItsDisks(t *testing.T) {
	regions := fleet.Options{Pools: []topology.PoolPlan{
		{Name: "eu", Region: "eu", Models: []string{"m"}, Nodes: 2}, {Name: "us", Region: "us", Models: []string{"m"}, Nodes: 2},
	}}
	fleet.Run(t, regions, func(f *fleet.Fleet) {
		issuers := f.Topology.Endpoints(mtls.Issuer)
		order := func(s bars.State) {
			body, err := json.Marshal(bars.Order{Tag: bars.TagOf("mallory"), State: s})
			f.Must(err)
			resp, err := serve.Call(f.Desk(fleet.OrderLimit), f.Operator.Identity.HTTPClient(mtls.Issuer), http.MethodPost, issuers[len(issuers)-1].URL(bars.Path), body)
			f.Must(err)
			f.Must(resp.Body.Close())
			time.Sleep(5 * time.Second)
		}
		want := func(want error) {
			t.Helper()
			if _, err := f.NewPhone(fleet.PhoneOptions{Account: "mallory"}).AskNew(""); !errors.Is(err, want) {
				t.Fatalf("got %v, want %v", err, want)
			}
		}
		home := f.Topology.In("eu").With(mtls.Issuer)
		first := f.Machine(home[0].Name)
		first.Stop()
		old := first.Snapshot()
		first.Start()
		order(bars.State{Version: 1, Barred: true})
		want(call.Barred)

		for _, m := range home {
			issuer := f.Machine(m.Name)
			if issuer == first {
				issuer.Restore(old)
			} else {
				issuer.Wipe()
			}
			issuer.Start()
			f.AwaitHealthy(time.Minute)
			want(call.Barred)
		}
		f.NewPhone(fleet.PhoneOptions{}).MustAsk()
		order(bars.State{Version: 2})
		want(nil)
	})
}
