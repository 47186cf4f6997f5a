package view_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
)

func TestApprovals(t *testing.T) {
	for name, c := range map[string]struct {
		want   error
		change func(*phone, *manifest.Manifest)
	}{
		"renewed":   {nil, func(p *phone, m *manifest.Manifest) { p.Approve(m) }},
		"withheld":  {view.Unapproved, func(_ *phone, m *manifest.Manifest) { m.Approval = nil }},
		"one short": {view.Unapproved, func(_ *phone, m *manifest.Manifest) { m.Approval.Signatures = m.Approval.Signatures[:1] }},
		"with a release added": {view.Unapproved, func(_ *phone, m *manifest.Manifest) {
			m.Approval.Releases = append(m.Approval.Releases, attest.Measurement{1})
		}},
		"with its roster cut":     {view.Unapproved, func(_ *phone, m *manifest.Manifest) { m.Approval.Roster = manifest.FirstSeats(9) }},
		"with its expiry put off": {view.Unapproved, func(_ *phone, m *manifest.Manifest) { m.Approval.Expiry = m.Approval.Expiry.Add(time.Hour) }},
		"another fleet's": {view.Unapproved, func(_ *phone, m *manifest.Manifest) {
			m.Approval = viewtest.NewFleet(10, start).SignApproval(*m.Approval)
		}},
		"a step back": {view.Unapproved, func(p *phone, m *manifest.Manifest) {
			p.Log.Update(func(m *manifest.Manifest) { p.Approve(m) })
			p.accept()
		}},
		"older than the app's": {view.Unapproved, func(p *phone, _ *manifest.Manifest) { drafting.SetMinApprovalSerial(p.Root, 2) }},
		"expired": {view.ApprovalExpired, func(p *phone, m *manifest.Manifest) {
			p.Approve(m, func(a *manifest.Approval) { a.Expiry = p.now })
		}},
		"a roster that has outgrown the live seats": {view.BelowFloor, func(p *phone, m *manifest.Manifest) {
			p.Approve(m, func(a *manifest.Approval) { a.Roster = manifest.FirstSeats(2000) })
		}},
		"live seats outside the roster": {view.BelowFloor, func(_ *phone, m *manifest.Manifest) {
			m.Seats = append(m.Seats, m.Seats...)
			clear(m.Seats[:5])
		}},
		"live seats on an unapproved release": {view.BelowFloor, func(_ *phone, m *manifest.Manifest) { m.Releases[0][0]++ }},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPhone(t)
			v, err := p.verify(p.after(func(m *manifest.Manifest) { c.change(p, m) }))
			if !errors.Is(err, c.want) || (v == nil) != (c.want != nil) {
				t.Fatalf("got %v, want %v", err, c.want)
			}
		})
	}
}

func TestAnApprovalIsCheckedAgainUnderNewOfflineKeys(t *testing.T) {
	p := newPhone(t)
	last := p.accept().Memory()
	p.Succeed(p.Root, func(r *trustroot.Root) { r.RootKeys = []manifest.OfflineKey{{1}, {2}} })
	if _, err := view.Verify(p.Root, last, prover.Marshal(p.from(p.Log)), p.now); !errors.Is(err, view.Unapproved) {
		t.Fatal(err)
	}
}

func TestOnlyWhatIsApprovedIsDrawnOrSealedTo(t *testing.T) {
	p := newPhone(t)
	p.Log.Update(func(m *manifest.Manifest) {
		m.Releases = append(m.Releases, attest.Measurement{1})
		m.Seats = append(m.Seats, m.Seats[0])
		m.Seats[3].Release = 1
	})
	v := p.accept()
	var live []attest.Seat
	for n := range v.LiveSeats() {
		live = append(live, v.LiveSeat(n))
	}
	if !slices.Equal(live, []attest.Seat{0, 1, 2, 4, 5, 6, 7, 8, 9}) {
		t.Errorf("live: %v", live)
	}
	for _, seat := range []attest.Seat{3, 10} {
		if _, err := v.Admit(seat, p.Bundle(seat, nodeKey, p.now), p.now); !errors.Is(err, view.SeatOut) {
			t.Errorf("seat %d: %v", seat, err)
		}
	}
}

func TestTheApprovalsExpiryIsCheckedAtEverySeal(t *testing.T) {
	p := newPhone(t)
	p.Log.Update(func(m *manifest.Manifest) {
		p.Approve(m, func(a *manifest.Approval) { a.Expiry = p.now.Add(time.Minute) })
	})
	if _, err := p.Recipient(0, nodeKey, p.now).Key(p.now.Add(time.Minute)); !errors.Is(err, view.ApprovalExpired) {
		t.Fatal(err)
	}
}

func TestAQuestionFollowsOnlyForward(t *testing.T) {
	p := newPhone(t)
	first, second, stranger := p.Release.Measurement(), attest.Measurement{2}, attest.Measurement{3}
	p.Log.Update(func(m *manifest.Manifest) {
		m.Releases = append(m.Releases, second)
		p.Approve(m)
	})
	v := p.accept()
	if !v.Follows(first, first) || !v.Follows(first, second) || v.Follows(second, first) || v.Follows(first, stranger) {
		t.Fatal("wrong order")
	}
	if !v.Follows(stranger, second) || v.Follows(stranger, attest.Measurement{4}) {
		t.Fatal("a question may leave a dropped release for an approved one, and no other")
	}
}

func TestWithdrawals(t *testing.T) {
	for name, c := range map[string]struct {
		want   bool
		change func(*phone, *manifest.Manifest)
	}{
		"an eviction":  {false, func(_ *phone, m *manifest.Manifest) { m.Seats[0].State = manifest.Out }},
		"a renewal":    {false, func(p *phone, m *manifest.Manifest) { p.Approve(m) }},
		"a release":    {false, func(_ *phone, m *manifest.Manifest) { m.Releases = append(m.Releases, attest.Measurement{3}) }},
		"a revocation": {true, func(_ *phone, m *manifest.Manifest) { m.Releases = m.Releases[:1] }},
		"a release no longer approved": {true, func(p *phone, m *manifest.Manifest) {
			p.Approve(m, func(a *manifest.Approval) { a.Releases = a.Releases[:1] })
		}},
		"a smaller roster": {true, func(p *phone, m *manifest.Manifest) {
			p.Approve(m, func(a *manifest.Approval) { a.Roster = manifest.FirstSeats(9) })
		}},
	} {
		p := newPhone(t)
		p.Log.Update(func(m *manifest.Manifest) {
			m.Releases = append(m.Releases, attest.Measurement{2})
			p.Approve(m)
		})
		before := p.Log.Size()
		p.Log.Update(func(m *manifest.Manifest) { c.change(p, m) })
		p.Log.Update(func(*manifest.Manifest) {})
		if s := p.Snapshot(p.now); amend.WithdrawnSince(s.Manifest(), before) != c.want || amend.WithdrawnSince(s.Manifest(), before+1) {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}
