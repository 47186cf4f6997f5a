package checkpoint_test

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"strings"
	"testing"
	"time"

	fnote "github.com/transparency-dev/formats/note"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/testkit/vectors"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
)

const origin = "log.example"

var (
	logSigner = notesign.NewLogSigner(origin, [32]byte{1})
	witness   = notesign.NewWitnessSigner("witness.example", [32]byte{2})
)

func sample() (checkpoint.Cosigned, []byte) {
	c := checkpoint.Cosigned{Tree: checkpoint.Tree{Size: 12, Root: tlog.Hash{3}}}
	c.Signatures = []checkpoint.Signature{logSigner.Sign(c.Text(origin))}
	c.Cosignatures = []checkpoint.Cosignature{witness.Cosign(c.Text(origin), time.Unix(1700000000, 0))}
	return c, c.Note(origin, []checkpoint.LogKey{logSigner.Key()}, []checkpoint.WitnessKey{witness.Key()})
}

func TestOtherLibrariesOpenOurNotes(t *testing.T) {
	logVerifier, err := note.NewVerifier(logSigner.Key().String())
	if err != nil {
		t.Fatal(err)
	}
	witnessVerifier, err := fnote.NewVerifierForCosignatureV1(witness.Key().String())
	if err != nil {
		t.Fatal(err)
	}
	_, text := sample()
	if n, err := note.Open(text, note.VerifierList(logVerifier, witnessVerifier)); err != nil || len(n.Sigs) != 2 {
		t.Fatalf("Open: %v, %v", n, err)
	}
}

func TestWeOpenOtherLibrariesNotes(t *testing.T) {
	logSecret, logPublic, _ := note.GenerateKey(rand.Reader, origin)
	witnessSecret, witnessPublic, _ := note.GenerateKey(rand.Reader, "witness.example")
	witnessPublic, _ = fnote.VKeyToCosignatureV1(witnessPublic)
	signer, _ := note.NewSigner(logSecret)
	cosigner, _ := fnote.NewSignerForCosignatureV1(witnessSecret)
	c, _ := sample()
	text, err := note.Sign(&note.Note{Text: string(c.Text(origin))}, signer, cosigner)
	if err != nil {
		t.Fatal(err)
	}
	var logKey checkpoint.LogKey
	var witnessKey checkpoint.WitnessKey
	if logKey.UnmarshalText([]byte(witnessPublic)) == nil || witnessKey.UnmarshalText([]byte(logPublic)) == nil {
		t.Error("one kind of key was read as the other")
	}
	logKey.UnmarshalText([]byte(logPublic))
	witnessKey.UnmarshalText([]byte(witnessPublic))
	n, err := checkpoint.ParseNote(text)
	if err != nil || n.Tree != c.Tree || !n.SignedBy(origin, []checkpoint.LogKey{logKey}) || !witnessKey.Verify(n.Text, n.Cosignatures[0]) {
		t.Fatalf("ParseNote: %+v, %v", n, err)
	}
}

func TestSignaturesOfUnknownKeysAreIgnored(t *testing.T) {
	c, good := sample()
	line := func(name string, id uint32, size int) string {
		return "— " + name + " " + base64.StdEncoding.EncodeToString(append(binary.BigEndian.AppendUint32(nil, id), make([]byte, size)...)) + "\n"
	}
	unknown := line("namesake", logSigner.Key().KeyHash(), 64)
	for i := range uint32(13) {
		unknown += line("post-quantum", i, 4627)
	}
	n, err := checkpoint.ParseNote([]byte(strings.Replace(string(good), "\n\n", "\n\n"+unknown, 1)))
	if err != nil || n.Tree != c.Tree || !n.SignedBy(origin, []checkpoint.LogKey{logSigner.Key()}) {
		t.Fatalf("%+v, %v", n, err)
	}
}

func TestMalformedNotes(t *testing.T) {
	_, good := sample()
	for _, edit := range [][2]string{
		{"\n12\n", "\n012\n"}, {"\n12\n", "\n+12\n"}, {"\n12\n", "\n99999999999999999\n"}, {"\n12\n", "\n"},
		{"A=\n", "B=\n"}, {origin + "\n", "\n"}, {"\n\n", "\n"}, {"\n\n", "\n\nextension\n\n"},
	} {
		if _, err := checkpoint.ParseNote([]byte(strings.Replace(string(good), edit[0], edit[1], 1))); err == nil {
			t.Errorf("accepted %q in place of %q", edit[1], edit[0])
		}
	}
}

func hashes(raw ...[]byte) (out []tlog.Hash, ok bool) {
	for _, h := range raw {
		if len(h) != tlog.HashSize {
			return nil, false // the type cannot hold it
		}
		out = append(out, tlog.Hash(h))
	}
	return out, true
}

func TestInclusionVectors(t *testing.T) {
	var cases []struct {
		File              string
		LeafIdx, TreeSize uint64
		Root, LeafHash    []byte
		Proof             [][]byte
		WantErr           bool
	}
	vectors.Load(t, "rfc6962-inclusion.json", &cases)
	for _, c := range cases {
		h, ok := hashes(append([][]byte{c.Root, c.LeafHash}, c.Proof...)...)
		if ok = ok && (checkpoint.Tree{Size: c.TreeSize, Root: h[0]}).Includes(c.LeafIdx, h[1], h[2:]); ok == c.WantErr {
			t.Errorf("%s: accepted = %v", c.File, ok)
		}
	}
}

func TestConsistencyVectors(t *testing.T) {
	var cases []struct {
		File         string
		Size1, Size2 uint64
		Root1, Root2 []byte
		Proof        [][]byte
		WantErr      bool
	}
	vectors.Load(t, "rfc6962-consistency.json", &cases)
	for _, c := range cases {
		// Here a size of 0 means a log not yet seen, and a root is always 32 bytes.
		if c.Size1 == 0 && len(c.Proof) == 0 || !c.WantErr && len(c.Root1) != tlog.HashSize {
			continue
		}
		h, ok := hashes(append([][]byte{c.Root1, c.Root2}, c.Proof...)...)
		if ok = ok && (checkpoint.Tree{Size: c.Size2, Root: h[1]}).Extends(checkpoint.Tree{Size: c.Size1, Root: h[0]}, h[2:]); ok == c.WantErr {
			t.Errorf("%s: accepted = %v", c.File, ok)
		}
	}
}

func FuzzParseNote(f *testing.F) {
	_, good := sample()
	f.Add(good)
	f.Fuzz(func(t *testing.T, data []byte) {
		n, err := checkpoint.ParseNote(data)
		if err != nil {
			return
		}
		if !bytes.HasPrefix(data, n.Tree.Text(n.Origin)) {
			t.Fatalf("%q read as %+v", data, n.Tree)
		}
		b := cryptobyte.NewBuilder(nil)
		b.AddValue(n.Cosigned)
		if s := cryptobyte.String(b.BytesOrPanic()); !new(checkpoint.Cosigned).Read(&s) || !s.Empty() {
			t.Fatal("the note has no compact form")
		}
	})
}

func FuzzKey(f *testing.F) {
	f.Add(witness.Key().String())
	f.Fuzz(func(t *testing.T, text string) {
		var k checkpoint.WitnessKey
		if k.UnmarshalText([]byte(text)) == nil && k.String() != text {
			t.Fatalf("%q read as %q", text, k)
		}
	})
}
