package monitor_test

import (
	"encoding/json"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/audit/monitor"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/manifest/signers"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
)

// A world is a fleet behind two relays, on a clock that the test moves.
type world struct {
	*viewtest.Fleet
	t      testing.TB
	dir    string
	unix   atomic.Int64
	relays [2]atomic.Pointer[http.Handler]
}

func newWorld(t testing.TB, seats int) *world {
	w := &world{t: t, dir: t.TempDir()}
	w.unix.Store(1800000000)
	w.Fleet = viewtest.NewFleet(seats, w.now())
	w.Root.Relays = nil
	for i := range w.relays {
		s := httptest.NewTLSServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) { (*w.relays[i].Load()).ServeHTTP(rw, r) }))
		t.Cleanup(s.Close)
		w.Root.Relays = append(w.Root.Relays, s.URL)
		w.Root.TLSRoots = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: s.Certificate().Raw}))
	}
	w.show(w.Log, w.Log)
	return w
}

func (w *world) now() time.Time       { return time.Unix(w.unix.Load(), 0) }
func (w *world) wait(d time.Duration) { w.unix.Add(int64(d / time.Second)) }

func (w *world) serve(relay int, h http.Handler) { w.relays[relay].Store(&h) }

func (w *world) show(logs ...*viewtest.Log) {
	for i, log := range logs {
		w.serve(i, log.Handler(w.now))
	}
}

func (w *world) open() *monitor.Monitor {
	w.t.Helper()
	m, err := monitor.Open(w.Root, w.dir, monitor.Options{Now: w.now})
	if err != nil {
		w.t.Fatal(err)
	}
	return m
}

// once runs a monitor as "blindlot monitor --once" does.
func (w *world) once(handed ...[]byte) *monitor.Report {
	w.t.Helper()
	m := w.open()
	defer m.Close()
	if err := m.Sync(w.t.Context()); err != nil {
		w.t.Fatal(err)
	}
	for _, data := range handed {
		if _, err := m.Submit(data); err != nil {
			w.t.Fatal(err)
		}
	}
	return m.Report()
}

func (w *world) wantAlerts(r *monitor.Report, want ...monitor.Kind) {
	w.t.Helper()
	var got []monitor.Kind
	for _, f := range r.Alerts {
		got = append(got, f.Kind)
	}
	if got = slices.Compact(got); !slices.Equal(got, want) {
		w.t.Fatalf("alerts %v, want %v", r.Alerts, want)
	}
}

func (w *world) set(from, to int, state manifest.State, release uint8) {
	w.Log.Update(func(m *manifest.Manifest) {
		for i := from; i < to; i++ {
			m.Seats[i] = manifest.SeatEntry{State: state, Release: release}
		}
	})
}

func (w *world) publish(r *logentry.Release) {
	m := w.Log.Manifest()
	m.Releases = append(m.Releases, r.Measurement())
	w.Approve(m)
	w.Log.Append(r, m)
}

// wave moves seats from one release to another.
func (w *world) wave(from, to int, old, next uint8) {
	w.set(from, to, manifest.Draining, old)
	w.set(from, to, manifest.Out, 0)
	w.set(from, to, manifest.Live, next)
}

// fallBack evicts seats, which return on the first release.
func (w *world) fallBack(from, to int) {
	w.set(from, to, manifest.Out, 0)
	w.set(from, to, manifest.Live, 0)
}

func (w *world) rotate(notBefore, life time.Duration, epochs uint32) {
	w.Log.Update(func(m *manifest.Manifest) {
		seed, from := viewtest.Seed(), w.now().Add(notBefore)
		m.Token = manifest.TokenKey{Epoch: m.Token.Epoch + epochs, Key: seed[:], NotBefore: from, KeepUntil: from.Add(life)}
	})
}

