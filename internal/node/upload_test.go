package node

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/testkit/v1phone"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope"
)

func TestALargeUploadComesInPiecesThatAreWiped(t *testing.T) {
	n := newNode("{}", silent)
	to := viewtest.NewFleet(1, time.Now()).Recipient(0, n.keyring.Load().keys[0].Public(), time.Now())
	head := bhttp.Request{Method: "POST", Path: "/v1/ask"}
	for _, size := range []int{pieceSize - 1, pieceSize, pieceSize + 1, 3*pieceSize + 5} {
		text := make([]byte, size)
		rand.Read(text)
		for _, message := range [][]byte{head.Append(nil, text), bhttp.AppendContent(head.AppendHead(nil, bhttp.Indeterminate), text, true)} {
			var token [32]byte
			sealed := must(must(v1phone.Seal(to, token, time.Now())).Append(nil, message, true))
			u := must(n.newUpload(envelope.V1, token, sealed))
			for p := range slices.Chunk(sealed, link.MaxFrame) {
				if err := u.add(p, false); err != nil || cap(u.body) > pieceSize {
					t.Fatalf("%d bytes: a piece of %d, %v", size, cap(u.body), err)
				}
			}
			if err := u.add(nil, true); err != nil || u.charged < size || u.charged > size+2*pieceSize {
				t.Fatalf("%d bytes were charged as %d, %v", size, u.charged, err)
			}
			held := append(slices.Clone(u.earlier), u.body)
			body := u.question().Body
			if !bytes.Equal(body, text) {
				t.Errorf("%d bytes came as %d, or changed", size, len(body))
			}
			u.discard()
			if left := slices.Concat(append(held, body)...); bytes.Count(left, []byte{0}) != len(left) || n.memory.used.Load() != 0 {
				t.Errorf("%d bytes were not all wiped, or %d are still charged", size, n.memory.used.Load())
			}
		}
	}
}
