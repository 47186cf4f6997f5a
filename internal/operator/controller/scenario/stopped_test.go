package scenario_test

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
)

// issuerVisit is what a phone with no reserve pays for its first question under a new key, however late it asks: two pauses of up to 2 s, and the trips.
const issuerVisit = 4500 * time.Millisecond

// The shard needs a new life after the stop, for which its last voter must first be asked to seal.
func TestAStopOfUnderTenSecondsBesideDeadReplicasCostsNoKey(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		fleet.Run(t, fleet.Options{Size: topology.Size{Shards: 2, ShardReplicas: replicas}}, func(f *fleet.Fleet) {
			users, shard := newCrowd(f), replicasOf(f, "0")
			defer users.stop()
			each(shard[1:1+replicas/2], (*fleet.Machine).PowerOff)
			time.Sleep(5 * time.Second)
			shard[0].Stop()
			time.Sleep(9500 * time.Millisecond)
			shard[0].Start()
			users.wantWellWithin(10 * time.Second)
			wantKeys(f, 1, 0)
		})
	}
}

// The gateways hear the shard vote, but it cannot learn of the next epoch.
func TestAShardThatIsCutFromTheLogAsTheKeyChangesCostsTwentySeconds(t *testing.T) {
	fleet.Run(t, fleet.Options{Size: topology.Size{Shards: 2}}, func(f *fleet.Fleet) {
		users := newCrowd(f)
		defer users.stop()
		for _, replica := range replicasOf(f, "0") {
			for _, log := range f.Machines(mtls.Log) {
				f.Net.Cut(replica.Name, log.Name)
			}
		}
		users.wantWellWithin(0)
		wantKeys(f, 1, 0)
		users.excuseVisits(issuerVisit)
		each(replicasOf(f, "1"), (*fleet.Machine).Kill, (*fleet.Machine).Start)
		users.wantWellWithin(20 * time.Second)
		wantKeys(f, 3, 2)
	})
}

// One shard's break puts a key in use just as another has lost power for good, so a question may need a token under each of three keys.
func TestAQuestionKeepsATokenForEachOfTwoNewKeys(t *testing.T) {
	fleet.Run(t, fleet.Options{Size: topology.Size{Shards: 2}}, func(f *fleet.Fleet) {
		users := newCrowd(f)
		defer users.stop()
		users.excuseVisits(issuerVisit)
		each(f.Machines(mtls.Ledger), (*fleet.Machine).PowerOff)
		each(replicasOf(f, "1"), (*fleet.Machine).Start)
		users.wantWellWithin(20 * time.Second)
	})
}

func TestABreakBesideAPausedIssuerCostsTenSeconds(t *testing.T) {
	fleet.Run(t, fleet.Options{}, func(f *fleet.Fleet) {
		users := newCrowd(f)
		defer users.stop()
		defer f.Machines(mtls.Issuer)[0].Pause()()
		each(f.Machines(mtls.Ledger), (*fleet.Machine).Wipe, (*fleet.Machine).Start)
		users.wantWellWithin(10 * time.Second)
		wantKeys(f, 2, 1)
	})
}

func TestABreakBesideALostLeaderCostsTenSeconds(t *testing.T) {
	fleet.Run(t, fleet.Options{Size: topology.Size{Shards: 2}}, func(f *fleet.Fleet) {
		users := newCrowd(f)
		defer users.stop()
		f.Leader().PowerOff()
		each(replicasOf(f, "1"), (*fleet.Machine).PowerOff, (*fleet.Machine).Start)
		users.wantWellWithin(10 * time.Second)
		wantKeys(f, 2, 1)
	})
}

func TestABreakBesideAReplicaThatIsLongDeadCostsTenSeconds(t *testing.T) {
	fleet.Run(t, fleet.Options{Size: topology.Size{Shards: 2}}, func(f *fleet.Fleet) {
		users, shard := newCrowd(f), replicasOf(f, "0")
		defer users.stop()
		shard[2].PowerOff()
		time.Sleep(15 * time.Second)
		each(shard[:1], (*fleet.Machine).PowerOff, (*fleet.Machine).Start)
		users.wantWellWithin(10 * time.Second)
		wantKeys(f, 2, 1)
	})
}

func TestARegionGoesOnPastEachOfItsShardsInTurn(t *testing.T) {
	pools := []topology.PoolPlan{{Name: "eu", Models: []string{"eu"}, Region: "eu", Nodes: 3}, {Name: "us", Models: []string{"us"}, Region: "us", Nodes: 3}}
	fleet.Run(t, fleet.Options{Size: topology.Size{Shards: 2}, Pools: pools}, func(f *fleet.Fleet) {
		eu, us := newCrowdOf(f, "eu"), newCrowdOf(f, "us") // on shards 0 and 1, and 2 and 3
		defer eu.stop()
		defer us.stop()
		us.excuseVisits(issuerVisit)
		each(replicasOf(f, "2"), (*fleet.Machine).PowerOff)
		us.wantWellWithin(20 * time.Second)
		wantKeys(f, 2, 1)

		// The other region's break must not bring the stopped shard back.
		us.excuseVisits(issuerVisit)
		each(replicasOf(f, "0"), (*fleet.Machine).Kill, (*fleet.Machine).Start)
		us.wantWellWithin(10 * time.Second)
		wantKeys(f, 3, 2)

		us.excuseVisits(issuerVisit)
		each(replicasOf(f, "3"), (*fleet.Machine).PowerOff)
		each(replicasOf(f, "2"), (*fleet.Machine).Start)
		us.wantWellWithin(20 * time.Second)
		wantKeys(f, 4, 3)
	})
}
