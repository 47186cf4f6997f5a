package view_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/attest/attester"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
	"larchmere.example/blindlot/internal/wire/problem"
)

var (
	start   = time.Unix(1800000000, 0)
	nodeKey = make([]byte, attest.MaxHPKEKeySize)
)

// A phone keeps its memory as bytes, as if it restarted between views.
type phone struct {
	*viewtest.Fleet
	t      *testing.T
	now    time.Time
	stored []byte
}

// newPhone has accepted a log of three entries.
func newPhone(t *testing.T) *phone {
	p := &phone{Fleet: viewtest.NewFleet(10, start), t: t, now: start}
	p.Log.Update(func(*manifest.Manifest) {})
	p.accept()
	return p
}

func (p *phone) memory() view.Memory {
	m, err := view.ParseMemory(p.stored)
	if err != nil {
		p.t.Fatal(err)
	}
	return m
}

// from returns the view that a relay following log would send.
func (p *phone) from(log *viewtest.Log) *view.View {
	root, err := p.memory().Root(p.Root)
	if err != nil {
		p.t.Fatal(err)
	}
	return log.View(p.memory().Checkpoint().Size, root.Version, p.now)
}

func (p *phone) verify(v *view.View) (*view.Verified, error) {
	verified, err := view.Verify(p.Root, p.memory(), prover.Marshal(v), p.now)
	if err == nil {
		p.stored = verified.Memory().Marshal()
	}
	return verified, err
}

func (p *phone) accept() *view.Verified {
	p.t.Helper()
	v, err := p.verify(p.from(p.Log))
	if err != nil {
		p.t.Fatal(err)
	}
	return v
}

func (p *phone) after(change func(*manifest.Manifest)) *view.View {
	p.Log.Update(change)
	return p.from(p.Log)
}

// cosignedAt returns the honest view with one cosignature at each offset from now.
func (p *phone) cosignedAt(offsets ...time.Duration) *view.View {
	v := p.from(p.Log)
	v.Checkpoint.Cosignatures = nil
	for i, d := range offsets {
		v.Checkpoint.Cosignatures = append(v.Checkpoint.Cosignatures, p.Log.Witnesses[i].Cosign(v.Checkpoint.Text(p.Log.Origin), p.now.Add(d)))
	}
	return v
}

func (p *phone) rotateToken(notBefore time.Time, life time.Duration) *view.View {
	return p.after(func(m *manifest.Manifest) {
		m.Token = manifest.TokenKey{Epoch: m.Token.Epoch + 1, Key: []byte{byte(m.Token.Epoch)}, NotBefore: notBefore, KeepUntil: notBefore.Add(life)}
	})
}

func (p *phone) fork(extra int) *view.View {
	fork := p.Log.Fork(2)
	for range extra {
		fork.Update(func(m *manifest.Manifest) { m.Seats[0].State = manifest.Out })
	}
	return p.from(fork)
}

