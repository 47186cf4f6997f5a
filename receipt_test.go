package blindlot_test

import (
	"encoding/json"
	"errors"
	"os"
	"testing"

	"larchmere.example/blindlot"
)

// The files in testdata are never made again: every release must read them. Those in v1 are from before approvals.
func TestAVersion1ReceiptStillVerifies(t *testing.T) {
	for _, dir := range []string{"testdata/v1", "testdata/approved", "testdata/hardware"} {
		cfg, err := blindlot.LoadConfig(dir + "/device.json")
		if err != nil {
			t.Fatal(err)
		}
		data, err := os.ReadFile(dir + "/receipt.json")
		if err != nil {
			t.Fatal(err)
		}
		var r blindlot.Receipt
		if err := errors.Join(json.Unmarshal(data, &r), r.Verify(cfg)); err != nil {
			t.Errorf("%s: %v", dir, err)
		}
	}
}

func TestAReceiptWithNoApprovalFailsIfTheTrustRootAsksForOne(t *testing.T) {
	root, err := os.ReadFile("testdata/v1/device.json")
	data, err2 := os.ReadFile("testdata/v1/receipt.json")
	cfg, err3 := blindlot.ParseConfig(append([]byte(`{"extensions":{"min_approval_serial":1},`), root[1:]...))
	var r blindlot.Receipt
	if err := errors.Join(err, err2, err3, json.Unmarshal(data, &r)); err != nil {
		t.Fatal(err)
	}
	if err := r.Verify(cfg); !errors.Is(err, blindlot.UntrustedLog) {
		t.Errorf("got %v", err)
	}
}
