package scenario

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

func TestAnAnswerAtASeatThatLeftItsRosterIsResumedInItsRegion(t *testing.T) {
	simulateRegions(t, euAndUS, []string{"us", "eu"}, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		want, reset := count(f), time.Now().Add(10*time.Second)
		line(func(_ *http.Request, born time.Time) error {
			if born.Before(reset) && time.Now().After(reset) {
				return errors.New("reset")
			}
			return nil
		}).attach(f)
		stream, err := p.Stream(t.Context(), []byte("q"))
		if err != nil {
			t.Fatal(err)
		}
		dropped := attest.Seat(p.seals[0].Seat)
		f.SetSeats(manifest.Out, uint32(dropped))
		f.Log.Update(func(m *manifest.Manifest) {
			var table pool.Table
			for i, r := range euAndUS {
				var seats []attest.Seat
				for n := range r.Seats {
					seats = append(seats, attest.Seat(i*r.Seats+n))
				}
				roster := manifest.NewRoster(seats...).Without(manifest.NewRoster(dropped))
				table.Pools = append(table.Pools, pool.Pool{Name: r.Name, Models: []string{"chat"}, Region: r.Name, Roster: roster, Releases: m.Releases, LeastLive: 1})
			}
			f.ApprovePools(m, table)
		})
		time.Sleep(6 * time.Second)
		if _, err := p.ask("this one fetches the manifest"); err != nil {
			t.Error(err)
		}
		if got, _, err := read(stream); got != want || err != nil {
			t.Errorf("got %d of %d bytes, and %v", len(got), len(want), err)
		}
		p.wantOnlyIn(1)
	})
}