func TestViews(t *testing.T) {
	const m, old, ahead = time.Minute, -11 * time.Minute, 3 * time.Minute
	for name, c := range map[string]struct {
		want error
		make func(p *phone) *view.View
	}{
		"the same again":           {nil, func(p *phone) *view.View { return p.from(p.Log) }},
		"a bare quorum":            {nil, func(p *phone) *view.View { return p.cosignedAt(0, 0, 0, -10*m, 2*m) }},
		"two wrong witness clocks": {nil, func(p *phone) *view.View { return p.cosignedAt(old, ahead, 0, 0, 0, 0, 0) }},
		"too few":                  {view.NoQuorum, func(p *phone) *view.View { return p.cosignedAt(0, 0, 0, 0) }},
		"one of five old":          {view.Stale, func(p *phone) *view.View { return p.cosignedAt(0, 0, 0, 0, old) }},
		"one of five ahead":        {view.NoQuorum, func(p *phone) *view.View { return p.cosignedAt(0, 0, 0, 0, ahead) }},
		"all old":                  {view.Stale, func(p *phone) *view.View { return p.cosignedAt(old, old, old, old, old) }},
		"all ahead":                {view.WrongClock, func(p *phone) *view.View { return p.cosignedAt(ahead, ahead, ahead, ahead, ahead) }},
		"one witness twice": {view.NoQuorum, func(p *phone) *view.View {
			v := p.cosignedAt(0, 0, 0, 0)
			v.Checkpoint.Cosignatures = append(v.Checkpoint.Cosignatures, v.Checkpoint.Cosignatures[0], p.cosignedAt(-m).Checkpoint.Cosignatures[0])
			return v
		}},
		"redated cosignatures": {view.NoQuorum, func(p *phone) *view.View {
			v := p.from(p.Log)
			p.now = p.now.Add(time.Hour)
			for i := range v.Checkpoint.Cosignatures {
				v.Checkpoint.Cosignatures[i].Time = p.now.Unix()
			}
			return v
		}},
		"another log":      {view.ForeignLog, func(p *phone) *view.View { return p.from(viewtest.NewFleet(10, start).Log) }},
		"no log signature": {view.ForeignLog, func(p *phone) *view.View { v := p.from(p.Log); v.Checkpoint.Signatures = nil; return v }},
		"the same keys on a test log": {view.ForeignLog, func(p *phone) *view.View {
			other := p.Log.Fork(3)
			other.Origin = "staging"
			return p.from(other)
		}},
		"rolled back":        {view.Behind, func(p *phone) *view.View { return p.fork(0) }},
		"a fork of one size": {view.Fork, func(p *phone) *view.View { return p.fork(1) }},
		"a longer fork":      {view.Fork, func(p *phone) *view.View { return p.fork(3) }},
		"a damaged proof": {view.Unproven, func(p *phone) *view.View {
			v := p.after(func(*manifest.Manifest) {})
			v.Consistency[0][0] ^= 1
			return v
		}},
		"no consistency proof": {view.BadProof, func(p *phone) *view.View {
			p.Log.Update(func(*manifest.Manifest) {})
			return p.Log.View(0, 1, p.now)
		}},
		"an earlier manifest": {view.BadProof, func(p *phone) *view.View {
			earlier := p.from(p.Log).Manifest
			v := p.after(func(m *manifest.Manifest) { m.Seats[0].State = manifest.Out })
			v.Manifest.Entry = earlier.Entry
			return v
		}},
		"at the floor": {nil, func(p *phone) *view.View { return p.after(func(m *manifest.Manifest) { clear(m.Seats[6:]) }) }},
		"under the floor": {view.BelowFloor, func(p *phone) *view.View {
			return p.after(func(m *manifest.Manifest) { clear(m.Seats[6:]); m.Seats[0].State = manifest.Draining })
		}},
		"a rotation":        {nil, func(p *phone) *view.View { return p.rotateToken(p.now, time.Hour) }},
		"a short-lived key": {view.KeyLifetime, func(p *phone) *view.View { return p.rotateToken(p.now, 59*m) }},
		"a broken promise": {view.KeyLifetime, func(p *phone) *view.View {
			p.verify(p.rotateToken(p.now, time.Hour))
			p.now = p.now.Add(50 * m)
			return p.rotateToken(p.now, time.Hour)
		}},
		"a kept promise": {nil, func(p *phone) *view.View {
			p.verify(p.rotateToken(p.now, time.Hour))
			p.now = p.now.Add(time.Hour)
			return p.rotateToken(p.now, time.Hour)
		}},
		"backdated keys": {view.KeyLifetime, func(p *phone) *view.View {
			p.verify(p.rotateToken(p.now.Add(-9*time.Hour), time.Hour))
			p.accept()
			return p.rotateToken(p.now.Add(-8*time.Hour), time.Hour)
		}},
		"a withheld successor": {view.BadRoot, func(p *phone) *view.View {
			p.Succeed(p.Root, func(r *trustroot.Root) { r.MinLiveSeats++ })
			return p.Log.View(3, 2, p.now)
		}},
		"an unlogged successor": {view.BadRoot, func(p *phone) *view.View {
			v := p.from(p.Log)
			p.Succeed(p.Root, func(r *trustroot.Root) { r.MinLiveSeats = 1 })
			v.Successors = p.from(p.Log).Successors
			return v
		}},
		"another successor than the logged one": {view.BadRoot, func(p *phone) *view.View {
			secret := *p.Fleet
			secret.Log = p.Log.Fork(3)
			secret.Succeed(p.Root, func(r *trustroot.Root) { r.MinLiveSeats = 1 })
			p.Succeed(p.Root, func(*trustroot.Root) {})
			v := p.from(p.Log)
			v.Successors = p.from(secret.Log).Successors
			return v
		}},
		"a successor under the threshold": {view.BadRoot, func(p *phone) *view.View {
			p.Offline[1] = p.Offline[0]
			p.Succeed(p.Root, func(r *trustroot.Root) { r.MinLiveSeats = 1 })
			return p.from(p.Log)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPhone(t)
			v, err := p.verify(c.make(p))
			if !errors.Is(err, c.want) || (v == nil) != (c.want != nil) {
				t.Fatalf("got %v, want %v", err, c.want)
			}
			if r, ok := errors.AsType[*view.Refusal](err); ok && (r.Conflict != nil) != (errors.Is(err, view.Fork) || errors.Is(err, view.Unproven)) {
				t.Errorf("conflict: %v", r.Conflict)
			}
		})
	}
}

