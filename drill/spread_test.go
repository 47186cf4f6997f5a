package drill

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/workload"
)

func TestLoadFollowsSpeed(t *testing.T) {
	speeds := []float64{5, 2, 3}
	const shares, refetches = 7, 10001
	l := &Layout{Hosts: []Host{{Shares: make([]int, shares)}}, Bounds: bounds(speeds, shares)}
	plan := &workload.Plan{Workload: new(workload.Workload), Scale: workload.Scale{RefetchDevices: refetches}}
	parts, made := make([]float64, len(speeds)), 0
	for i := range shares {
		parts[i%len(speeds)] += l.share(i).Part()
		made += len(slices.Collect(plan.Refetches(plan.Rand("", i), workload.Event{OverS: 10}, l.share(i))))
	}
	for i, part := range parts {
		if math.Abs(part-speeds[i]/10) > 1e-9 {
			t.Errorf("hosts with the speeds %v get %v of the load", speeds, parts)
		}
	}
	if made != refetches {
		t.Errorf("the shares make %d refetches of %d", made, refetches)
	}
}

// Shares ask at different times, and a node may be at any byte of a note when one does.
func TestNotebookKeepsUp(t *testing.T) {
	n := &notebook{dir: t.TempDir()}
	file, want := []byte(record.Header), map[int][]byte{}
	for i := range 6 {
		note := &record.Opened{Question: record.NewID(i%2, uint64(i+1)), At: time.Duration(1000 + i), Request: "POST"}
		file = record.Append(file, note)
		note.At -= 1000
		want[i%2] = record.Append(want[i%2], note)
	}
	for written := range len(file) + 1 {
		if err := os.WriteFile(filepath.Join(n.dir, "seat-0-1.history"), file[:written], 0o600); err != nil {
			t.Fatal(err)
		}
		for share, all := range want {
			got, err := n.of(share, new(Host), time.Unix(0, 1000))
			if err != nil || !bytes.HasPrefix(all, got) || written == len(file) && len(got) < len(all) {
				t.Fatalf("after %d bytes share %d has %x of %x: %v", written, share, got, all, err)
			}
		}
	}
}
