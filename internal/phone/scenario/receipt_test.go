package scenario

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

func TestReceipt(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		data, _ := json.Marshal(p.answer("q").Receipt)
		time.Sleep(1000 * time.Hour)
		cfg, _ := blindlot.ParseConfig(f.Config())
		foreign, _ := blindlot.ParseConfig(fabrictest.New(t, 20).Config())
		check := func(cfg *blindlot.Config, change func(*blindlot.Receipt)) error {
			var r blindlot.Receipt
			json.Unmarshal(data, &r)
			change(&r)
			return r.Verify(cfg)
		}
		if err := check(cfg, func(*blindlot.Receipt) {}); err != nil {
			t.Fatal(err)
		}
		if check(foreign, func(*blindlot.Receipt) {}) == nil {
			t.Error("it holds for another fleet")
		}
		for name, change := range map[string]func(*blindlot.Receipt){
			"version":     func(r *blindlot.Receipt) { r.Version++ },
			"seat":        func(r *blindlot.Receipt) { r.Seat ^= 1 },
			"measurement": func(r *blindlot.Receipt) { r.Measurement = strings.Repeat("0", 64) },
			"checkpoint":  func(r *blindlot.Receipt) { r.Checkpoint.Size++ },
			"time":        func(r *blindlot.Receipt) { r.SealedAt = time.Now() },
			"view":        func(r *blindlot.Receipt) { r.View[20] ^= 1 },
			"no view":     func(r *blindlot.Receipt) { r.View = nil },
			"bundle":      func(r *blindlot.Receipt) { r.Bundle[len(r.Bundle)/2] ^= 1 },
		} {
			if err := check(cfg, change); !blindlot.CodeOf(err).Refusal() {
				t.Errorf("with a changed %s: %v", name, err)
			}
		}
	})
}

func TestAReceiptCannotNameATrustRootThatWasNeverLogged(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		successor := func(floor int) []byte {
			f.Succeed(f.Root, func(next *trustroot.Root) { next.MinLiveSeats = floor })
			entries, _ := f.Log.Contents()
			return entries[len(entries)-2]
		}
		cfg, _ := blindlot.ParseConfig(f.Config())
		logged := successor(15)
		r := *p.answer("q").Receipt
		if err := r.Verify(cfg); err != nil {
			t.Fatal(err)
		}
		// This one is logged too late for the receipt's checkpoint.
		r.View = bytes.Replace(r.View, logged, successor(14), 1)
		if err := r.Verify(cfg); !errors.Is(err, blindlot.UntrustedLog) {
			t.Errorf("got %v", err)
		}
	})
}

// A view of version 1 is a later one with another first byte, and no serial or keys' debt, so anyone can make it.
func TestAReceiptCannotChooseToSkipItsApproval(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		r := *p.answer("q").Receipt
		key := f.Log.Manifest().Token
		paying := sha256.Sum256(append(binary.BigEndian.AppendUint32(nil, key.Epoch), key.Key...))
		before, after, _ := bytes.Cut(r.View, paying[:])
		r.View = slices.Concat([]byte{1}, before[1:], after[8:len(after)-4])
		cfg, _ := blindlot.ParseConfig(f.Config())
		if err := r.Verify(cfg); err != nil {
			t.Errorf("an old phone's receipt from an approved fleet: %v", err)
		}
		drafting.SetMinApprovalSerial(f.Root, f.Log.Manifest().Approval.Serial+1)
		cfg, _ = blindlot.ParseConfig(f.Config())
		if err := r.Verify(cfg); !errors.Is(err, blindlot.UntrustedLog) {
			t.Errorf("under an approval that the trust root refuses: %v", err)
		}
	})
}