func TestAlerts(t *testing.T) {
	const none = monitor.Kind("")
	for name, c := range map[string]struct {
		want monitor.Kind
		do   func(w *world)
	}{
		"nothing":     {none, func(*world) {}},
		"a dead node": {none, func(w *world) { w.set(3, 4, manifest.Out, 0) }},
		"a rotation":  {none, func(w *world) { w.wait(time.Hour); w.rotate(0, time.Hour, 1) }},
		"a successor": {none, func(w *world) { w.Succeed(w.Root, func(r *trustroot.Root) { r.MinLiveSeats++ }) }},
		"a rollout to the floor": {none, func(w *world) {
			w.publish(w.NewRelease("second"))
			w.wave(0, 40, 0, 1)
			w.wave(40, 70, 0, 1)
			w.set(70, 100, manifest.Draining, 0)
		}},
		"an unapproved release": {monitor.KindUnapproved, func(w *world) {
			w.Approver = signers.NewApproverSigner(viewtest.Seed())
			w.publish(w.NewRelease("second"))
		}},
		"a release with no entry": {monitor.KindUnapproved, func(w *world) {
			w.Log.Update(func(m *manifest.Manifest) { m.Releases = append(m.Releases, attest.Measurement{1}) })
		}},
		// A question follows its seat to another release, so one seat at a time, after the draw, is enough.
		"one seat lent to an older release": {monitor.KindOldRelease, func(w *world) {
			w.publish(w.NewRelease("second"))
			for i := 0; i < 100; i += 10 {
				w.wave(i, i+10, 0, 1)
			}
			w.wave(7, 8, 1, 0)
			w.wave(7, 8, 0, 1)
		}},
		"a rollout that halts in its first seats": {none, func(w *world) {
			w.publish(w.NewRelease("second"))
			w.wave(0, 3, 0, 1)
			w.fallBack(0, 1)
			w.wave(3, 4, 0, 1)
			w.fallBack(1, 3)
			w.wave(3, 4, 1, 0)
		}},
		"two releases that halt": {none, func(w *world) {
			for i, name := range []string{"second", "third"} {
				w.publish(w.NewRelease(name))
				w.wave(0, 3, 0, uint8(i+1))
				w.fallBack(0, 3)
			}
		}},
		"five seats that try a release and go back": {monitor.KindOldRelease, func(w *world) {
			w.publish(w.NewRelease("second"))
			for i := range 5 {
				w.wave(i, i+1, 0, 1)
				w.fallBack(i, i+1)
			}
		}},
		"a seat that tries a release twice": {monitor.KindOldRelease, func(w *world) {
			w.publish(w.NewRelease("second"))
			for range 2 {
				w.wave(7, 8, 0, 1)
				w.fallBack(7, 8)
			}
		}},
		"a seat that tries a release with no drain": {monitor.KindOldRelease, func(w *world) {
			w.publish(w.NewRelease("second"))
			w.set(7, 8, manifest.Out, 0)
			w.set(7, 8, manifest.Live, 1)
			w.fallBack(7, 8)
		}},
		"a seat that tries a release that was passed over": {monitor.KindOldRelease, func(w *world) {
			w.publish(w.NewRelease("a debug build"))
			w.publish(w.NewRelease("third"))
			w.wave(7, 8, 0, 1)
			w.fallBack(7, 8)
		}},
		"a seat that goes back further than it came": {monitor.KindOldRelease, func(w *world) {
			w.publish(w.NewRelease("second"))
			for i := 0; i < 100; i += 10 {
				w.wave(i, i+10, 0, 1)
			}
			w.publish(w.NewRelease("third"))
			w.wave(7, 8, 1, 2)
			w.fallBack(7, 8)
		}},
		"a seat lent to an older release behind a halted rollout": {monitor.KindOldRelease, func(w *world) {
			w.publish(w.NewRelease("second"))
			for i := 0; i < 90; i += 10 {
				w.wave(i, i+10, 0, 1)
			}
			w.publish(w.NewRelease("third"))
			w.wave(99, 100, 0, 2)
			w.fallBack(99, 100)
			w.wave(7, 8, 1, 0)
		}},
		"a seat lent to an older release behind one that catches up": {monitor.KindOldRelease, func(w *world) {
			for i, name := range []string{"second", "third"} {
				w.publish(w.NewRelease(name))
				for first := 0; first < 90; first += 10 {
					w.wave(first, first+10, uint8(i), uint8(i+1))
				}
			}
			w.wave(99, 100, 0, 1)
			w.wave(7, 8, 2, 1)
		}},
		"a deep dip behind a halted rollout": {monitor.KindFloor, func(w *world) {
			w.publish(w.NewRelease("second"))
			w.set(0, 23, manifest.Draining, 0)
			w.wave(0, 2, 0, 1)
			w.fallBack(0, 2)
			w.set(2, 23, manifest.Live, 0)
		}},
		"a deep dip that is ended by seats which then go back": {monitor.KindOldRelease, func(w *world) {
			w.publish(w.NewRelease("second"))
			w.set(0, 23, manifest.Draining, 0)
			w.set(0, 3, manifest.Out, 0)
			w.set(0, 3, manifest.Live, 1)
			w.set(3, 23, manifest.Live, 0)
			w.fallBack(0, 3)
		}},
		"a revoked release listed again": {monitor.KindOldRelease, func(w *world) {
			w.publish(w.NewRelease("second"))
			both := w.Log.Manifest().Releases
			w.Log.Update(func(m *manifest.Manifest) { m.Releases = both[:1] })
			w.Log.Update(func(m *manifest.Manifest) { m.Releases = both })
		}},
		"a shrinking fleet": {monitor.KindShrinking, func(w *world) { w.set(0, 25, manifest.Out, 0) }},
		"at the floor":      {monitor.KindFloor, func(w *world) { w.set(0, 40, manifest.Draining, 0) }},
		"under the floor":   {monitor.KindFloor, func(w *world) { w.set(0, 41, manifest.Out, 0) }},
		"one manifest just over the floor": {monitor.KindFloor, func(w *world) {
			w.set(0, 39, manifest.Draining, 0)
			w.set(0, 39, manifest.Live, 0)
		}},
		"a flapping seat": {monitor.KindFlapping, func(w *world) {
			for range 4 {
				w.set(5, 6, manifest.Out, 0)
				w.set(5, 6, manifest.Live, 0)
			}
		}},
		"evictions after draws": {monitor.KindFlapping, func(w *world) {
			for i := range 20 {
				w.set(i, i+1, manifest.Out, 0)
				w.set(i, i+1, manifest.Live, 0)
			}
		}},
		"evictions behind an instant drain": {monitor.KindFlapping, func(w *world) {
			for i := range 20 {
				w.wave(i, i+1, 0, 0)
			}
		}},
		"a deep dip well over the floor": {monitor.KindFloor, func(w *world) {
			w.set(0, 21, manifest.Draining, 0)
			w.set(0, 21, manifest.Live, 0)
		}},
		"a deep dip with one seat moved for show": {monitor.KindFloor, func(w *world) {
			w.publish(w.NewRelease("second"))
			w.set(0, 37, manifest.Draining, 0)
			w.wave(0, 1, 0, 1)
			w.set(1, 37, manifest.Live, 0)
		}},
		"nodes frozen just after a rollout": {monitor.KindShrinking, func(w *world) {
			w.publish(w.NewRelease("second"))
			for i := 0; i < 100; i += 10 {
				w.wave(i, i+10, 0, 1)
			}
			w.set(0, 31, manifest.Out, 0)
		}},
		"live seats lent to a newer release": {monitor.KindLent, func(w *world) {
			w.publish(w.NewRelease("a debug build, approved and never rolled out"))
			w.set(7, 8, manifest.Live, 1)
		}},
		"a release that the approval lacks": {monitor.KindUnapproved, func(w *world) {
			m, r := w.Log.Manifest(), w.NewRelease("second")
			m.Releases = append(m.Releases, r.Measurement())
			w.Log.Append(r, m)
			w.wave(7, 8, 0, 1)
		}},
		"a renewed approval": {none, func(w *world) { w.Log.Update(func(m *manifest.Manifest) { w.Approve(m) }) }},
		"an approval that steps back": {monitor.KindApproval, func(w *world) {
			first := w.Log.Manifest().Approval
			w.Log.Update(func(m *manifest.Manifest) { w.Approve(m) })
			w.Log.Update(func(m *manifest.Manifest) { m.Approval = first })
		}},
		"an approval that the operator made": {monitor.KindApproval, func(w *world) {
			w.Log.Update(func(m *manifest.Manifest) {
				m.Approval = drafting.NextApproval(m.Approval, w.now().Add(drafting.ApprovalLife))
			})
		}},
		"a removed approval": {monitor.KindApproval, func(w *world) { w.Log.Update(func(m *manifest.Manifest) { m.Approval = nil }) }},
		"an approval near its expiry": {monitor.KindApproval, func(w *world) {
			w.wait(drafting.ApprovalLife - drafting.RenewApprovalBefore + time.Minute)
		}},
		"a revocation hidden from open chats": {monitor.KindApproval, func(w *world) {
			w.publish(w.NewRelease("second"))
			m := w.Log.Manifest()
			m.Releases = m.Releases[:1]
			w.Log.Append(m)
		}},
		"a coming key that changes": {monitor.KindKey, func(w *world) {
			for tag := range byte(2) {
				w.Log.Update(func(m *manifest.Manifest) {
					amend.SetKeyPlan(m, amend.KeyPlan{Coming: []manifest.ComingKey{{Epoch: m.Token.Epoch + 1, Tag: manifest.KeyTag{tag}}}})
				})
			}
		}},
		"a stand-in": {monitor.KindStandIn, func(w *world) {
			w.Log.Update(func(m *manifest.Manifest) {
				m.StandIn, m.TokenAccepted = true, []manifest.TokenKey{m.Token}
				m.Token.Epoch, m.Token.Key = m.Token.Epoch+1, []byte("next")
			})
		}},
		"a break that keeps the epoch in use": {monitor.KindBadEntry, func(w *world) {
			w.Log.Update(func(m *manifest.Manifest) {
				lives.Set(m, lives.Record{Lives: []lives.Life{{Number: 9, Origin: lives.Broken, First: m.Token.Epoch, Last: m.Token.Epoch}}})
			})
		}},
		"a short-lived key":     {monitor.KindKey, func(w *world) { w.wait(time.Hour); w.rotate(0, time.Minute, 1) }},
		"a key replaced early":  {monitor.KindKey, func(w *world) { w.rotate(0, time.Hour, 1) }},
		"a key dated ahead":     {monitor.KindKey, func(w *world) { w.rotate(time.Hour, time.Hour, 1) }},
		"two keys in one epoch": {monitor.KindKey, func(w *world) { w.wait(time.Hour); w.rotate(0, time.Hour, 0) }},
		"a changed shard map":   {monitor.KindBadEntry, func(w *world) { w.Log.Update(func(m *manifest.Manifest) { m.Ledger[0].Shards = []uint16{0, 1} }) }},
		"an unreadable entry":   {monitor.KindBadEntry, func(w *world) { m := w.Log.Manifest(); w.Log.AppendRaw([]byte("?")); w.Log.Append(m) }},
		"an unnamed trust root": {monitor.KindTrustRoot, func(w *world) { w.Log.Append(&manifest.Successor{}, w.Log.Manifest()) }},
	} {
		// A monitor must come to the same view whether it watched or came late.
		for _, watched := range []bool{true, false} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, 100)
				w.rotate(0, time.Hour, 1)
				if watched {
					w.wantAlerts(w.once())
				}
				c.do(w)
				w.wantAlerts(w.once(), slices.DeleteFunc([]monitor.Kind{c.want}, func(k monitor.Kind) bool { return k == none })...)
			})
		}
	}
}

