package unpack

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
)

func TestLingerIsOneByteOfSecondsWithinTheNodesBound(t *testing.T) {
	if got := layout.Linger(90 * time.Second); got != (bhttp.Field{Name: "blindlot-linger", Value: "Wg"}) {
		t.Errorf("the field is %v", got)
	}
	if _, err := Linger(bhttp.Fields{layout.Linger(0), layout.Linger(0)}); err == nil {
		t.Error("a repeated field was accepted")
	}
	for value, want := range map[string]time.Duration{"Wg": 90 * time.Second, "_w": 2 * time.Minute, "WgA": 0, "?": 0} {
		if got, err := Linger(bhttp.Fields{{Name: "blindlot-linger", Value: value}}); got != want || (err != nil) != (want == 0) {
			t.Errorf("%q gave %v, %v", value, got, err)
		}
	}
}
