package keystories_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/world"
)

func TestMain(m *testing.M) { world.Main(m) }

// agedKeys dates the first keys back, so that no promise holds up a rotation.
func agedKeys(t *topology.Topology) { t.Controller.FirstKeysAge = config.Duration(time.Hour) }

func rotate(f *fleet.Fleet) api.Rotated {
	f.T.Helper()
	rotated, err := f.Operator.RotateKey(f.Desk(fleet.OrderLimit), api.TokenKey, false)
	f.Must(err)
	return rotated
}

func awaitTokenEpoch(f *fleet.Fleet, epoch uint32, limit time.Duration) {
	f.T.Helper()
	f.Must(fleet.Await(limit, func() error {
		if got := f.Status().TokenEpoch; got != epoch {
			return fmt.Errorf("token epoch %d is in use, and not %d", got, epoch)
		}
		return nil
	}))
}

// crash kills machines together, and starts them again.
func crash(machines []*fleet.Machine) {
	for _, m := range machines {
		m.Kill()
	}
	for _, m := range machines {
		m.Start()
	}
}

func TestEveryServerFollowsALogThatIsRestoredUnderNewNames(t *testing.T) {
	const expiry = "blindlot_certificate_expiry_timestamp_seconds"
	edit := func(top *topology.Topology) { agedKeys(top); top.CertificateLife = config.Duration(5 * time.Minute) }
	fleet.Run(t, fleet.Options{Edit: edit}, func(f *fleet.Fleet) {
		f.Must(f.Archive())
		f.Must(f.RestoreLogRenamed())
		f.AwaitHealthy(time.Minute)
		rotate(f)
		awaitTokenEpoch(f, 2, 10*time.Second)
		f.NewPhone(fleet.PhoneOptions{}).MustAsk()

		f.Topology.CertificateLife = config.Duration(time.Hour)
		f.Must(f.Renew(), fleet.Await(time.Minute, func() (err error) {
			for _, m := range f.Machines(mtls.Relay, mtls.Gateway, mtls.Issuer, mtls.Ledger, mtls.Platform) {
				if time.Until(time.Unix(int64(m.Metric(expiry)), 0)) < 30*time.Minute {
					err = errors.Join(err, fmt.Errorf("%s has no renewal", m.Name))
				}
			}
			return err
		}))
	})
}

func TestALeaderThatAloneIsCutFromTheLedgerOrTheIssuersGivesWay(t *testing.T) {
	for _, role := range []mtls.Role{mtls.Ledger, mtls.Issuer} {
		t.Run(string(role), func(t *testing.T) {
			fleet.Run(t, fleet.Options{}, func(f *fleet.Fleet) {
				f.Part([]*fleet.Machine{f.Leader()}, f.Machines(role))
				time.Sleep(5 * time.Second) // until the leader has forgotten which keys the issuers store
				crash(f.Machines(mtls.Ledger))
				awaitTokenEpoch(f, 2, 40*time.Second)
				f.NewPhone(fleet.PhoneOptions{}).MustAsk()
			})
		})
	}
}

func TestReplicasThatEachMissOneRoleDoNotTakeTurnsToLead(t *testing.T) {
	fleet.Run(t, fleet.Options{}, func(f *fleet.Fleet) {
		replicas := f.Machines(mtls.Log)
		for i, role := range []mtls.Role{mtls.Ledger, mtls.Issuer, mtls.Platform} {
			f.Part(replicas[i:i+1], f.Machines(role))
		}
		time.Sleep(time.Minute)
		for range 12 {
			if time.Sleep(5 * time.Second); f.Leader() != replicas[2] {
				t.Fatalf("%s leads, and not the one that hears the ledger and the issuers", f.Leader().Name)
			}
		}
	})
}

func TestARotationWaitsForALedgerThatTheLogCannotHear(t *testing.T) {
	fleet.Run(t, fleet.Options{Edit: agedKeys}, func(f *fleet.Fleet) {
		heal := f.Part(f.Machines(mtls.Log), f.Machines(mtls.Ledger))
		time.Sleep(5 * time.Second)
		if rotated := rotate(f); rotated.HeldBecause == "" {
			t.Errorf("the order does not say that it waits: %+v", rotated)
		}
		time.Sleep(5 * time.Second)
		f.Leader().Restart() // The order outlasts its leader.
		time.Sleep(15 * time.Second)
		f.NewPhone(fleet.PhoneOptions{}).MustAsk()
		if s := f.Status(); s.TokenEpoch != 1 || s.Ledger.RotationHeld == "" || f.Leader().Metric("blindlot_controller_token_rotation_held") != 1 {
			t.Errorf("token epoch %d is in use, and the status is %+v", s.TokenEpoch, s.Ledger)
		}
		heal()
		awaitTokenEpoch(f, 2, 20*time.Second)
		f.NewPhone(fleet.PhoneOptions{}).MustAsk()
	})
}