func TestAlertsEndWithTheirCause(t *testing.T) {
	w := newWorld(t, 100)
	w.once()
	w.Approver = signers.NewApproverSigner(viewtest.Seed())
	w.publish(w.NewRelease("second"))
	w.set(0, 40, manifest.Out, 0)
	w.set(0, 40, manifest.Live, 0)
	w.once()
	w.wait(2 * time.Hour)
	w.wantAlerts(w.once(), monitor.KindUnapproved)
	w.Log.Update(func(m *manifest.Manifest) { m.Releases = m.Releases[:1] })
	w.wantAlerts(w.once())
}

func TestEveryDeepDipAlerts(t *testing.T) {
	w := newWorld(t, 2000)
	w.wantAlerts(w.once())
	for range 12 {
		w.wait(61 * time.Minute)
		w.wantAlerts(w.once())
		w.set(1241, 2000, manifest.Draining, 0)
		w.set(1241, 2000, manifest.Live, 0)
		w.wantAlerts(w.once(), monitor.KindFloor)
	}
}

func TestSeatsLeftOnAnotherReleaseAlert(t *testing.T) {
	w := newWorld(t, 100)
	w.publish(w.NewRelease("a debug build"))
	w.wantAlerts(w.once())
	w.wave(0, 5, 0, 1)
	w.wantAlerts(w.once())
	w.wait(11 * time.Minute)
	w.wantAlerts(w.once(), monitor.KindLent)
}

