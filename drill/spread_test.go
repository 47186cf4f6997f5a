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

func TestLoadFollowsSpeedAndTheProbesShare(t *testing.T) {
	const refetches = 10001
	w, err := workload.Load("../workloads/phones.json")
	if err != nil {
		t.Fatal(err)
	}
	plan, _ := w.At("small")
	plan.Scale.RefetchDevices = refetches
	l := &Layout{Hosts: make([]Host, 4)}
	split := Split{Real: []Player{{"0", 9}}, Light: []Player{{"1", 5}, {"2", 2}, {"3", 3}}, Probes: 0.2, Shares: 8}
	if err := l.split(plan, split, func(name string) *Host { return &l.Hosts[name[0]-'0'] }); err != nil {
		t.Fatal(err)
	}
	made := 0
	for i, want := range []float64{0.2, 0.4, 0.16, 0.24} {
		part := 0.0
		for _, index := range l.Hosts[i].Shares {
			share := l.share(index)
			part += share.Part()
			made += len(slices.Collect(plan.Refetches(plan.Rand("", index), workload.Event{OverS: 10}, share)))
			if share.Light() != (i > 0) {
				t.Errorf("share %d, on host %d, is of the wrong kind", index, i)
			}
		}
		if math.Abs(part-want) > 1e-9 {
			t.Errorf("host %d gets %v of the load, want %v", i, part, want)
		}
	}
	if made != refetches || l.shares() != split.Shares {
		t.Errorf("%d shares make %d refetches of %d", l.shares(), made, refetches)
	}
}

func TestLargeQuestionsAndStreamedAnswersGetMoreProcesses(t *testing.T) {
	w, err := workload.Load("../workloads/peak.json")
	if err != nil {
		t.Fatal(err)
	}
	plan, _ := w.At("one_machine")
	usual := sharesFor(plan, 1)
	if n := sharesFor(plan, 4); plan.PeakRate()*4/float64(n) > 500 {
		t.Errorf("%d processes would each get more streamed answers than a core can read", n)
	}
	light := processesFor(plan, 4, true)
	for i := range plan.Kinds {
		plan.Kinds[i].Share = 1.0 / 3 // one of them is photos
	}
	if heavy := processesFor(plan, 4, true); plan.PeakRate()*4/float64(light) > 800 || 2*heavy < 3*light {
		t.Errorf("light phones get %d processes, and %d with photos", light, heavy)
	}
	if heavy := sharesFor(plan, 1); heavy < 2*usual {
		t.Errorf("%d processes for seven times the bytes of %d", heavy, usual)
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
