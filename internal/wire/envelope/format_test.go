package envelope_test

import (
	"crypto/aes"
	"crypto/cipher"
	stdhpke "crypto/hpke"
	"crypto/sha256"
	"encoding/hex"
	"os"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/testkit/streamtest"
	"larchmere.example/blindlot/internal/testkit/v1phone"
	. "larchmere.example/blindlot/internal/wire/envelope"
)

// This phone is written from docs/protocol/messages.md, on the standard library alone.
func TestAgainstThePhoneOfTheDocs(t *testing.T) {
	keyID := sha256.Sum256(testKey.Public())
	header := slices.Concat([]byte{1, 0, 0, 0, testSeat}, keyID[:8], []byte{0, 0})
	enc, sender, err := stdhpke.NewSender(must(stdhpke.MLKEM768X25519().NewPublicKey(testKey.Public())),
		stdhpke.HKDFSHA256(), stdhpke.ExportOnly(), slices.Concat([]byte("blindlot envelope v1\n"), header, testToken[:]))
	lastChunk := func(context string, size int, content string, room int) []byte {
		secret := must(sender.Export(context, size))
		plaintext := slices.Concat([]byte{0, byte(len(content))}, []byte(content), make([]byte, room-len(content)))
		return must(cipher.NewGCM(must(aes.NewCipher(secret[:32])))).Seal([]byte{0}, secret[32:44], plaintext, []byte("final"))
	}

	node := newOpener()
	if got := streamtest.Must(t, node, slices.Concat(header, must(enc, err), lastChunk("request", 60, "question", 1024)), 0); string(got) != "question" {
		t.Fatalf("opened %q", got)
	}
	response := streamtest.Must(t, must(node.Response()), []byte("answer"), 0)
	nonce := response[1:17]
	if want := slices.Concat([]byte{1}, nonce, lastChunk("response"+string(nonce), 44, "answer", 256)); !slices.Equal(response, want) {
		t.Fatalf("got %x, want %x", response, want)
	}
}

func fixtureOpener() *RequestOpener {
	seed := [32]byte{1}
	return NewPrivateKey(must(stdhpke.MLKEM768X25519().NewPrivateKey(seed[:]))).Open(testSeat, testToken)
}

// fixture returns a request and its response as version 1 wrote them, and the response's opener.
func fixture(t testing.TB) (request, response []byte, phone func() *v1phone.ResponseOpener) {
	lines := strings.Fields(string(must(os.ReadFile("testdata/v1.hex"))))
	request, response = must(hex.DecodeString(lines[0])), must(hex.DecodeString(lines[1]))
	node := fixtureOpener()
	streamtest.Must(t, node, request, 0)
	return request, response, func() *v1phone.ResponseOpener { return &v1phone.ResponseOpener{Context: node.Context()} }
}

func TestVersion1StillOpens(t *testing.T) {
	request, response, phone := fixture(t)
	if q, a := streamtest.Must(t, fixtureOpener(), request, 0), streamtest.Must(t, phone(), response, 0); string(q) != "question" || string(a) != "answer" {
		t.Errorf("opened %q and %q", q, a)
	}
}
