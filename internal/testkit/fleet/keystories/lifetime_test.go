package keystories_test

import (
	"errors"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
	"larchmere.example/blindlot/internal/wire/problem"
)

// Deputies keep the old key's manifest fresh while the new key's waits for the witnesses.
func TestAKeyThatIsCosignedLateServesItsLifetimeFromThen(t *testing.T) {
	if testing.Short() {
		t.Skip("plays eight minutes of a fleet")
	}
	const lifetime = 3 * time.Minute
	edit := func(top *topology.Topology) { agedKeys(top); top.MinKeyLifetime = config.Duration(lifetime) }
	for name, restarts := range map[string]bool{"under its leader": false, "under another": true} {
		t.Run(name, func(t *testing.T) {
			fleet.Run(t, fleet.Options{Edit: edit}, func(f *fleet.Fleet) {
				phone, leader := f.NewPhone(fleet.PhoneOptions{}), f.Leader()
				heal := f.Part(f.Machines(mtls.Log), f.Machines(mtls.Witness))
				_, _ = f.Operator.RotateKey(f.Desk(fleet.OrderLimit), api.TokenKey, false) // It fails, and its entry waits.
				if time.Sleep(lifetime); restarts {
					leader.Restart()
				}
				phone.MustAsk()
				heal()
				awaitTokenEpoch(f, 2, time.Minute)
				time.Sleep(5 * time.Second)
				phone.MustAsk()
				if rotate(f).WaitsUntil.IsZero() {
					t.Error("the next key came at once")
				}
				time.Sleep(10 * time.Second)
				phone.MustAsk()
			})
		})
	}
}

func TestAShorterKeyLifetimeIsTakenOnlyOncePhonesWouldFollowTheNextKey(t *testing.T) {
	if testing.Short() {
		t.Skip("plays four minutes of a fleet")
	}
	const before, after = 200 * time.Second, 10 * time.Second
	edit := func(top *topology.Topology) { agedKeys(top); top.MinKeyLifetime = config.Duration(before) }
	fleet.Run(t, fleet.Options{Edit: edit}, func(f *fleet.Fleet) {
		root, err := rootfile.Load(f.Folder.Device())
		f.Must(err)
		phone := f.NewPhone(fleet.PhoneOptions{})
		phone.MustAsk()
		rotate(f)
		time.Sleep(6 * time.Second)
		phone.MustAsk()
		f.Topology.MinKeyLifetime = config.Duration(after)
		f.Provision()
		if _, err := f.PublishRoot(root); !errors.Is(err, problem.Conflict) {
			t.Errorf("in the key's first seconds: %v", err)
		}
		time.Sleep(before - after)
		_, err = f.PublishRoot(root)
		f.Must(err)
		crash(f.Machines(mtls.Ledger))
		awaitTokenEpoch(f, 3, 10*time.Second)
		phone.MustAsk()
	})
}