func TestADamagedStateAccusesNobody(t *testing.T) {
	w := newWorld(t, 10)
	w.publish(w.NewRelease("second"))
	w.wave(0, 1, 0, 1)
	w.once()
	path := filepath.Join(w.dir, "monitor.json")
	whole, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for bit := 0; bit < 8*len(whole); bit += 1 + 8*len(whole)/500 {
		damaged := slices.Clone(whole)
		damaged[bit/8] ^= 1 << (bit % 8)
		os.WriteFile(path, damaged, 0o600)
		r := w.once()
		if w.wantAlerts(r); r.Live != 10 || len(r.Releases) != 2 {
			t.Fatalf("with bit %d flipped the report is %+v", bit, r)
		}
	}
}

func TestAnEmptyStateForgetsNoHistory(t *testing.T) {
	w := newWorld(t, 10)
	w.wave(0, 1, 0, 0)
	w.once()
	rewritten := w.branch(12)
	w.show(rewritten, rewritten)
	for range 2 { // the second time, only the evidence is left
		os.WriteFile(filepath.Join(w.dir, "monitor.json"), nil, 0o600)
		if _, err := w.evidence(w.once()).Check(w.Root); err != nil {
			t.Fatal(err)
		}
	}
}

func TestItSaysWithinAMinuteThatNothingIsConfirmed(t *testing.T) {
	w := newWorld(t, 16)
	m := w.open()
	defer m.Close()
	summary := func() monitor.Summary {
		m.Sync(t.Context())
		return m.Report().Summary
	}
	if s := summary(); !s.Well || !strings.HasPrefix(s.Running, "The log lists 16 of 16 machines") {
		t.Fatalf("%+v", s)
	}
	then := w.now()
	frozen := w.Log.Handler(func() time.Time { return then })
	w.serve(0, frozen)
	w.serve(1, frozen)
	w.wait(50 * time.Second)
	s := summary()
	if s.Well || s.Confirmed != "Nothing has been confirmed since 08:00:00 UTC on 15 Jan 2027." || !strings.HasPrefix(s.Running, "When last confirmed,") {
		t.Fatalf("%+v", s)
	}
	w.show(w.Log, w.Log)
	if s := summary(); !s.Well || !strings.Contains(m.Report().History[0].Text, "nothing was confirmed from 08:00:00") {
		t.Fatalf("%+v, %v", s, m.Report().History)
	}
}

