package scenario

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
)

// showLog has every relay serve views of a log, changed at will.
func showLog(f *fabrictest.Fabric, log *viewtest.Log, age time.Duration, change func(*view.View)) {
	f.Views = func(_ string, size uint64) ([]byte, int) {
		v := log.View(size, 1, time.Now().Add(-age))
		if change != nil {
			change(v)
		}
		return prover.Marshal(v), 0
	}
}

func forge(f *fabrictest.Fabric, change func(*attest.Quote)) {
	f.Forge = func(q attest.Quote) []byte { change(&q); return f.Sign(q) }
}

func TestRefusalsSealNothing(t *testing.T) {
	clock := func(off time.Duration) func(*phone, *fabrictest.Fabric) {
		return func(p *phone, _ *fabrictest.Fabric) { p.opts.Now = func() time.Time { return time.Now().Add(off) } }
	}
	for name, tc := range map[string]struct {
		want  blindlot.Code
		spoil func(*phone, *fabrictest.Fabric)
	}{
		"another log": {blindlot.UntrustedLog, func(_ *phone, f *fabrictest.Fabric) { showLog(f, viewtest.NewFleet(20, time.Now()).Log, 0, nil) }},
		"too few witnesses": {blindlot.UntrustedLog, func(_ *phone, f *fabrictest.Fabric) {
			showLog(f, f.Log, 0, func(v *view.View) { v.Checkpoint.Cosignatures = v.Checkpoint.Cosignatures[:4] })
		}},
		"stale":       {blindlot.StaleLog, func(_ *phone, f *fabrictest.Fabric) { showLog(f, f.Log, 11*time.Minute, nil) }},
		"rolled back": {blindlot.StaleLog, func(_ *phone, f *fabrictest.Fabric) { showLog(f, f.Log.Fork(f.Log.Size()-1), 0, nil) }},
		"fork": {blindlot.SplitView, func(_ *phone, f *fabrictest.Fabric) {
			fork := f.Log.Fork(f.Log.Size() - 1)
			fork.Append(f.NewRelease("extra"), f.Log.Manifest())
			showLog(f, fork, 0, nil)
		}},
		"below the floor": {blindlot.FleetTooSmall, func(_ *phone, f *fabrictest.Fabric) { f.SetSeats(manifest.Out, 0, 1, 2, 3, 4, 5, 6, 7, 8) }},
		"clock ahead":     {blindlot.WrongClock, clock(time.Hour)},
		"clock behind":    {blindlot.WrongClock, clock(-time.Hour)},
		"a relay's claim of a newer format": {blindlot.UntrustedLog, func(_ *phone, f *fabrictest.Fabric) {
			f.Views = func(string, uint64) ([]byte, int) { return []byte{99}, 0 }
		}},
		"a logged manifest of a newer format": {blindlot.UpdateApp, func(p *phone, f *fabrictest.Fabric) {
			p.emptyBudget() // so that it asks for no bundle, which this fabric could not make
			honest := f.Log.View(f.Log.Size(), 1, time.Now())
			entry := slices.Clone(honest.Manifest.Entry)
			entry[0] = 99
			f.Log.AppendRaw(entry)
			f.Views = func(_ string, size uint64) ([]byte, int) {
				_, hashes := f.Log.Contents()
				v := view.View{Checkpoint: f.Log.Checkpoint(time.Now()), From: size, Manifest: view.Proven{Entry: entry}}
				v.Manifest.Proof, _ = tlog.ProveRecord(int64(v.Checkpoint.Size), int64(v.Checkpoint.Size-1), hashes)
				v.Consistency, _ = tlog.ProveTree(int64(v.Checkpoint.Size), int64(size), hashes)
				return prover.Marshal(&v), 0
			}
		}},
		"unlogged release": {blindlot.UntrustedNode, func(_ *phone, f *fabrictest.Fabric) { forge(f, func(q *attest.Quote) { q.Measurement[0] ^= 1 }) }},
		"another seat":     {blindlot.UntrustedNode, func(_ *phone, f *fabrictest.Fabric) { forge(f, func(q *attest.Quote) { q.Seat ^= 1 }) }},
		"expired quote":    {blindlot.UntrustedNode, func(_ *phone, f *fabrictest.Fabric) { forge(f, func(q *attest.Quote) { q.Expiry = time.Now() }) }},
		"unusable key":     {blindlot.UntrustedNode, func(_ *phone, f *fabrictest.Fabric) { forge(f, func(q *attest.Quote) { q.HPKEKey = []byte{1} }) }},
		"not a bundle":     {blindlot.UntrustedNode, func(_ *phone, f *fabrictest.Fabric) { f.Forge = func(attest.Quote) []byte { return []byte{1} } }},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				p.answer("before")
				time.Sleep(6 * time.Second)
				tc.spoil(p, f)
				p.restart()
				within(t, 5*time.Second, func() {
					_, err := p.Ask(t.Context(), []byte("q"))
					if blindlot.CodeOf(err) != tc.want || !tc.want.Refusal() || tc.want.Advice() == "" {
						t.Fatalf("got %v", err)
					}
				})
				if len(p.seals) != 1 {
					t.Errorf("sealed %d times", len(p.seals)-1)
				}
				if status, _ := p.Status(); (status.Evidence != nil) != (tc.want == blindlot.SplitView) {
					t.Errorf("evidence: %s", status.Evidence)
				}
			})
		})
	}
}

func TestPreparedSeatIsCheckedAgainAtTheSeal(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.prepare()
		seat := p.state().Draws.Held.Seat
		f.SetSeats(manifest.Out, seat)
		if err := newPhone(t, f, p.opts.Storage).Refresh(t.Context()); err != nil {
			t.Fatal(err)
		}
		if a := p.answer("q"); a.Seat == seat || a.Attempts != 1 {
			t.Fatalf("%+v", a.Details)
		}
		p.wantRedraws(1)
	})
}

func TestPhoneFollowsTheTrustRootToNewRelays(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		second := f.Succeed(f.Root, func(next *trustroot.Root) { next.MinLiveSeats = 15 })
		f.Succeed(second, func(next *trustroot.Root) { next.Relays = []string{"https://new.invalid"} })
		p.answer("slept through both")
		f.Intercept = func(req *http.Request) (*http.Response, error) {
			if req.Method == http.MethodGet && req.URL.Host != "new.invalid" {
				return nil, errors.New("retired")
			}
			return nil, nil
		}
		p.restart()
		time.Sleep(2 * time.Hour)
		if p.answer("after a restart"); p.relay() != "new.invalid" {
			t.Fatalf("used %s", p.relay())
		}
	})
}
