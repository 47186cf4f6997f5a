package fleet_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
)

// The folders' certificates end three minutes into the story, and no folder but the witnesses' is ever written again.
func TestServersFetchRenewalsAndOutliveTheirFolders(t *testing.T) {
	if testing.Short() {
		t.Skip("plays five minutes of a fleet")
	}
	const expiry = "blindlot_certificate_expiry_timestamp_seconds"
	short := func(top *topology.Topology) { top.CertificateLife = config.Duration(3 * time.Minute) }
	fleet.Run(t, fleet.Options{Edit: short, Size: topology.Size{Gateways: 4}}, func(f *fleet.Fleet) {
		removed, off, replica := f.Machine("gateway-4"), f.Machine("gateway-1"), f.Machine("log-1")
		firstEnd := time.Unix(int64(removed.Metric(expiry)), 0)
		f.Topology.Machines = slices.DeleteFunc(f.Topology.Machines, func(m topology.Machine) bool { return m.Name == removed.Name })
		f.Provision()
		off.Stop()
		replica.Stop()
		time.Sleep(20 * time.Second)

		ctx, stop := context.WithCancel(t.Context())
		var asking sync.WaitGroup
		asking.Go(func() {
			for sleep.For(ctx, 5*time.Second) == nil {
				if _, err := f.NewPhone(fleet.PhoneOptions{}).AskNew(""); err != nil {
					t.Error(err)
				}
			}
		})
		f.Topology.CertificateLife = config.Duration(time.Hour)
		f.Must(f.Renew())
		for _, w := range f.Machines(mtls.Witness) {
			f.Must(provision.Machines(f.Folder, f.Topology, provision.Party(w.Name), provision.Options{RenewAll: true}))
		}
		time.Sleep(time.Until(firstEnd) + 10*time.Second)
		stop()
		asking.Wait()

		if removed.Metric(expiry) != float64(firstEnd.Unix()) {
			t.Error("the removed gateway got a renewal")
		}
		removed.Kill()
		staying := slices.DeleteFunc(f.Machines(), func(m *fleet.Machine) bool { return m == removed })
		serves := func() {
			t.Helper()
			f.Must(fleet.Await(2*time.Minute, func() (err error) {
				for _, m := range staying {
					err = errors.Join(err, m.Ready())
				}
				_, askErr := f.NewPhone(fleet.PhoneOptions{}).AskNew("")
				return errors.Join(err, askErr)
			}))
		}
		// These two missed the renewal, and their certificates have expired. Their connections to nodes are new.
		off.Start()
		replica.Start()
		f.Machine("gateway-2").Stop()
		f.Machine("gateway-3").Stop()
		f.Must(fleet.Await(time.Minute, off.Ready))
		f.Machine("gateway-2").Start()
		f.Machine("gateway-3").Start()
		serves()

		// Only the replica that missed the renewal is left to give it to machines with empty disks.
		time.Sleep(70 * time.Second)
		others := []*fleet.Machine{f.Machine("log-2"), f.Machine("log-3")}
		for _, m := range others {
			m.PowerOff()
		}
		for _, name := range []string{"relay-1", "issuer-1", "platform-1"} {
			m := f.Machine(name)
			m.Wipe()
			m.Start()
			time.Sleep(15 * time.Second)
			if m.Metric(expiry) < float64(time.Now().Unix()) {
				t.Errorf("%s has no renewal", name)
			}
		}
		for _, m := range others {
			m.Start()
		}
		serves()
		for _, m := range staying {
			if exits := m.Exits(); exits != nil {
				t.Errorf("%s exited: %v", m.Name, exits)
			}
		}
	})
}

func TestOneHungLogDiskHoldsUpNoRenewal(t *testing.T) {
	fleet.Run(t, fleet.Options{}, func(f *fleet.Fleet) {
		defer slices.DeleteFunc(f.Machines(mtls.Log), func(m *fleet.Machine) bool { return m == f.Leader() })[0].Disk.Hang()()
		began := time.Now()
		if f.Must(f.Renew()); time.Since(began) >= fleet.OrderLimit {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}