func TestABackdatedKey(t *testing.T) {
	w := newWorld(t, 10)
	w.once()
	w.rotate(-time.Hour, time.Hour, 1)
	w.wantAlerts(w.once(), monitor.KindKey)
}

func TestRelaysThatOnlyForwardAreNotAskedForTheLog(t *testing.T) {
	w := newWorld(t, 10)
	forwarder, cache := w.Root.Relays[0], w.Root.Relays[1]
	w.serve(0, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a relay that only forwards was asked") }))
	w.serve(1, http.StripPrefix("/tenant", w.Log.Handler(w.now)))
	w.Root.Relays = []string{forwarder + "/tenant/relay"}
	w.wantAlerts(w.once(), monitor.KindUnreachable)
	w.Root.Extensions = map[string]json.RawMessage{"views": json.RawMessage(`["` + cache + `/tenant/v1/view"]`)}
	w.wantAlerts(w.once())
}

func TestBadRelays(t *testing.T) {
	w := newWorld(t, 10)
	for range 600 {
		w.set(0, 1, manifest.Live, 0)
	}
	corrupt := func(path string) http.Handler {
		return http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			rec := httptest.NewRecorder()
			if w.Log.Handler(w.now).ServeHTTP(rec, r); r.URL.Path == path {
				rec.Body.Bytes()[20] ^= 1
			}
			io.Copy(rw, rec.Body)
		})
	}
	w.serve(0, corrupt("/log/tile/0/001"))
	w.serve(1, corrupt("/log/tile/entries/001"))
	w.wantAlerts(w.once(), monitor.KindUnreachable)
	w.serve(0, w.Log.Handler(w.now))
	r := w.once()
	if w.wantAlerts(r); r.Checkpoint != w.Log.Checkpoint(w.now()).Tree || r.Live != 10 {
		t.Errorf("report %+v", r)
	}

	os.Truncate(filepath.Join(w.dir, "leaves"), 100)
	w.wantAlerts(w.once())

	then := w.now()
	w.serve(0, w.Log.Handler(func() time.Time { return then }))
	w.serve(1, http.NotFoundHandler())
	w.wait(6 * time.Minute)
	w.wantAlerts(w.once(), monitor.KindStale)
	w.show(w.Log.Fork(9), w.Log.Fork(9))
	w.wantAlerts(w.once(), monitor.KindStale, monitor.KindUnreachable)
}