func regionsOf(names ...string) (pools []topology.PoolPlan) {
	for _, name := range names {
		pools = append(pools, topology.PoolPlan{Name: name, Region: name, Models: []string{"m"}, Nodes: 3})
	}
	return pools
}

// inRegion returns a region's machines of some roles, or of all.
func inRegion(f *fleet.Fleet, region string, roles ...mtls.Role) (in []*fleet.Machine) {
	for _, m := range f.Topology.Machines {
		if m.Region == region && (roles == nil || slices.Contains(roles, m.Role)) {
			in = append(in, f.Machine(m.Name))
		}
	}
	return in
}

func wantNewPhoneAnsweredIn(f *fleet.Fleet, pool string, allowed ...string) {
	f.T.Helper()
	if got := f.NewPhone(fleet.PhoneOptions{Regions: allowed}).MustAsk().Pool; got != pool {
		f.T.Fatalf("the answer is from %s, and not from %s", got, pool)
	}
}

// The region learns the log's entries from the witnesses, but its ledger is given no epoch.
func TestACutOffRegionHoldsUpARotationAndIsLeftAfterAnotherRegionsBreak(t *testing.T) {
	fleet.Run(t, fleet.Options{Edit: agedKeys, Pools: regionsOf("eu", "asia", "us")}, func(f *fleet.Fleet) {
		heal := f.Part(inRegion(f, "us"), append(inRegion(f, "eu"), inRegion(f, "asia")...))
		time.Sleep(20 * time.Second)
		rotate(f)
		time.Sleep(30 * time.Second)
		wantNewPhoneAnsweredIn(f, "us", "us")

		crash(inRegion(f, "eu", mtls.Ledger))
		awaitTokenEpoch(f, 2, 10*time.Second)
		time.Sleep(30 * time.Second)
		if gateway := inRegion(f, "us", mtls.Gateway)[0]; gateway.Ready() == nil {
			t.Errorf("%s is ready, and can spend no token of the key in use", gateway.Name)
		}
		wantNewPhoneAnsweredIn(f, "eu", "us", "eu")

		heal()
		f.AwaitHealthy(time.Minute)
		wantNewPhoneAnsweredIn(f, "us", "us")
	})
}

func shardOf(f *fleet.Fleet, shard uint16) (replicas []*fleet.Machine) {
	for _, m := range f.Topology.With(mtls.Ledger) {
		if m.Shard == shard {
			replicas = append(replicas, f.Machine(m.Name))
		}
	}
	return replicas
}

func TestARetiringShardKeepsNoRegionOpenWhoseShardInUseHasStopped(t *testing.T) {
	fleet.Run(t, fleet.Options{Edit: agedKeys, Size: topology.Size{Shards: 2}, Pools: regionsOf("eu", "us")}, func(f *fleet.Fleet) {
		f.UseShards(0, 1, 3)
		time.Sleep(10 * time.Second)
		rotate(f)
		awaitTokenEpoch(f, 2, 10*time.Second)
		wantNewPhoneAnsweredIn(f, "us", "us", "eu")
		for _, m := range shardOf(f, 3) {
			m.Kill()
		}
		time.Sleep(25 * time.Second)
		if !f.Status().Pools[1].Closed {
			t.Error("the pool is open")
		}
		for _, m := range inRegion(f, "us", mtls.Gateway, mtls.Issuer) {
			if m.Ready() == nil {
				t.Errorf("%s is ready", m.Name)
			}
		}
		wantNewPhoneAnsweredIn(f, "eu", "us", "eu")
	})
}

// Phones hold the operator to the gateway key for an hour, and a resume is sealed to it like a question. So open answers break too.
func TestKnownIssueNothingIsAnsweredAfterEveryGatewayLosesItsDisk(t *testing.T) {
	var failed error
	fleet.Run(t, fleet.Options{}, func(f *fleet.Fleet) {
		for _, m := range f.Machines(mtls.Gateway) {
			m.Wipe()
		}
		for _, m := range f.Machines(mtls.Gateway) {
			m.Start()
		}
		_, failed = f.NewPhone(fleet.PhoneOptions{}).AskNew("")
	})
	known.Issue(t, failed != nil, "a question with a minute to spare gave: %v", failed)
}
