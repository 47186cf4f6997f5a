package manifest_test

import (
	"bytes"
	"os"
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/manifest/signers"
)

func TestAnyMixOfSeatsSurvivesEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := new(manifest.Manifest)
		for i := range rapid.IntRange(1, 120).Draw(t, "releases") {
			m.Releases = append(m.Releases, attest.Measurement{byte(i)})
		}
		for range rapid.IntRange(0, 400).Draw(t, "seats") {
			e := manifest.SeatEntry{State: manifest.State(rapid.IntRange(0, 2).Draw(t, "state"))}
			if e.State != manifest.Out {
				e.Release = uint8(rapid.IntRange(0, len(m.Releases)-1).Draw(t, "release"))
			}
			m.Seats = append(m.Seats, e)
		}
		data, err := logentry.Marshal(m)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := manifest.Parse(data); err != nil || !reflect.DeepEqual(got, m) {
			t.Fatalf("got %+v, %v", got, err)
		}
	})
}

func TestInvalidManifestsAreNotWritten(t *testing.T) {
	f := viewtest.NewFleet(3, time.Now())
	for name, change := range map[string]func(*manifest.Manifest){
		"unlisted release":   func(m *manifest.Manifest) { m.Seats[0].Release = 1 },
		"unknown state":      func(m *manifest.Manifest) { m.Seats[0].State = 3 },
		"release twice":      func(m *manifest.Manifest) { m.Releases = append(m.Releases, m.Releases[0]) },
		"epoch twice":        func(m *manifest.Manifest) { m.Ledger = append(m.Ledger, m.Ledger[0]) },
		"roots out of order": func(m *manifest.Manifest) { m.Roots = []uint64{4, 4} },
		"too many seats":     func(m *manifest.Manifest) { m.Seats = make([]manifest.SeatEntry, manifest.MaxSeats+1) },
		"too large": func(m *manifest.Manifest) {
			m.Extensions = manifest.Extensions{255: make([]byte, manifest.MaxEntrySize-100)}
		},
	} {
		m := f.Log.Manifest()
		change(m)
		if _, err := logentry.Marshal(m); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

func TestApprovalCoversTheWholeRelease(t *testing.T) {
	f := viewtest.NewFleet(1, time.Now())
	if err := f.Release.Verify(f.Root.Fleet, f.Root.Approvers); err != nil {
		t.Fatal(err)
	}
	for name, change := range map[string]func(*logentry.Release){
		"binary":   func(r *logentry.Release) { r.Binary[0]++ },
		"config":   func(r *logentry.Release) { r.Config = []byte("{ }") },
		"commit":   func(r *logentry.Release) { r.Commit += "0" },
		"fleet":    func(r *logentry.Release) { r.Sign("staging", f.Approver) },
		"approver": func(r *logentry.Release) { r.Sign(f.Root.Fleet, signers.NewApproverSigner(viewtest.Seed())) },
	} {
		r := *f.Release
		if change(&r); r.Verify(f.Root.Fleet, f.Root.Approvers) == nil {
			t.Errorf("another %s is approved too", name)
		}
	}
}

func FuzzParseEntry(f *testing.F) {
	fleet := viewtest.NewFleet(21, time.Now())
	fleet.Log.Update(func(m *manifest.Manifest) { m.Seats[1].State, m.Seats[2].State = manifest.Out, manifest.Draining })
	successor := &manifest.Successor{Root: []byte("{}")}
	drafting.SignSuccessor(successor, "fleet", fleet.Offline[0])
	drafting.SignSuccessor(successor, "fleet", fleet.Offline[1])
	fleet.DemandHardware(evidence.TDX)
	fleet.Log.Append(successor, &logentry.Enrolment{Certificates: []attest.Certificate{fleet.Certificate(0)}})
	entries, _ := fleet.Log.Contents()
	for _, e := range entries {
		f.Add(e)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		e, err := logentry.Parse(data)
		if err != nil {
			return
		}
		if again, err := logentry.Marshal(e); !bytes.Equal(again, data) {
			t.Fatalf("two encodings of one entry: %v", err)
		}
	})
}

// The file is never made again: a log's entries must be readable for ever.
func TestAVersion1ReleaseIsStillRead(t *testing.T) {
	data, _ := os.ReadFile("testdata/release-v1")
	e, err := logentry.Parse(data)
	r, ok := e.(*logentry.Release)
	if !ok || r.Commit != "first" || r.Verify("test", []manifest.ApproverKey{r.Approver}) != nil {
		t.Fatal(e, err)
	}
}

func TestAStandInLeavesTheMainFieldAsItWas(t *testing.T) {
	key := func(epoch uint32) manifest.TokenKey { return manifest.TokenKey{Epoch: epoch, Key: []byte{byte(epoch)}} }
	before, _ := logentry.Marshal(&manifest.Manifest{Token: key(2), TokenAccepted: []manifest.TokenKey{key(1)}})
	m := &manifest.Manifest{Token: key(4), TokenAccepted: []manifest.TokenKey{key(1), key(2)}, StandIn: true}
	data, err := logentry.Marshal(m)
	if err != nil || !bytes.HasPrefix(data, before[:len(before)-2]) {
		t.Fatalf("%x, %v", data, err)
	}
	if got, err := manifest.Parse(data); err != nil || !reflect.DeepEqual(got, m) || got.PromisedToken().Epoch != 2 {
		t.Fatalf("got %+v, %v", got, err)
	}
	for _, m.TokenAccepted = range [][]manifest.TokenKey{nil, {key(4)}} {
		if _, err := logentry.Marshal(m); err == nil {
			t.Errorf("a stand-in was written after %v", m.TokenAccepted)
		}
	}
}
