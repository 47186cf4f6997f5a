package view_test

import (
	"bytes"
	"errors"
	"testing"

	"larchmere.example/blindlot/internal/operator/platform/simvendor"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/attest/attester"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/enrolments"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
)

func forEachKind(t *testing.T, test func(*testing.T, *viewtest.Fleet)) {
	for _, kind := range []evidence.Kind{evidence.SEVSNP, evidence.TDX} {
		t.Run(kind.String(), func(t *testing.T) {
			f := viewtest.NewFleet(4, start)
			f.DemandHardware(kind)
			test(t, f)
		})
	}
}

func TestEachFaultOfHardwareIsRefusedWithItsOwnReason(t *testing.T) {
	stranger := simvendor.New(start)
	forEachKind(t, func(t *testing.T, f *viewtest.Fleet) {
		const seat = 1
		quote, key, cert, honest := f.Quote(seat, nodeKey, start), f.SeatKey(seat), f.Certificate(seat), f.Machine(seat)
		on := func(change func(*simvendor.Machine)) []byte {
			m := honest
			change(&m)
			return f.SignOn(m, quote)
		}
		with := func(cert attest.Certificate, report attester.Reporter) []byte {
			bundle, err := attester.HardwareBundle(key, cert, quote, report)
			if err != nil {
				t.Fatal(err)
			}
			return bundle
		}
		earlier, _ := attest.ParseBundle(f.Bundle(seat, bytes.Repeat([]byte{9}, len(nodeKey)), start))
		renamed, other := cert, simvendor.Public().Reporter(f.Machine(2))
		renamed.Chip = f.Machine(2).ID()
		for name, c := range map[string]struct {
			bundle []byte
			want   error
		}{
			"no fault":               {f.Sign(quote), nil},
			"a later patch":          {on(func(m *simvendor.Machine) { m.Patch++ }), nil},
			"another seat's chip":    {with(cert, other), view.WrongChip},
			"debugging":              {on(func(m *simvendor.Machine) { m.Debug = true }), view.Debuggable},
			"no chip":                {on(func(m *simvendor.Machine) { m.Chip = 0 }), view.NoChip},
			"an old patch":           {on(func(m *simvendor.Machine) { m.Patch-- }), view.OldPatch},
			"another image":          {on(func(m *simvendor.Machine) { m.Image++ }), view.WrongImage},
			"an old report":          {with(cert, func([64]byte) (attest.Evidence, error) { return earlier.Evidence, nil }), view.OldReport},
			"a bundle of version 1":  {key.Bundle(cert.Certificate, quote), view.NoReport},
			"an empty report":        {with(cert, func([64]byte) (attest.Evidence, error) { return attest.Evidence{}, nil }), view.NoReport},
			"another vendor":         {with(cert, stranger.Reporter(honest)), view.NotGenuine},
			"a chip never certified": {with(renamed, other), view.Uncertified},
		} {
			v := f.Verified(start)
			r, err := v.Admit(seat, c.bundle, start)
			proof, receiptErr := view.CheckReceipt(f.Root, v.Memory().Marshal(), seat, c.bundle, start)
			if !errors.Is(err, c.want) || !errors.Is(receiptErr, c.want) || (r == nil) == (c.want == nil) {
				t.Errorf("%s: got %v, and %v for its receipt; want %v", name, err, receiptErr, c.want)
			} else if c.want == nil && (r.Chip() != honest.ID() || proof.Chip != honest.ID()) {
				t.Errorf("%s: the chip is %s, and %s in the receipt", name, r.Chip(), proof.Chip)
			}
		}
	})
}

func TestAStricterApprovalEndsARecipient(t *testing.T) {
	forEachKind(t, func(t *testing.T, f *viewtest.Fleet) {
		r, patched, rebuilt := f.Recipient(0, nodeKey, start), f.Machine(0), f.Machine(0)
		patched.Patch++
		rebuilt.Image++
		wider := simvendor.Public().Terms(f.Machine(0))
		wider.Images = append(wider.Images, simvendor.Public().Terms(rebuilt).Images...)
		for _, c := range []struct {
			terms evidence.Terms
			want  error
		}{{wider, nil}, {simvendor.Public().Terms(rebuilt), view.WrongImage}, {wider, nil}, {evidence.Terms{Images: wider.Images, Floors: simvendor.Public().Terms(patched).Floors}, view.OldPatch}} {
			size := f.Log.Size()
			f.ApproveHardware(c.terms)
			v := f.Verified(start)
			if _, err := v.Renew(r, start); !errors.Is(err, c.want) || amend.WithdrawnSince(v.Manifest(), size) != (c.want != nil) {
				t.Errorf("got %v, want %v; open chats are told: %v", err, c.want, amend.WithdrawnSince(v.Manifest(), size))
			}
		}
	})
}

// The phone must fetch a view, and not blame the seat.
func TestAnImageThatIsNewerThanTheViewIsNews(t *testing.T) {
	forEachKind(t, func(t *testing.T, f *viewtest.Fleet) {
		old, rebuilt := f.Verified(start), f.Machine(0)
		rebuilt.Image++
		f.ApproveHardware(simvendor.Public().Terms(rebuilt))
		bundle := f.SignOn(rebuilt, f.Quote(0, nodeKey, start))
		if _, err := old.Admit(0, bundle, start); !errors.Is(err, view.Behind) {
			t.Errorf("under the old view: %v", err)
		}
		if _, err := f.Verified(start).Admit(0, bundle, start); err != nil {
			t.Error(err)
		}
	})
}

