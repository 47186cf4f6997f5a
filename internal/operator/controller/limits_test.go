package controller

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/plan"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/timing"
)

func TestOnlyADevelopmentFleetDrainsForLessThanADrawLasts(t *testing.T) {
	l := &leader{controller: &controller{firstRoot: new(trustroot.Root)}}
	l.cfg.Controller.Drain = config.Duration(3 * time.Second)
	production := l.limits(plan.Part{}).Drain
	l.firstRoot.MarkDevelopment()
	if development := l.limits(plan.Part{}).Drain; production != timing.Drain || development != 3*time.Second {
		t.Errorf("a drain of 3 s takes %v in production, and %v in development", production, development)
	}
}
