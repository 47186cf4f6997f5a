package gpu_test

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/gpu"
)

func TestARealReportMatchesItsOwnMeasurementsAndNoOtherDevices(t *testing.T) {
	counts := map[string]int{"hopper": 64, "hopper-cert-hold": 64, "blackwell": 64, "nvswitch": 31}
	devices, references := map[string]*gpu.Device{}, map[string]gpu.Reference{}
	for name, count := range counts {
		d, err := gpu.Verify(evidence.RealVendors().NVIDIA, load(t, name), now)
		if err != nil || len(d.Measurements) != count || d.IsSwitch() != (name == "nvswitch") {
			t.Fatalf("%s: got %v, %v", name, d, err)
		}
		devices[name], references[name] = d, gpu.Reference{}
		for index, value := range d.Measurements {
			references[name][index] = []gpu.Measurement{{1}, value}
		}
	}
	for name, d := range devices {
		for other, r := range references {
			data, _ := json.Marshal(gpu.References{GPUs: []gpu.Reference{{200: {{}}}, r}}) // No device has the first one's index.
			var read gpu.References
			if err := config.Decode("references", data, &read); err != nil {
				t.Fatal(err)
			}
			if err := d.Match(read.GPUs); (err == nil) != (name == other) || err != nil && !errors.Is(err, evidence.WrongImage) {
				t.Errorf("%s under the reference of %s: %v", name, other, err)
			}
		}
	}
}

func TestReferencesThatSayNothingAreRefused(t *testing.T) {
	one := `{"1": ["` + strings.Repeat("0a", 48) + `"]}`
	for text, sound := range map[string]bool{
		`{"gpus": [` + one + `]}`: true,
		`{"gpus": [` + one + `], "switches": [` + one + `], "switch_count": 4}`: true,
		`{}`:                          false,
		`{"gpus": [` + one + `, {}]}`: false,
		`{"gpus": [{"1": ["0a"]}]}`:   false,
		`{"gpus": [` + one + `], "switches": [` + one + `]}`: false,
		`{"gpus": [` + one + `], "switch_count": 4}`:         false,
	} {
		if err := config.Decode("references", []byte(text), new(gpu.References)); (err == nil) != sound {
			t.Errorf("%s: %v", text, err)
		}
	}
}