func TestNobodyCanMakeAPhoneAcceptLess(t *testing.T) {
	newFleet := func() *viewtest.Fleet {
		f := viewtest.NewFleet(4, start)
		f.DemandHardware(evidence.TDX)
		return f
	}
	verify := func(f *viewtest.Fleet) error {
		_, err := view.Verify(f.Root, view.Memory{}, prover.Marshal(f.Log.View(0, 1, start)), start)
		return err
	}
	f := newFleet()
	f.Log.Update(func(m *manifest.Manifest) {
		stripped := *m.Approval
		stripped.Annex, m.Approval = nil, &stripped
	})
	if err := verify(f); !errors.Is(err, view.Unapproved) {
		t.Errorf("without the annex: %v", err)
	}

	f = newFleet()
	f.Succeed(f.Root, func(next *trustroot.Root) { next.Hardware = false })
	if err := verify(f); !errors.Is(err, view.BadRoot) {
		t.Errorf("under a successor that demands nothing: %v", err)
	}

	f = newFleet()
	simulated := f.Root.Extensions
	f.Root.Extensions = nil
	if _, err := f.Verified(start).Admit(0, f.Bundle(0, nodeKey, start), start); !errors.Is(err, view.NotGenuine) {
		t.Errorf("a simulated chip in production: %v", err)
	}
	f.Succeed(f.Root, func(next *trustroot.Root) { next.Extensions = simulated })
	if err := verify(f); !errors.Is(err, view.BadRoot) {
		t.Errorf("under a successor that turns to the simulated vendor: %v", err)
	}
	drafting.SimulateVendor(f.Root, simvendor.Public().PublicKeys())
	if f.Root.Validate() == nil || f.Root.Vendors().IntelPlatform != nil {
		t.Error("a production root takes the simulated vendor")
	}
}

func TestAFleetBeginsToDemandHardware(t *testing.T) {
	forEachKind(t, func(t *testing.T, f *viewtest.Fleet) {
		f.Root.Hardware = false
		r, err := f.Verified(start).Admit(0, f.SeatKey(0).Bundle(f.Certificate(0).Certificate, f.Quote(0, nodeKey, start)), start)
		if err != nil || r.Chip() != (evidence.Chip{}) || f.Recipient(0, nodeKey, start).Chip() != (evidence.Chip{}) {
			t.Fatalf("before the demand, a seat must serve and no chip be named: %v", err)
		}
		f.Succeed(f.Root, func(next *trustroot.Root) { next.Hardware = true })
		if _, err := f.Verified(start).Renew(r, start); !errors.Is(err, view.NoReport) {
			t.Errorf("the bundle from before: %v", err)
		}
		if chip := f.Recipient(0, nodeKey, start).Chip(); chip != f.Machine(0).ID() {
			t.Errorf("the chip is %q", chip)
		}
	})
}

// BenchmarkAdmit shows what evidence adds on the phone. AMD's real key is larger than the simulated one: see evidence.BenchmarkVerify.
func BenchmarkAdmit(b *testing.B) {
	for name, kind := range map[string]evidence.Kind{"sealed-key": 0, "sev-snp": evidence.SEVSNP, "tdx": evidence.TDX} {
		b.Run(name, func(b *testing.B) {
			f := viewtest.NewFleet(4, start)
			if kind != 0 {
				f.DemandHardware(kind)
			}
			v, bundle := f.Verified(start), f.Bundle(0, nodeKey, start)
			b.ReportAllocs()
			for b.Loop() {
				if _, err := v.Admit(0, bundle, start); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(bundle)), "bytes")
		})
	}
}

func TestAPhoneAcceptsOnlyAChipThatTheLogNames(t *testing.T) {
	forEachKind(t, func(t *testing.T, f *viewtest.Fleet) {
		drafting.DemandLoggedChips(f.Root)
		honest, other := f.Machine(1), f.Machine(20)
		second := f.Authority.Enrol(f.Certificate(1), other.ID())
		admit := func(c attest.Certificate, m simvendor.Machine, proof []byte) (*view.Recipient, error) {
			q := f.Quote(1, nodeKey, start)
			q.ChipProof, q.GPUs = proof, attest.GPUDigest{1}
			bundle, err := attester.HardwareBundle(f.SeatKey(1), c, q, simvendor.Public().Reporter(m))
			if err != nil {
				t.Fatal(err)
			}
			return f.Verified(start).Admit(1, bundle, start)
		}
		logged := f.Enrol(f.Certificate(0), f.Certificate(1), f.Certificate(2))
		proof := enrolments.Prove(logged, f.Certificate(1))
		for name, forged := range map[string][]byte{
			"no proof": nil, "the honest chip's proof": proof, "a cut proof": proof[:len(proof)-1],
			"a proof in an entry that is not logged": enrolments.Prove(&logentry.Enrolment{Certificates: []attest.Certificate{second}}, second),
		} {
			if _, err := admit(second, other, forged); !errors.Is(err, view.UnloggedChip) {
				t.Errorf("a second certificate with %s: %v", name, err)
			}
		}
		r, err := admit(f.Certificate(1), honest, proof)
		if err != nil {
			t.Fatal(err)
		}
		f.Enrol(f.Certificate(3))
		if _, err := f.Verified(start).Renew(r, start); err != nil {
			t.Errorf("after another seat's enrolment: %v", err)
		}
		f.Log.Update(func(m *manifest.Manifest) { enrolments.Set(m, enrolments.In(m)[1:]) })
		if _, err := f.Verified(start).Renew(r, start); !errors.Is(err, view.UnloggedChip) {
			t.Errorf("once its entry is no longer listed: %v", err)
		}
	})
}
