package load

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

var garbage []byte

func TestAskingForHugePagesTouchesOnlyWhatIsNeeded(t *testing.T) {
	peak := func() int {
		var usage unix.Rusage
		if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
			t.Fatal(err)
		}
		return int(usage.Maxrss) << 10
	}
	for size := 16 << 20; size <= 64<<20; size *= 2 { // the heap's free end has then been used
		garbage = make([]byte, size)
		garbage = nil
		runtime.GC()
	}
	const asked = 1 << 30
	before := peak()
	useHugePages(t.Context(), asked, 0)
	if grown := peak() - before; grown > asked/2 {
		t.Fatalf("%d MB were touched", grown>>20)
	}
}
