package survey

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/platform/simvendor"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/attest/attester"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/memo"
	"larchmere.example/blindlot/internal/verify/pool"
)

// Seats 1 and 2 have second certificates from a thief of the authority's key, which phones would accept.
func TestASurveyFindsWhatTheLogDoesNotShow(t *testing.T) {
	now, key := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), make([]byte, attest.MaxHPKEKeySize)
	f := viewtest.NewFleet(9, now)
	f.DemandHardware(evidence.SEVSNP)
	bundles, logged := map[attest.Seat][]byte{}, map[attest.Seat]evidence.Chip{}
	for seat := range attest.Seat(9) {
		bundles[seat], logged[seat] = f.Bundle(seat, key, now), f.Machine(seat).ID()
	}
	for seat, m := range map[attest.Seat]simvendor.Machine{1: f.Machine(0), 2: f.Machine(20)} {
		bundles[seat], _ = attester.HardwareBundle(f.SeatKey(seat), f.Authority.Enrol(f.Certificate(seat), m.ID()), f.Quote(seat, key, now), simvendor.Public().Reporter(m))
	}
	unpatched := f.Machine(6)
	unpatched.Patch--
	bundles[3], bundles[4], bundles[5], bundles[6] = nil, bundles[8], f.Bundle(5, key, now.Add(-time.Hour)), f.SignOn(unpatched, f.Quote(6, key, now))
	fetch := func(_ context.Context, _ string, seat attest.Seat) ([]byte, error) {
		if bundles[seat] == nil {
			return nil, context.DeadlineExceeded
		}
		return bundles[seat], nil
	}
	got := Survey{Log: f.Snapshot(now), Fetch: fetch, Approval: f.Log.Manifest().Approval, Logged: logged, Now: now}.Run(t.Context())
	want := map[error]string{ErrShared: "0-1", ErrUnlogged: "1-2", ErrNoBundle: "3", errUnsigned: "4-5", evidence.OldPatch: "6"}
	for err, seats := range want {
		if len(got) != len(want) || !slices.ContainsFunc(got, func(p Problem) bool { return errors.Is(p.Err, err) && p.Seats.String() == seats }) {
			t.Errorf("want %q for seats %s, and got %v", err, seats, got)
		}
	}
}

func TestASurveyOfADraftChecksEachSeatThatJoins(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	f := viewtest.NewFleet(9, now)
	f.DemandHardware(evidence.SEVSNP)
	fetch := func(_ context.Context, _ string, seat attest.Seat) ([]byte, error) {
		if seat == 9 {
			return nil, context.DeadlineExceeded
		}
		return f.Bundle(seat, make([]byte, attest.MaxHPKEKeySize), now), nil
	}
	draft := *f.Log.Manifest().Approval
	draft.Roster = draft.Roster.With(manifest.NewRoster(9))
	got := Survey{Log: f.Snapshot(now), Fetch: fetch, Approval: &draft, Now: now}.Run(t.Context())
	if len(got) != 1 || !errors.Is(got[0].Err, ErrNoBundle) || got[0].Seats.String() != "9" {
		t.Errorf("got %v", got)
	}
}

func TestASurveyOfADraftChecksEachSeatThatChangesPools(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	f := viewtest.NewFleet(9, now)
	f.DemandHardware(evidence.SEVSNP)
	f.Log.Update(func(m *manifest.Manifest) { m.Seats[7].State, m.Seats[8].State = manifest.Out, manifest.Out })
	draft := *f.Log.Manifest().Approval
	table, _ := pool.TableOf(&draft)
	first, second := table.Pools[0], table.Pools[0]
	first.Name, first.Models, first.Roster = "chat", []string{"a"}, manifest.FirstSeats(8)
	second.Name, second.Models, second.Roster, second.LeastLive = "vision", []string{"b"}, manifest.NewRoster(8), 1
	table.Pools = pool.List{first, second}
	if err := drafting.FillPools(table, &draft); err != nil {
		t.Fatal(err)
	}
	fetch := func(_ context.Context, _ string, seat attest.Seat) ([]byte, error) {
		if seat >= 7 {
			return nil, context.DeadlineExceeded
		}
		return f.Bundle(seat, make([]byte, attest.MaxHPKEKeySize), now), nil
	}
	// Seat 7 is out too, but stays in the first pool, which has only gained a name.
	got := Survey{Log: f.Snapshot(now), Fetch: fetch, Approval: &draft, Now: now}.Run(t.Context())
	if len(got) != 1 || !errors.Is(got[0].Err, ErrNoBundle) || got[0].Seats.String() != "8" {
		t.Errorf("got %v", got)
	}
}

func TestASurveyNamesTheSeatsThatItCannotCheck(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	f := viewtest.NewFleet(12, now)
	f.Log.Update(func(m *manifest.Manifest) {
		m.Seats[9].State, m.Seats[10].State, m.Seats[11].State = manifest.Out, manifest.Out, manifest.Out
		memo.SetRetired(m, 11)
	})
	if got := (Survey{Log: f.Snapshot(now), Approval: f.Log.Manifest().Approval}).Unseen(); got.String() != "9-10" {
		t.Errorf("got %v", got)
	}
}
