package summed_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"larchmere.example/blindlot/internal/base/durable/summed"
)

func TestAnyDamageToASummedFileIsFound(t *testing.T) {
	// The sum is CRC-32C's published check value. Stored files have this form, so it must not change.
	const data, file = "123456789", "123456789\ne3069283\n"
	path := filepath.Join(t.TempDir(), "f")
	if err := summed.Write(path, []byte(data), 0o600); err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(path); string(got) != file {
		t.Fatalf("wrote %q, %v", got, err)
	}
	if got, err := summed.Read(path); string(got) != data || err != nil {
		t.Fatalf("read %q, %v", got, err)
	}
	for bit := range 8 * len(file) {
		flipped := []byte(file)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, damaged := range [][]byte{flipped, []byte(file[:bit/8])} {
			if err := os.WriteFile(path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			if got, err := summed.Read(path); got != nil || !errors.Is(err, summed.ErrDamaged) {
				t.Errorf("%q gave %q, %v", damaged, got, err)
			}
		}
	}
}
