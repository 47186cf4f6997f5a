package controller

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// BenchmarkLeader gives the cost of each thing that the leader of 10,000 well seats does unasked or often.
func BenchmarkLeader(b *testing.B) {
	const seats = 10_000
	l, request, report := newBench(b, seats, time.Now), httptest.NewRequest(http.MethodPost, "/", nil), api.Report{Reached: manifest.FirstSeats(seats)}
	for name, work := range map[string]func(){
		"step": func() {
			d := l.newDraft(l.state.Load())
			l.judge(d.state)
			l.plan(d)
			d.encode()
		},
		"report": func() { l.report(request, report) },
		"status": func() { l.describe() },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			l.beat(0, seats, true, api.Orders{})
			l.report(request, report)
			for b.Loop() {
				work()
			}
		})
	}
}
