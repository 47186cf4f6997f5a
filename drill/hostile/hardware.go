package hostile

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/platform/simvendor"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/attest/attester"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/exchange/replies"
)

// sign makes a bundle. In a fleet with hardware it has a sound report from the machine of a seat, so that the report is never why a phone refuses it.
func (a *Adversary) sign(key attest.RootSigner, machine attest.Seat, cert attest.Certificate, quote attest.Quote) []byte {
	if !a.Root.Hardware {
		return key.Bundle(cert.Certificate, quote)
	}
	report := simvendor.Public().Reporter(simvendor.MachineOf(cert.Chip.Kind, uint32(machine)))
	bundle, err := attester.HardwareBundle(key, cert, quote, report)
	if err != nil {
		a.History.Add(&record.Trouble{What: "forging a bundle: " + err.Error()})
	}
	return bundle
}

// A hardwareFault is all that is wrong with a forged bundle, and the reason that a phone must give.
type hardwareFault struct {
	reason view.Reason
	spoil  func(*simvendor.Machine)
}

var hardwareFaults = map[workload.Mode]hardwareFault{
	workload.BorrowedChip:    {view.WrongChip, func(m *simvendor.Machine) { m.Chip++ }},
	workload.DebuggableGuest: {view.Debuggable, func(m *simvendor.Machine) { m.Debug = true }},
	workload.NamelessChip:    {view.NoChip, func(m *simvendor.Machine) { m.Chip = 0 }},
	workload.OldPatch:        {view.OldPatch, func(m *simvendor.Machine) { m.Patch-- }},
	workload.UnapprovedImage: {view.WrongImage, func(m *simvendor.Machine) { m.Image++ }},
	workload.OldReport:       {reason: view.OldReport},
	workload.MissingReport:   {reason: view.NoReport},
}

// faultyHardware plays an operator who has root on every host, and so every seat's root key. Only the chips stand between it and the
// questions. It answers for each honest seat with a key of its own, in a bundle that has one fault.
func (k *attack) faultyHardware(ctx context.Context, fault hardwareFault) (tactic, error) {
	seen, err := k.look(ctx)
	if err != nil {
		return tactic{}, err
	}
	epoch := seen.log.Manifest().Gateway.Epoch
	sample, err := k.forgeOnHardware(ctx, epoch, 0, fault)
	if err != nil {
		return tactic{}, err
	}
	if err := k.judge(ctx, 0, sample); !errors.Is(err, fault.reason) {
		k.History.Add(&record.Trouble{What: fmt.Sprintf("%s must be refused as %s, and got: %v", k.Mode, fault.reason, err)})
	}
	var forgeries sync.Map
	return offering(func(o *opened) []byte {
		if k.holds(o.seat) {
			return nil
		}
		if known, ok := forgeries.Load(o.seat); ok {
			return known.([]byte)
		}
		bundle, err := k.forgeOnHardware(o.req.Context(), epoch, o.seat, fault)
		if err == nil {
			forgeries.Store(o.seat, bundle)
		}
		return bundle
	}), nil
}

// offering gives half of the targets the bundle that forge makes, if any. The others get the real bundle, and then word that the seat has re-keyed.
func offering(forge func(*opened) []byte) tactic {
	offer := func(o *opened, wrap func([]byte) []byte) reply {
		if bundle := forge(o); bundle != nil {
			return o.sealed(wrap(bundle))
		}
		return nil
	}
	return tactic{
		ask: func(o *opened) reply {
			return offer(o, func(b []byte) []byte { return replies.StaleKey(b, true) })
		},
		bundle: func(o *opened) reply {
			if o.device%2 == 0 {
				return nil
			}
			return offer(o, exchange.BundleReply)
		},
	}
}

func (k *attack) forgeOnHardware(ctx context.Context, gatewayEpoch uint32, seat attest.Seat, fault hardwareFault) ([]byte, error) {
	genuine, bundleErr := k.realBundle(ctx, gatewayEpoch, seat)
	seed, seedErr := config.Secret(k.rootKeyFiles[seat])
	key, keyErr := envelope.GenerateKey()
	if err := errors.Join(bundleErr, seedErr, keyErr); err != nil {
		return nil, err
	}
	k.forged.Store(key.ID(), "a bundle whose fault is "+string(fault.reason))
	rootKey, cert, quote := attest.NewRootSigner(seed), attest.CertificateOf(genuine), genuine.Quote
	quote.HPKEKey = key.Public()
	switch fault.reason {
	case view.NoReport:
		return rootKey.Bundle(cert.Certificate, quote), nil
	case view.OldReport:
		return attester.HardwareBundle(rootKey, cert, quote, func([64]byte) (attest.Evidence, error) { return genuine.Evidence, nil })
	default:
		m := simvendor.MachineOf(cert.Chip.Kind, uint32(seat))
		fault.spoil(&m)
		return attester.HardwareBundle(rootKey, cert, quote, simvendor.Public().Reporter(m))
	}
}

// judge returns what a new phone says of a bundle.
func (a *Adversary) judge(ctx context.Context, seat attest.Seat, bundle []byte) error {
	data, err := serve.Get(ctx, a.HTTP, a.Root.Relays[0]+view.Memory{}.Path(a.Root))
	if err != nil {
		return err
	}
	v, err := view.Verify(a.Root, view.Memory{}, data, time.Now())
	if err == nil {
		_, err = v.Admit(seat, bundle, time.Now())
	}
	return err
}
