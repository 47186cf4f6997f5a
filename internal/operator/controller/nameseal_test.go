package controller

import (
	"bytes"
	"encoding/hex"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
)

func TestTheLogAloneGivesBackTheNamesOfReleases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 10, time.Now)
		name := func(name string) (entry []byte) {
			if _, err := b.name(httptest.NewRequest(http.MethodPost, "/", nil), api.Naming{Release: b.release, Name: name}); err != nil {
				t.Fatal(err)
			}
			if got := b.rebuilt().Releases[0].Name; got != name {
				t.Errorf("%q comes back as %q", name, got)
			}
			entry, _ = b.term.Entry(b.term.Size() - 1)
			return entry
		}
		first := name("spring")
		if longest := name(strings.Repeat("x", paddedName)); bytes.Contains(first, []byte("spring")) || len(first) != len(longest) {
			t.Error("the entry shows the name, or its length")
		}
		if api.CheckName(strings.Repeat("x", paddedName+1)) == nil {
			t.Error("a name can be too long for its seal")
		}
		name("")
		if got := b.rebuilt(first).Releases[0].Name; got != "" {
			t.Errorf("a copy of an earlier manifest brings back %q", got)
		}
	})
}

func TestTheFirstFormatOfASealedNameIsStillRead(t *testing.T) {
	sealed, _ := hex.DecodeString("8df7278351d905a59241da990190659f91a78cdcbfd3f24107f018b837c416bb157d78dac3a2bd02a6a580cf3d830feddcf87c1e11594bdfa4783f7729dcf231e0dbde076bbe765c5fdb4820f90f6464e1969101440cac44d8b7be187f6fa08b0113aa5a")
	if named, ok := newNameSeal([32]byte{1}).open(sealed, 7); !ok || named != (api.Naming{Release: attest.Measurement{2}, Name: "spring"}) {
		t.Errorf("got %+v, %t", named, ok)
	}
}
