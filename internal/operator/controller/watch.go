package controller

import (
	"bytes"
	"encoding/json"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/session"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/pool"
)

// A watch is a leader's side of its talk with platforms and gateways.
type watch struct {
	picture atomic.Pointer[health.Picture]

	mu        sync.Mutex
	table     *health.Table
	listeners map[string]*listener // by platform
	held      map[*heldReply]bool
	wholes    map[scope]wholeDirectory
}

func newWatch() *watch {
	return &watch{table: health.New(time.Now()), listeners: map[string]*listener{}, held: map[*heldReply]bool{}, wholes: map[scope]wholeDirectory{}}
}

// stir has the next steps come soon.
func (w *watch) stir() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.table.Stir(time.Now())
}

func (w *watch) isDue() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.table.Due(time.Now())
}

// judge brings the picture up to date.
func (l *leader) judge(s *state) {
	w := l.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	w.table.Atlas, w.table.Outheard = l.policy().atlas(s.fleet.Approved()), l.term.Outheard()
	w.picture.Store(w.table.JudgePools(time.Now(), s.fleet.Listed(), s.fleet.Members()))
}

func (l *leader) gatewayOf(r *http.Request, says api.Sender) health.Gateway {
	p, from := l.policy(), health.Gateway{Name: mtls.Caller(r).Name, Zone: says.Zone}
	for _, gateway := range p.Gateways {
		if gateway.Name == from.Name {
			from.Zone, from.OnlyZone = gateway.Zone, true
		}
	}
	for _, gateway := range p.Gateways {
		if gateway.Zone != from.Zone && p.regionOf(gateway.Zone).Name == p.regionOf(from.Zone).Name {
			from.OnlyZone = false
		}
	}
	return from
}

func (l *leader) report(r *http.Request, report api.Report) (api.Doubts, error) {
	from := l.gatewayOf(r, report.Sender)
	if l.shards.noteGateway(from.Name, report); len(report.StoppedShards) > 0 {
		l.watch.stir()
	}
	l.watch.mu.Lock()
	defer l.watch.mu.Unlock()
	doubts, atlas := l.watch.table.Report(time.Now(), from, report), l.watch.table.Atlas
	doubts.Directory = scope{region: atlas.Zones[from.Zone]}.version(doubts.Directory, atlas)
	return doubts, nil
}

// A gatewaySession is a session.Listener whose notices are reports. Nearly all are the same as the last, which is then not decoded again.
type gatewaySession struct {
	*session.Caller
	controller *controller
	encoded    []byte
	last       api.Report
}

func (s *gatewaySession) Hear(encoded []byte) error {
	l := s.controller.leader.Load()
	if l == nil {
		s.Notify(s.controller.referral)
		return nil
	}
	if s.encoded == nil || !bytes.Equal(encoded, s.encoded) {
		s.encoded, s.last = encoded, api.Report{}
		if err := json.Unmarshal(encoded, &s.last); err != nil {
			return err
		}
	}
	doubts, _ := l.report(&http.Request{TLS: s.TLS()}, s.last) // it takes every report
	notice, _ := json.Marshal(api.Notice{Doubts: &doubts})     // numbers always encode
	s.Notify(notice)
	return nil
}

func (*gatewaySession) Leave() {}

func (l *leader) source(_ *http.Request, wanted api.Wanted) (api.Source, error) {
	l.watch.mu.Lock()
	defer l.watch.mu.Unlock()
	return l.watch.table.Source(time.Now(), wanted), nil
}

// wellSeats returns the zone of each seat of a pool's roster that answers on one of its releases, and
// that the operator does not hold out.
// Those that answer in another pool until the draft is in force are moving.
func (l *leader) wellSeats(d *draft, p pool.Pool) (well, moving map[attest.Seat]string) {
	well, moving = map[attest.Seat]string{}, map[attest.Seat]string{}
	before := d.base.fleet.Approved()
	for i, h := range l.watch.picture.Load().Seats {
		seat := attest.Seat(i)
		switch s, giver := d.fleet.Seats[i], before[before.Of(seat)]; {
		case !p.Roster.Has(seat):
		case s.Hold == "" && d.fleet.Well(s, h) && p.Lists(h.Running):
			well[seat] = h.Zone
		case s.Hold != api.Retire && h.Up() && giver.Roster.Has(seat) && before.Named() && giver.Name != p.Name:
			moving[seat] = h.Zone
		}
	}
	return well, moving
}