func TestAFleetUnderTheFloorCannotBeForgotten(t *testing.T) {
	p := newPhone(t)
	before := p.Log.Fork(3)
	_, err := p.verify(p.after(func(m *manifest.Manifest) { clear(m.Seats) }))
	r, _ := errors.AsType[*view.Refusal](err)
	p.stored = r.Memory.Marshal()
	if _, err := p.memory().Resume(p.Root, p.now); !errors.Is(err, view.BelowFloor) {
		t.Errorf("Resume: %v", err)
	}
	if _, err := p.verify(p.from(before)); !errors.Is(err, view.Behind) {
		t.Errorf("the earlier manifest: %v", err)
	}
}

func TestAClockThatRunsAhead(t *testing.T) {
	p := newPhone(t)
	v := p.from(p.Log)
	p.now = start.Add(3 * time.Hour)
	_, err := p.verify(v)
	if got := view.BlameClock(err, start, p.now); !errors.Is(got, view.WrongClock) {
		t.Errorf("when the relay agrees with the witnesses: %v", got)
	}
	for _, date := range []time.Time{p.now, {}} {
		if got := view.BlameClock(err, date, p.now); !errors.Is(got, view.Stale) {
			t.Errorf("with the relay at %v: %v", date, got)
		}
	}
}

func TestAPhoneSleepsThroughTwoSuccessors(t *testing.T) {
	p := newPhone(t)
	retired, oldBundle := p.Log.Fork(3), p.Bundle(1, nodeKey, p.now)
	p.Log.Signers[0] = notesign.NewLogSigner(p.Log.Origin, viewtest.Seed())
	p.Log.Witnesses[0] = notesign.NewWitnessSigner("new", viewtest.Seed())
	second := p.Succeed(p.Root, func(r *trustroot.Root) {
		r.Log.Keys = []checkpoint.LogKey{p.Log.Signers[0].Key()}
		r.Witnesses = append(slices.Clone(r.Witnesses[1:]), p.Log.Witnesses[0].Key())
	})
	p.Authority = attester.NewAuthoritySigner(viewtest.Seed())
	third := p.Succeed(second, func(r *trustroot.Root) {
		r.HardwareAuthorities, r.Relays = []attest.AuthorityKey{p.Authority.Key()}, []string{"https://moved.invalid"}
	})
	// An update of the app may come at any point, and bring any of the versions.
	for _, p.Root = range []*trustroot.Root{p.Root, p.Root, second, third} {
		v := p.accept()
		if v.Root().Version != 3 || v.Root().Relays[0] != "https://moved.invalid" || p.memory().Path(p.Root) != "/v1/view?size=7&root=3" {
			t.Fatalf("root %+v", v.Root())
		}
		if _, err := v.Admit(1, p.Bundle(1, nodeKey, p.now), p.now); err != nil {
			t.Error(err)
		}
		if _, err := v.Admit(1, oldBundle, p.now); !errors.Is(err, view.Uncertified) {
			t.Errorf("the retired authority: %v", err)
		}
		if _, err := p.verify(p.from(retired)); !errors.Is(err, view.ForeignLog) {
			t.Errorf("the retired log key: %v", err)
		}
	}
}

