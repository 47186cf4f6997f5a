package scenario_test

import (
	"context"
	"maps"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/testkit/simdisk"
)

// A backedUp is a device's storage that can be copied.
type backedUp struct {
	sync.Mutex
	records map[string][]byte
}

func (s *backedUp) Lock() error                         { s.Mutex.Lock(); return nil }
func (s *backedUp) Unlock() error                       { s.Mutex.Unlock(); return nil }
func (s *backedUp) Load(name string) ([]byte, error)    { return s.records[name], nil }
func (s *backedUp) Save(name string, data []byte) error { s.records[name] = data; return nil }

func (s *backedUp) clone() *backedUp {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	return &backedUp{records: maps.Clone(s.records)}
}

// The snapshots hold seals that agree. A copy of a phone from that time offers its tokens again.
func TestALedgerAndItsSpendersOnOldDisksAcceptNothingTwiceAndAnswerInTenSeconds(t *testing.T) {
	fleet.Run(t, fleet.Options{Size: topology.Size{Shards: 2}}, func(f *fleet.Fleet) {
		accepted, offeredAgain := map[[32]byte]bool{}, 0
		watcher := &call.Watcher{Outcome: func(_ context.Context, o call.Outcome) {
			if digest := o.Seal.TokenDigest; !accepted[digest] {
				accepted[digest] = o.Started
			} else if offeredAgain++; o.Started {
				t.Error("a token was accepted twice")
			}
		}}
		storage := &backedUp{records: map[string][]byte{}}
		phone := f.NewPhone(fleet.PhoneOptions{Storage: storage, Watcher: watcher})
		phone.MustAsk()

		servers, images := f.Machines(mtls.Ledger, mtls.Gateway, mtls.Issuer), map[*fleet.Machine]*simdisk.Image{}
		each(f.Machines(mtls.Ledger), (*fleet.Machine).Stop)
		each(servers, func(m *fleet.Machine) { images[m] = m.Snapshot() }, (*fleet.Machine).Start)
		f.AwaitHealthy(10 * time.Second)
		users, twin := newCrowd(f), f.NewPhone(fleet.PhoneOptions{Storage: storage.clone(), Watcher: watcher})
		defer users.stop()
		for range 4 {
			phone.MustAsk()
		}

		twin.Prepare(t.Context()) // It then pays at once, and does not first wait for a gateway that is ready.
		time.Sleep(time.Second)
		each(servers, func(m *fleet.Machine) { m.Restore(images[m]) }, (*fleet.Machine).Start)
		var replay sync.WaitGroup
		replay.Go(func() {
			if _, err := twin.AskNew(""); err != nil || offeredAgain == 0 {
				t.Errorf("the copy offered %d spent tokens: %v", offeredAgain, err)
			}
		})
		users.wantWellWithin(10 * time.Second)
		replay.Wait()
		wantKeys(f, 2, 1)
	})
}
