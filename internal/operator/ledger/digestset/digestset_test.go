package digestset

import (
	"math"
	"math/rand/v2"
	"testing"
)

func (s *Set) bytes() (n int) {
	for _, t := range s.tables {
		n += 8 * len(t.slots)
	}
	return n
}

func TestEachValueIsNewOnce(t *testing.T) {
	for _, reserve := range []int{0, 100, 50_000, 5_000_000} {
		var s Set
		values := []uint64{0, 1, math.MaxUint64, math.MaxUint64 - 1}
		for r := rand.New(rand.NewPCG(1, 2)); len(values) < 200_000; {
			values = append(values, r.Uint64())
		}
		for i, v := range values {
			if i == 3000 {
				s.Reserve(reserve)
			}
			if !s.Add(v) || s.Add(v) || s.Add(values[i/2]) {
				t.Fatalf("reserve %d: wrong answer at value %d", reserve, i)
			}
		}
		s.Warm(values)
		for _, v := range values {
			if s.Add(v) {
				t.Fatalf("reserve %d: %x was lost", reserve, v)
			}
		}
		if s.Len() != len(values) {
			t.Errorf("reserve %d: Len is %d, want %d", reserve, s.Len(), len(values))
		}
		if s.Free(); s.Len() != 0 || !s.Add(0) {
			t.Error("Free left members")
		}
	}
}

// Values that share their top bits all land in one table, which has to be mapped.
func TestOneTableGrowsAlone(t *testing.T) {
	var s Set
	defer s.Free()
	s.Reserve(2 * spreadAt)
	for _, want := range []bool{true, false} {
		r := rand.New(rand.NewPCG(3, 4))
		for range 100_000 {
			if s.Add(r.Uint64()>>tableBits) != want {
				t.Fatalf("Add is not %v", want)
			}
		}
	}
}

func BenchmarkAdd(b *testing.B) {
	var s Set
	defer s.Free()
	for b.Loop() {
		s.Add(rand.Uint64())
	}
	b.ReportMetric(float64(s.bytes())/float64(s.Len()), "bytes/member")
}
