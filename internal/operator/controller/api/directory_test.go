package api

import (
	"encoding/json"
	"io"
	"net/http"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
)

func TestAGatewayAsksForTheDirectoryOnlyIfItMayHaveChanged(t *testing.T) {
	party, replies, asked := mtlstest.New(t), make(chan string, 1), make(chan uint64, 9)
	leader := replicasOf(t, party)("log-1", func(w http.ResponseWriter, r *http.Request) {
		var query DirectoryQuery
		json.NewDecoder(r.Body).Decode(&query)
		asked <- *query.Since
		io.WriteString(w, <-replies)
	})
	c := NewClient([]serve.Endpoint{leader}, party.Identity(mtls.Gateway, "gateway"))
	defer c.Close()
	const current, earlier = `{"version":7,"places":[{"seat":1}]}`, `[{"seat":1}]`
	recently, longAgo := time.Now().Add(time.Hour), time.Now().Add(-time.Hour)
	for i, step := range []struct {
		told  toldVersion
		reply string // empty if the leader must not be asked
		since uint64
	}{
		{toldVersion{7, recently}, current, 0},
		{toldVersion{7, recently}, "", 0},
		{toldVersion{7, longAgo}, current, 7},
		{toldVersion{8, recently}, earlier, 7},
		{toldVersion{0, recently}, earlier, 0},
	} {
		if c.toldDirectory.Store(&step.told); step.reply != "" {
			replies <- step.reply
		}
		places, err := c.DirectoryChanges(t.Context())
		if want := min(len(step.reply), 1); err != nil || len(places) != want || len(asked) != want || want > 0 && <-asked != step.since {
			t.Fatalf("step %d: %v, %v", i, places, err)
		}
	}
}
