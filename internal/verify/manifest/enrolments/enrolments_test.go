package enrolments

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
)

func TestTheFirstFormatOfEnrolmentsIsStillRead(t *testing.T) {
	const (
		roots = "c1846c69a950f33f9e10e8509e329988cdd1230818031e111726c0c5758694df"
		rest  = "000000000000000700020107000000006b49d200"
		proof = "020301e7cf3b566dcec3735c275195f20f9abb000ba47d08b637d7012a9d21d3c8f760"
	)
	var e logentry.Enrolment
	for seat := range attest.Seat(3) {
		e.Certificates = append(e.Certificates, attest.Certificate{Certificate: attested.Certificate{Seat: seat, Chip: evidence.Chip{Kind: evidence.TDX, ID: "chip"}}})
	}
	want := Records{RecordOf(&e, 7)}
	want[0].Replaced = 1_800_000_000
	var m manifest.Manifest
	Set(&m, want)
	got := fmt.Sprintf("%x %x %x", m.Extension(37), m.Extension(38), Prove(&e, e.Certificates[2]))
	if got != roots+" "+rest+" "+proof || !slices.Equal(In(&m), want) {
		t.Errorf("got %s, read as %v", got, In(&m))
	}
}

func TestAReplacedRecordIsListedForAsLongAsAQuoteCanLeadToIt(t *testing.T) {
	replaced := time.Unix(1_800_000_000, 0)
	all := Records{{Replaced: uint64(replaced.Unix())}, {Index: 1}}
	if soon, late := all.Live(replaced.Add(attest.MaxCheckpointAge+time.Minute)), all.Live(replaced.Add(24*time.Hour)); len(soon) != 2 || !slices.Equal(late, all[1:]) {
		t.Errorf("got %v, and then %v", soon, late)
	}
}
