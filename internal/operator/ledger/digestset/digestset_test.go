package digestset

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"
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
		for _, v := range values {
			if s.Add(v) {
				t.Fatalf("reserve %d: %x was lost", reserve, v)
			}
		}
		if s.Len() != len(values) {
			t.Errorf("reserve %d: Len is %d, want %d", reserve, s.Len(), len(values))
		}
		if s.Free(nil); s.Len() != 0 || !s.Add(0) {
			t.Error("Free left members")
		}
	}
}

// Values that share their top bits all land in one table, which has to be mapped.
func TestOneTableGrowsAlone(t *testing.T) {
	var s Set
	defer s.Free(nil)
	s.Reserve(2 * spreadAt)
	for _, want := range []bool{true, false} {
		r := rand.New(rand.NewPCG(3, 4))
		for range 100_000 {
			if s.Add(r.Uint64()>>partBits) != want {
				t.Fatalf("Add is not %v", want)
			}
		}
	}
}

func random(n int) []uint64 {
	values := make([]uint64, n)
	for i := range values {
		values[i] = rand.Uint64()
	}
	return values
}

func TestManyAtOnceAreNewOnceAndCanBeListed(t *testing.T) {
	for _, n := range []int{0, 100, spreadAt + 1, 300_000} {
		var s Set
		values := append(random(n), 0)
		first := s.AddAll(values[:n/3])
		added := append(first, s.AddAll(append(values, values...))...)
		var listed []uint64
		for i := 0; i < Parts; {
			var part []uint64
			part, i = s.Part(i)
			listed = append(listed, part...)
		}
		slices.Sort(values)
		slices.Sort(added)
		slices.Sort(listed)
		if !slices.Equal(added, values) || !slices.Equal(listed, values) || s.Len() != len(values) {
			t.Errorf("of %d values, %d were new and %d are listed, and Len is %d", len(values), len(added), len(listed), s.Len())
		}
		s.Free(nil)
	}
}

func TestALoaderLosesNothingHoweverManyComeAndWherever(t *testing.T) {
	for _, expected := range []int{0, 10_000, 100_000} {
		values := append(random(100_000), 0)
		for _, v := range random(5000) {
			values = append(values, v>>partBits) // all in one table
		}
		l := NewLoader(expected)
		var adders sync.WaitGroup
		for part := range slices.Chunk(append(values, values[:500]...), 7000) {
			adders.Go(func() { l.Add(part) })
		}
		adders.Wait()
		s := l.Finish()
		if s.Len() != len(values) || len(s.AddAll(values)) > 0 {
			t.Errorf("made for %d, it holds %d of %d values", expected, s.Len(), len(values))
		}
		s.Free(nil)
	}
}

// A set that grows from empty, as a day's epoch does, must not grow all its tables at once,
// and must let votes through between the tables that it frees.
func TestTablesGrowAndGoOneByOne(t *testing.T) {
	for _, members := range []int{50_000_000, 500_000_000} {
		bySize := map[int]int{}
		for i := range Parts {
			size := mapAt
			for size*3/4 <= members/Parts {
				size = inPages(nextSize(i, size))
			}
			bySize[size/pageSlots]++
		}
		if len(bySize) <= 2 || slices.Max(slices.Collect(maps.Values(bySize))) > Parts*2/len(bySize) {
			t.Errorf("with %d members, tables by their number of pages: %v", members, bySize)
		}
	}
	var s Set
	s.Reserve(Parts * mapAt)
	pauses := 0
	s.Free(func() { pauses++ })
	if pauses != Parts {
		t.Errorf("it paused %d times as it was freed", pauses)
	}
}

func BenchmarkAdd(b *testing.B) {
	var s Set
	defer s.Free(nil)
	for b.Loop() {
		s.Add(rand.Uint64())
	}
	b.ReportMetric(float64(s.bytes())/float64(s.Len()), "bytes/member")
}

// BenchmarkLongestPause grows a set to b.N members and frees it. A replica can serve between any two steps, so the longest one is its pause.
func BenchmarkLongestPause(b *testing.B) {
	var s Set
	var longest time.Duration
	last := time.Now()
	step := func() {
		now := time.Now()
		longest, last = max(longest, now.Sub(last)), now
	}
	for i := range b.N {
		s.Add(rand.Uint64())
		if i%64 == 0 { // a commit's worth
			step()
		}
	}
	b.ReportMetric(longest.Seconds()*1000, "ms/growing")
	longest, last = 0, time.Now()
	s.Free(step)
	b.ReportMetric(longest.Seconds()*1000, "ms/freeing")
}
