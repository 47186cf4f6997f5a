package engine

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"time"

	"larchmere.example/blindlot/drill/record"
)

// marker begins every question, and so must never be seen outside a phone or a node's memory. It is computed,
// so that no binary holds it, and has only letters and digits, so that no logger's quoting changes it.
var marker = func() []byte {
	sum := sha256.Sum256([]byte("blindlot drill: this is a question's plaintext"))
	return base32.StdEncoding.AppendEncode(nil, sum[:])[:markerSize]
}()

// A Spec tells a node what to do with a question. It travels at the head of the body.
type Spec struct {
	ID          record.ID
	FirstOutput time.Duration
	Generation  time.Duration // from the first output to the last
	AnswerBytes uint32
	Streamed    bool // otherwise the answer is flushed once, at the end
	Lure        bool // compromised nodes answer at once
}

const (
	markerSize = 16
	specSize   = markerSize + 8 + 8 + 8 + 4 + 1
)

// filler makes pseudorandom bytes, several times as fast as package rand.
var filler, _ = aes.NewCipher(make([]byte, 16)) // the key's length is right

// Body returns a question of the given size, or of 45 bytes if that is more. All but its head is
// incompressible and follows from seed.
func (s Spec) Body(size int, seed uint64) []byte {
	b := append(make([]byte, 0, max(size, specSize)), marker...)
	b = binary.BigEndian.AppendUint64(b, uint64(s.ID))
	b = binary.BigEndian.AppendUint64(b, uint64(s.FirstOutput))
	b = binary.BigEndian.AppendUint64(b, uint64(s.Generation))
	b = binary.BigEndian.AppendUint32(b, s.AnswerBytes)
	var flags byte
	if s.Streamed {
		flags |= 1
	}
	if s.Lure {
		flags |= 2
	}
	b = append(b, flags)[:cap(b)]
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], seed)
	cipher.NewCTR(filler, counter[:]).XORKeyStream(b[specSize:], b[specSize:])
	return b
}

var errNotOurs = errors.New("the question is not one of the drill's")

func parseSpec(body []byte) (Spec, error) {
	if len(body) < specSize || !bytes.HasPrefix(body, marker) {
		return Spec{}, errNotOurs
	}
	b := body[markerSize:]
	return Spec{
		ID:          record.ID(binary.BigEndian.Uint64(b)),
		FirstOutput: time.Duration(binary.BigEndian.Uint64(b[8:])),
		Generation:  time.Duration(binary.BigEndian.Uint64(b[16:])),
		AnswerBytes: binary.BigEndian.Uint32(b[24:]),
		Streamed:    b[28]&1 != 0,
		Lure:        b[28]&2 != 0,
	}, nil
}

// Times returns the nominal time to the first flush and the service time, on a node with the given
// time factor. Neither is less than the CPU time that inference burns.
func (s Spec) Times(factor float64, cpu time.Duration) (first, service time.Duration) {
	service = max(time.Duration(float64(s.FirstOutput+s.Generation)*factor), cpu)
	if !s.Streamed {
		return service, service
	}
	return max(time.Duration(float64(s.FirstOutput)*factor), cpu), service
}
