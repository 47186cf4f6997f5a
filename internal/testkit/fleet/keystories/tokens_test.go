package keystories_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/testkit/fleet"
)

// The wallets still hold tokens of the key before, so a refusal of one is no sign that the key after the break has come.
func TestABreakSoonAfterARotationFailsNoQuestionThatHasTwoAttempts(t *testing.T) {
	const phones = 30
	fleet.Run(t, fleet.Options{Edit: agedKeys, Size: topology.Size{Shards: 2}}, func(f *fleet.Fleet) {
		var all []*fleet.Phone
		for range phones {
			all = append(all, f.NewPhone(fleet.PhoneOptions{}))
			all[len(all)-1].MustAsk()
		}
		rotate(f)
		time.Sleep(10 * time.Second)
		for _, m := range shardOf(f, 1) {
			m.Kill()
		}
		time.Sleep(time.Second)
		var asking sync.WaitGroup
		for i, p := range all {
			asking.Go(func() {
				ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
				defer cancel()
				if _, err := p.Ask(ctx, client.Question{Body: fmt.Append(nil, "in the break ", i), MaxAttempts: 2}); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(4 * time.Second)
		for _, m := range shardOf(f, 1) {
			m.Start()
		}
		asking.Wait()
	})
}

func TestAPhoneWithItsLastTokenOnAStoppedShardWaitsInItsRegionForTheNextKey(t *testing.T) {
	const phones = 16
	fleet.Run(t, fleet.Options{Size: topology.Size{Shards: 2}, Pools: regionsOf("eu", "us")}, func(f *fleet.Fleet) {
		var paid atomic.Int32
		watcher := &client.Watcher{Draw: func(_ context.Context, d client.Draw) {
			if d.Kind == client.Paid {
				paid.Add(1)
			}
		}}
		var all []*fleet.Phone
		for range phones {
			all = append(all, f.NewPhone(fleet.PhoneOptions{Watcher: watcher}))
			all[len(all)-1].MustAsk()
		}
		for _, m := range shardOf(f, 1) {
			m.Kill()
		}
		var asking sync.WaitGroup
		for _, p := range all {
			f.Must(device.Update(context.Background(), p.Storage, func(st *device.State) error {
				st.Wallet.Tokens = st.Wallet.Tokens[:1]
				return nil
			}))
			asking.Go(func() {
				if answer, err := p.AskNew(""); err != nil || answer.Pool != "eu" {
					t.Errorf("the answer is %+v: %v", answer, err)
				}
			})
		}
		if asking.Wait(); paid.Load() > 0 {
			t.Errorf("%d redraws were paid", paid.Load())
		}
	})
}

func TestAPhoneGivesUpAnEarlierKeysTokenWhoseRetiringShardHasStopped(t *testing.T) {
	edit := func(top *topology.Topology) { agedKeys(top); top.Controller.Shards = []uint16{0} }
	fleet.Run(t, fleet.Options{Edit: edit, Size: topology.Size{Shards: 2}}, func(f *fleet.Fleet) {
		phone := f.NewPhone(fleet.PhoneOptions{})
		// The day's quota lies on the old shard too, so the phone must have its reserve for the next key before that stops.
		f.Must(fleet.Await(10*time.Minute, func() error {
			phone.MustAsk()
			time.Sleep(10 * time.Second)
			return device.Update(context.Background(), phone.Storage, func(st *device.State) error {
				has := func(epoch uint32) bool {
					return slices.ContainsFunc(st.Wallet.Tokens, func(t device.Token) bool { return t.Epoch == epoch })
				}
				if !has(1) || !has(2) {
					return errors.New("the wallet lacks the tokens of one key")
				}
				return nil
			})
		}))
		f.UseShards(1)
		time.Sleep(10 * time.Second)
		rotate(f)
		awaitTokenEpoch(f, 2, 10*time.Second)
		for _, m := range shardOf(f, 0) {
			m.Stop()
		}
		time.Sleep(5 * time.Second)
		phone.MustAsk()
	})
}
