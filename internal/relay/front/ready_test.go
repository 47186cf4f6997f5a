package front_test

import (
	"testing"

	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/fronttest"
)

func TestARelayIsReadyOnlyOnceItsPortIsOpen(t *testing.T) {
	env := serve.NewEnv("relay")
	env.Ready("gateways", func() error { return nil })
	fronttest.NewParty(t).Start(t, func(r *fronttest.Relay) {
		r.Observe(env)
		if env.Readiness() == nil {
			t.Error("it is ready before it listens")
		}
	})
	if err := env.Readiness(); err != nil {
		t.Error(err)
	}
}