// BenchmarkFirstRun reads a log of 2,000 seats, in a rollout, from the start.
func BenchmarkFirstRun(b *testing.B) {
	const entries = 200_000
	w := newWorld(b, 2000)
	w.publish(w.NewRelease("second"))
	for wave := range 10 {
		w.wave(wave*100, wave*100+100, 0, 1)
	}
	cycle, _ := w.Log.Contents()
	for w.Log.Size() < entries {
		w.Log.AppendRaw(cycle[4:]...)
	}
	for b.Loop() {
		w.dir = b.TempDir()
		if r := w.once(); r.Checkpoint.Size != w.Log.Size() || r.Cosigned.IsZero() {
			b.Fatal(r.Alerts)
		}
	}
	b.ReportMetric(float64(b.N)*float64(w.Log.Size())/b.Elapsed().Seconds(), "entries/s")
	began := time.Now()
	w.once()
	b.ReportMetric(float64(time.Since(began).Milliseconds()), "ms/next-run")
}

// The files in testdata are never made again: every release must read them.
func TestVersion1StateIsStillRead(t *testing.T) { testStillRead(t, "testdata/v1") }
func TestVersion2StateIsStillRead(t *testing.T) { testStillRead(t, "testdata/v2") }
func TestVersion3StateIsStillRead(t *testing.T) { testStillRead(t, "testdata/v3") }

func testStillRead(t *testing.T, fixture string) {
	w := newWorld(t, 1)
	os.CopyFS(w.dir, os.DirFS(fixture))
	var err error
	if w.Root, err = rootfile.Load(filepath.Join(w.dir, "trust-root.json")); err != nil {
		t.Fatal(err)
	}
	m := w.open()
	defer m.Close()
	e := w.evidence(m.Report())
	if _, err := e.Check(w.Root); err != nil || m.Report().Live != 10 {
		t.Fatal(m.Report(), err)
	}
	if r := m.Report().Releases[0]; r.Began.By.IsZero() {
		t.Errorf("the release's service is forgotten: %+v", r)
	}
	if verdict, err := m.Submit([]byte(e.Larger)); verdict != monitor.Consistent {
		t.Errorf("against the stored hashes: %s, %v", verdict, err)
	}
}
