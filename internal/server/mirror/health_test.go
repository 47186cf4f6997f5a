package mirror_test

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/serve"
)

func TestAFrozenCopyOfTheLogEndsReadiness(t *testing.T) {
	w := newWorld(t, 10)
	m, stop := w.start()
	w.await(m)
	stop()
	life := w.Root.ManifestAge()

	for age, want := range map[time.Duration][2]bool{30 * time.Second: {true, true}, life: {true, false}, life + time.Second: {false, false}} {
		env := serve.NewEnv("relay")
		now := time.Now()
		env.Now = func() time.Time { return now }
		m, err := mirror.New(w.cfg, w.id, config.Path(w.dir), env)
		if err != nil {
			t.Fatal(err)
		}
		now = m.Latest().Time().Add(age)
		env.Ready("role", func() error { return nil })
		if ready, confirmed := env.Readiness(), m.Confirmed(); [2]bool{ready == nil, confirmed == nil} != want {
			t.Errorf("after %v, readiness says %v, and confirmation %v", age, ready, confirmed)
		}
	}
}
