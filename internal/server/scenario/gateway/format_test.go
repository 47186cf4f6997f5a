package gateway

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/hpke"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"testing"
)

// lastChunk seals content as the one chunk of a message, under a key and a base nonce.
func lastChunk(keys, content []byte, room int) []byte {
	plaintext := slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(len(content))), content, make([]byte, room-len(content)))
	return must(cipher.NewGCM(must(aes.NewCipher(keys[:32])))).Seal([]byte{0}, keys[32:44], plaintext, []byte("final"))
}

// This phone is written from docs/protocol/messages.md, on the standard library alone. It sends
// a part, asks, and then resumes.
func TestVersion2AgainstThePhoneOfTheDocs(t *testing.T) {
	simulateNode(t, "", func(t *testing.T, n direct) {
		n.engine = echo
		secret, partKey, token, seat := []byte("a secret of exactly 32 bytes ..."), []byte("a key of exactly 32 bytes ......"), make([]byte, 32), make([]byte, 4)
		tag := func(message ...[]byte) []byte {
			mac := hmac.New(sha256.New, secret)
			mac.Write(slices.Concat(message...))
			return mac.Sum(nil)[:16]
		}
		resume := func(counter byte, nonce []byte) []byte {
			fields := slices.Concat([]byte{2, 0}, seat, []byte{0}, tag([]byte("handle")), []byte{0, 0, 0, counter}, make([]byte, 4), nonce)
			return slices.Concat(token, fields, tag([]byte("proof"), fields))
		}

		part := lastChunk(must(hkdf.Expand(sha256.New, partKey, "part", 44)), []byte("photo"), 1024)
		partID := sha256.Sum256(part)
		stored := n.ask(slices.Concat(token, []byte{2, 2}, seat, partID[:], binary.BigEndian.AppendUint32(nil, uint32(len(part))), part))

		public := n.Node(0).Quote().HPKEKey
		keyID := sha256.Sum256(public)
		header := slices.Concat([]byte{2}, seat, keyID[:8], []byte{0, 0})
		enc, sender, err := hpke.NewSender(must(hpke.MLKEM768X25519().NewPublicKey(public)), hpke.HKDFSHA256(), hpke.ExportOnly(),
			slices.Concat([]byte("blindlot envelope v2\n"), header, token))
		request := slices.Concat(secret, partKey, partID[:], []byte{0, 0, 0, 2}, []byte("\x00\x04POST\x05https\x00\x07/v1/ask\x00\x03a ?\x00"))
		first := n.ask(slices.Concat(resume(1, make([]byte, 16)), header, must(enc, err), lastChunk(must(sender.Export("request", 60)), request, 1024)))
		if stored, asked := <-stored.ended, <-first.ended; stored != nil || asked != nil {
			t.Fatal(stored, asked)
		}

		nonce := first.got[1:17]
		keys := must(hkdf.Expand(sha256.New, secret, "response"+string(nonce), 44))
		opened := "\x0cblindlot-key\x0b" + base64.RawURLEncoding.EncodeToString(keyID[:8])
		want := slices.Concat([]byte{2}, nonce, lastChunk(keys, []byte("\x03\x40\xc8"+opened+"\x00\x08a photo?\x00\x00"), 256))
		again := n.ask(resume(2, nonce))
		if err := <-again.ended; err != nil || !slices.Equal(first.got, want) || !slices.Equal(again.got, want) {
			t.Errorf("got %x, and then %x, %v; want %x", first.got, again.got, err, want)
		}
	})
}