func TestNoChangeToStoredBytesForgesAView(t *testing.T) {
	p := newPhone(t)
	p.Succeed(p.Root, func(*trustroot.Root) {})
	want := p.accept()
	wantManifest, _ := logentry.Marshal(want.Manifest())
	if _, err := p.memory().Resume(p.Root, p.now.Add(11*time.Minute)); !errors.Is(err, view.Stale) {
		t.Errorf("resumed after 11 minutes: %v", err)
	}
	resumed := 0
	for i := 0; i < len(p.stored); i += 1 + rand.N(8) {
		bad := bytes.Clone(p.stored)
		bad[i] ^= 1 << rand.N(8)
		m, _ := view.ParseMemory(bad)
		if v, err := m.Resume(p.Root, p.now); err == nil {
			resumed++ // a spare cosignature or a key's promise was hit
			if got, _ := logentry.Marshal(v.Manifest()); !bytes.Equal(got, wantManifest) || v.Checkpoint().Tree != want.Checkpoint().Tree ||
				drafting.Changes(v.Root(), want.Root()) != "nothing" {
				t.Fatalf("byte %d changed what the phone believes", i)
			}
		}
	}
	if resumed == 0 {
		t.Error("nothing resumed at all")
	}
}

func TestAFutureFormatAsksForAnUpdate(t *testing.T) {
	p := newPhone(t)
	v, bundle, data := p.accept(), p.Bundle(0, nodeKey, p.now), prover.Marshal(p.from(p.Log))
	bundle[0], data[0] = 3, 2
	if _, err := v.Admit(0, bundle, p.now); !errors.Is(err, problem.UpdateApp) {
		t.Errorf("bundle: %v", err)
	}
	if _, err := view.Verify(p.Root, p.memory(), data, p.now); !errors.Is(err, problem.UpdateApp) {
		t.Errorf("view: %v", err)
	}
}

func FuzzVerify(f *testing.F) {
	fleet := viewtest.NewFleet(10, start)
	last := fleet.Verified(start).Memory()
	fleet.Succeed(fleet.Root, func(*trustroot.Root) {})
	good := fleet.Log.View(2, 1, start)
	f.Add(prover.Marshal(good))
	f.Fuzz(func(t *testing.T, data []byte) {
		if v, err := view.Parse(data); err == nil && !bytes.Equal(prover.Marshal(v), data) {
			t.Fatal("two encodings of one view")
		}
		v, err := view.Verify(fleet.Root, last, data, start)
		if _, refused := errors.AsType[*view.Refusal](err); err != nil && !refused && !errors.Is(err, problem.UpdateApp) {
			t.Fatalf("untyped error %v", err)
		}
		if err == nil && v.Checkpoint().Tree != good.Checkpoint.Tree {
			t.Fatal("accepted a tree that was never signed")
		}
	})
}

func FuzzMemory(f *testing.F) {
	fleet := viewtest.NewFleet(10, start)
	fleet.Succeed(fleet.Root, func(*trustroot.Root) {})
	f.Add(fleet.Verified(start).Memory().Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := view.ParseMemory(data)
		if err != nil || len(data) == 0 {
			return
		}
		if data[0] != 1 && !bytes.Equal(m.Marshal(), data) {
			t.Fatal("two encodings of one memory")
		}
		if v, err := m.Resume(fleet.Root, start); err == nil && v.Checkpoint().Size != fleet.Log.Size() {
			t.Fatal("resumed a tree that was never signed")
		}
	})
}
