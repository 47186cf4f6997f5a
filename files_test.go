package blindlot_test

import (
	"encoding/json"
	"os"
	"testing"

	"larchmere.example/blindlot"
)

func fixture(f *testing.F, name string) []byte {
	data, err := os.ReadFile("testdata/v1/" + name)
	if err != nil {
		f.Fatal(err)
	}
	return data
}

// A configuration is refused with a typed error, or is one that a receipt can be checked against.
func FuzzParseConfig(f *testing.F) {
	var receipt blindlot.Receipt
	json.Unmarshal(fixture(f, "receipt.json"), &receipt)
	f.Add(fixture(f, "device.json"))
	f.Fuzz(func(t *testing.T, data []byte) {
		cfg, err := blindlot.ParseConfig(data)
		if err != nil {
			if blindlot.CodeOf(err) != blindlot.InvalidConfig {
				t.Errorf("refused with %v", err)
			}
		} else if err := receipt.Verify(cfg); err != nil && !blindlot.CodeOf(err).Refusal() {
			t.Errorf("the receipt failed with %v", err)
		}
	})
}

// No change to a receipt makes it prove anything else.
func FuzzReceipt(f *testing.F) {
	cfg, err := blindlot.ParseConfig(fixture(f, "device.json"))
	if err != nil {
		f.Fatal(err)
	}
	var genuine blindlot.Receipt
	json.Unmarshal(fixture(f, "receipt.json"), &genuine)
	f.Add(genuine.Seat, genuine.View, genuine.Bundle)
	f.Fuzz(func(t *testing.T, seat uint32, view, bundle []byte) {
		r := genuine
		r.Seat, r.View, r.Bundle = seat, view, bundle
		if err := r.Verify(cfg); err == nil && (seat != genuine.Seat || string(bundle) != string(genuine.Bundle)) {
			t.Errorf("seat %d with the bundle %x was accepted", seat, bundle)
		} else if err != nil && !blindlot.CodeOf(err).Refusal() {
			t.Errorf("it failed with %v", err)
		}
	})
}
