package light

import (
	"crypto/cipher"
	"crypto/mlkem"
	"crypto/sha256"
	"crypto/sha3"
	"encoding/binary"
	"errors"
	"slices"

	"larchmere.example/blindlot/drill/light/lean"
	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
	"larchmere.example/blindlot/internal/wire/ohttp"
)

// This file seals both layers with keys that are used again and again, which package hpke rightly
// does not allow. A gateway and a node do the same work for such a request as for any other.

// basePoint is X25519's public key for the private key 1. The shared secret is then the recipient's own key.
var basePoint = append([]byte{9}, make([]byte, 31)...)

// A suite names the algorithms in HPKE's labels.
type suite []byte

func newSuite(prefix string, ids ...uint16) suite {
	s := suite(prefix)
	for _, id := range ids {
		s = binary.BigEndian.AppendUint16(s, id)
	}
	return s
}

func (s suite) appendLabelled(b []byte, label string, content []byte) []byte {
	return append(append(append(append(b, "HPKE-v1"...), s...), label...), content...)
}

func (s suite) extract(salt []byte, label string, input []byte) []byte {
	key := lean.MAC(salt, s.appendLabelled(make([]byte, 0, 256), label, input))
	return key[:]
}

func (s suite) expand(key []byte, label string, info []byte, size int) []byte {
	return expand(key, s.appendLabelled(binary.BigEndian.AppendUint16(make([]byte, 0, 128), uint16(size)), label, info), size)
}

// expand is HKDF-Expand.
func expand(key, info []byte, size int) []byte {
	out := make([]byte, 0, size+sha256.Size-1)
	for n := byte(1); len(out) < size; n++ {
		message := append(make([]byte, 0, 192), out[max(len(out)-sha256.Size, 0):]...)
		block := lean.MAC(key, append(append(message, info...), n))
		out = append(out, block[:]...)
	}
	return out[:size]
}

// A schedule is the part of RFC 9180's key schedule that depends only on the shared secret.
type schedule struct {
	suite           suite
	pskHash, secret []byte
}

func newSchedule(s suite, shared []byte) *schedule {
	return &schedule{s, s.extract(nil, "psk_id_hash", nil), s.extract(shared, "secret", nil)}
}

func (k *schedule) derive(label string, info []byte, size int) []byte {
	return k.suite.expand(k.secret, label, slices.Concat([]byte{0}, k.pskHash, k.suite.extract(nil, "info_hash", info)), size)
}

// An exporter is an HPKE context that can only export.
type exporter struct {
	suite  suite
	secret []byte
}

func (k *schedule) exporter(info []byte) exporter {
	return exporter{k.suite, k.derive("exp", info, sha256.Size)}
}

// Export implements [envelope.Exporter].
func (e exporter) Export(label string, size int) ([]byte, error) {
	return e.suite.expand(e.secret, "sec", []byte(label), size), nil
}

// A nodeKey holds encapsulations to one node. Each envelope's key still differs, by its token or else by
// the encapsulation, since a question that seals again with an unspent token takes the next.
type nodeKey []encapsulation

type encapsulation struct {
	enc []byte
	*schedule
}

// encapsulate serves the nth envelope of a question.
func (f *Fleet) encapsulate(nth int, publicKey, info []byte) ([]byte, envelope.Exporter, error) {
	if len(publicKey) != mlkem.EncapsulationKeySize768+len(basePoint) {
		return nil, nil, errors.New("the key is not ML-KEM-768's and X25519's")
	}
	lattice, curve := publicKey[:mlkem.EncapsulationKeySize768], publicKey[mlkem.EncapsulationKeySize768:]
	known := f.nodeKeys[string(curve)]
	for len(known) <= nth {
		key, err := mlkem.NewEncapsulationKey768(lattice)
		if err != nil {
			return nil, nil, err
		}
		shared, enc := key.Encapsulate()
		combined := sha3.Sum256(slices.Concat(shared, curve, basePoint, curve, []byte(`\.//^\`)))
		kem, kdf, aead := layout.Suite()
		known = append(known, encapsulation{append(enc, basePoint...), newSchedule(newSuite("HPKE", kem.ID(), kdf.ID(), aead.ID()), combined[:])})
		f.nodeKeys[string(curve)] = known
	}
	return known[nth].enc, known[nth].exporter(info), nil
}

// An outerKey seals every request of one mode to one gateway key, as in RFC 9458.
type outerKey struct {
	mode           ohttp.Mode
	prefix         []byte
	aead           cipher.AEAD
	nonce          []byte
	responseSecret []byte
}

const aesKeySize = 16

func newOuterKey(config []byte, mode ohttp.Mode) (*outerKey, error) {
	const x25519, hkdfSHA256, aes128GCM = 0x20, 1, 1
	parsed, err := ohttp.ParseKeyConfig(config)
	if err != nil {
		return nil, err
	}
	gateway := config[1+2:][:len(basePoint)]
	kem := newSuite("KEM", x25519)
	shared := kem.expand(kem.extract(nil, "eae_prk", gateway), "shared_secret", slices.Concat(basePoint, gateway), sha256.Size)
	keys := newSchedule(newSuite("HPKE", x25519, hkdfSHA256, aes128GCM), shared)

	label := "message/bhttp "
	if mode == ohttp.Chunked {
		label += "chunked "
	}
	header := newSuite(string([]byte{parsed.ID()}), x25519, hkdfSHA256, aes128GCM)
	info := slices.Concat([]byte(label+"request\x00"), header)
	k := &outerKey{mode: mode, prefix: slices.Concat(header, basePoint), nonce: keys.derive("base_nonce", info, chunk.NonceSize)}
	k.responseSecret, _ = keys.exporter(info).Export(label+"response", aesKeySize) // it never fails
	k.aead, err = chunk.NewGCM(keys.derive("key", info, aesKeySize))
	return k, err
}

func (k *outerKey) seal(request []byte) []byte {
	c := chunk.NewCounter(k.aead, k.nonce)
	sealed := append(make([]byte, 0, len(request)+len(request)/256+128), k.prefix...)
	if k.mode == ohttp.Plain {
		return c.Seal(sealed, request, nil)
	}
	return chunk.Seal(sealed, c, request, true)
}

// An outerOpener is a stream.Codec from the reply to an outerKey's request to binary HTTP.
type outerOpener struct {
	key         *outerKey
	nonce, held []byte
	chunks      chunk.Opener
}

func (o *outerOpener) Append(dst, src []byte, end bool) ([]byte, error) {
	if o.chunks.Cipher == nil {
		var full bool
		if src, full = chunk.Gather(&o.nonce, src, aesKeySize); !full {
			return dst, chunk.Incomplete(end)
		}
		secret := lean.MAC(slices.Concat(basePoint, o.nonce), o.key.responseSecret)
		aead, _ := chunk.NewGCM(expand(secret[:], []byte("key"), aesKeySize)) // its size is right
		o.chunks.Cipher = chunk.NewCounter(aead, expand(secret[:], []byte("nonce"), chunk.NonceSize))
	}
	if o.key.mode == ohttp.Chunked {
		return o.chunks.Append(dst, src, end)
	}
	if !end || len(o.held) > 0 {
		o.held = append(o.held, src...)
		src = o.held
	}
	if !end {
		return dst, nil
	}
	return o.chunks.Cipher.Open(dst, src, nil)
}
