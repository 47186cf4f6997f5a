package scenario_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/verify/attest"
)

// journal/bugs/log-restart-with-one-down.md says why no fix is safe.
func TestKnownIssueARestartBesideADeadReplicaStopsTheLog(t *testing.T) {
	var stopped error
	fleet.Run(t, fleet.Options{}, func(f *fleet.Fleet) {
		holdOut := func(seat attest.Seat) error {
			_, err := f.Operator.SetSeats(f.Desk(time.Minute), api.SeatOrder{Action: api.Out, Seats: []attest.Seat{seat}, Now: true})
			return err
		}
		replicas := f.Machines(mtls.Log)
		replicas[2].Kill()
		f.Must(holdOut(0))
		replicas[1].Restart()
		stopped = holdOut(1)
	})
	known.Issue(t, stopped != nil, "with two of three replicas running, an order gave: %v", stopped)
}

// journal/bugs/zone-cut-without-log.md says why this cannot be fixed while the fair share holds.
func TestKnownIssueQuestionsFailWhileAZoneIsCutOffWithThreeWitnesses(t *testing.T) {
	const phones, questionsEach, gap, deadline = 30, 12, 2500 * time.Millisecond, 15 * time.Second
	var failed atomic.Int64
	fleet.Run(t, fleet.Options{Size: topology.Size{Seats: 12}}, func(f *fleet.Fleet) {
		var users []*fleet.Phone
		for range phones {
			phone := f.NewPhone(fleet.PhoneOptions{})
			phone.MustAsk()
			users = append(users, phone)
		}
		for _, m := range f.Machines() {
			if m.Zone == topology.ZoneName(3) || slices.Contains(f.Machines(mtls.Witness)[:3], m) {
				m.Isolate()
			}
		}
		var asking sync.WaitGroup
		for i := range phones * questionsEach {
			asking.Go(func() {
				ctx, cancel := context.WithTimeout(context.Background(), deadline)
				defer cancel()
				if _, err := users[i%phones].Ask(ctx, client.Question{Body: fmt.Append(nil, "question ", i)}); err != nil {
					failed.Add(1)
				}
			})
			time.Sleep(gap / phones)
		}
		asking.Wait()
	})
	known.Issue(t, failed.Load() > 0, "%d of %d questions failed", failed.Load(), phones*questionsEach)
}
