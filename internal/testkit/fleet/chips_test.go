package fleet_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest/enrolments"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
	"larchmere.example/blindlot/internal/verify/view"
)

// listed asks a question, and returns the enrolments of its view and the proof in its bundle.
func listed(f *fleet.Fleet, p *fleet.Phone) (records enrolments.Records, proof []byte) {
	answer := p.MustAsk()
	root, err := rootfile.Load(f.Folder.Device())
	f.Must(err)
	memory, err := view.ParseMemory(answer.Receipt.View)
	f.Must(err)
	v, err := memory.Resume(root, answer.Receipt.SealedAt)
	f.Must(err)
	bundle, err := attest.ParseBundle(answer.Receipt.Bundle)
	f.Must(err)
	if !v.Root().DemandsLoggedChips() {
		f.T.Fatal("the trust root demands no proof")
	}
	return enrolments.In(v.Manifest()), bundle.Quote.ChipProof
}

func TestSeatsProveTheirChipsThroughEnrolmentsAndWithoutTheLog(t *testing.T) {
	const seats = 4
	onChips := fleet.Options{Size: topology.Size{Seats: seats, Platforms: seats}, Edit: func(t *topology.Topology) { t.SimulateHardware(evidence.TDX) }}
	fleet.Run(t, onChips, func(f *fleet.Fleet) {
		var paid atomic.Int32
		phone := f.NewPhone(fleet.PhoneOptions{Watcher: countPaid(&paid)})
		if records, proof := listed(f, phone); len(records) != 1 || len(proof) == 0 {
			t.Fatalf("the manifest lists %v, and the proof is %x", records, proof)
		}

		for seat := uint32(seats); seat < seats+2; seat++ {
			name := fmt.Sprint("platform-new-", seat)
			f.Topology.Machines = append(f.Topology.Machines, topology.Machine{Name: name, Role: mtls.Platform, Zone: topology.ZoneName(1), Seats: topology.Seats{seat}})
			f.Provision()
			f.Machine(name).Start()
			time.Sleep(30 * time.Second) // Its node waits for the enrolment.
			added := []attest.Seat{attest.Seat(seat)}
			_, err := f.Operator.SetSeats(f.Desk(fleet.OrderLimit), api.SeatOrder{Action: api.Add, Seats: added})
			f.Must(err, fleet.Await(10*time.Second, func() error { return f.Operator.Amend(f.Desk(fleet.OrderLimit), api.AddSeats("", added).Apply) }))
			for range 10 {
				phone.MustAsk()
				time.Sleep(time.Second)
			}
		}
		f.AwaitHealthy(time.Minute)
		records, _ := listed(f, phone)
		if live := records.Live(time.Now().Add(3 * time.Hour)); len(live) != 1 || live[0].Seats.Len() != seats+2 || paid.Load() > 0 {
			t.Errorf("after %d redraws, the manifest lists %v", paid.Load(), records)
		}

		for _, m := range f.Machines(mtls.Log) {
			m.Kill()
		}
		for _, m := range f.Machines(mtls.Platform) {
			m.Kill()
			m.Start()
		}
		time.Sleep(30 * time.Second)
		phone.MustAsk()
	})
}
