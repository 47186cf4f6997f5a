package ohttp

import (
	"crypto/sha256"
	"encoding/binary"

	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/ohttp/encap"
)

// A schedule is the recipient's key schedule of RFC 9180, in base mode, for one key and suite. Only gateways use it: phones
// keep crypto/hpke, which the tests hold it to. It hashes each constant once, and allocates only the ciphers.
type schedule struct {
	suite    *encap.Suite
	label    string // "HPKE-v1" and the suite's ID
	public   string
	contexts [len(encap.Labels)]string // key_schedule_context
}

const kemLabel = "HPKE-v1KEM\x00\x20"

func newSchedule(keyID uint8, s *encap.Suite, public []byte) *schedule {
	header := s.AppendHeader(nil, keyID)
	k := &schedule{suite: s, label: "HPKE-v1HPKE" + string(header[1:]), public: string(public)}
	for mode := range encap.Labels {
		psk, info := mac(nil, k.label, "psk_id_hash"), mac(nil, k.label, "info_hash", string(encap.AppendInfo(nil, Mode(mode), header)))
		k.contexts[mode] = "\x00" + string(psk[:]) + string(info[:])
	}
	return k
}

// open returns a request's cipher, and the secret that is exported for its response. No output is longer than one hash.
func (k *schedule) open(mode Mode, dh, enc []byte) (*chunk.Counter, [sha256.Size]byte, error) {
	prk := mac(nil, kemLabel, "eae_prk", string(dh))
	shared := mac(prk[:], "\x00\x20", kemLabel, "shared_secret", string(enc), k.public, "\x01")
	secret := mac(shared[:], k.label, "secret")
	expand := func(key [sha256.Size]byte, label, info string, size int) [sha256.Size]byte {
		return mac(key[:], string([]byte{0, byte(size)}), k.label, label, info, "\x01")
	}
	context, size := k.contexts[mode], k.suite.KeySize
	cipher, err := newCounter(k.suite, expand(secret, "key", context, size), expand(secret, "base_nonce", context, chunk.NonceSize))
	return cipher, expand(expand(secret, "exp", context, sha256.Size), "sec", encap.Labels[mode].Response, size), err
}

func newCounter(s *encap.Suite, key, nonce [sha256.Size]byte) (*chunk.Counter, error) {
	aead, err := s.NewAEAD(key[:s.KeySize])
	if err != nil {
		return nil, err
	}
	return chunk.NewCounter(aead, nonce[:chunk.NonceSize]), nil
}

// mac is HMAC-SHA256 of the joined parts, under a key of up to one block.
func mac(key []byte, parts ...string) [sha256.Size]byte {
	var room [3 * sha256.BlockSize]byte
	message := room[:sha256.BlockSize]
	pad := func(with uint64) {
		for i := 0; i < sha256.BlockSize; i += 8 {
			binary.NativeEndian.PutUint64(room[i:], binary.NativeEndian.Uint64(room[i:])^with*0x0101010101010101)
		}
	}
	copy(message, key)
	pad(0x36)
	for _, part := range parts {
		message = append(message, part...)
	}
	inner := sha256.Sum256(message)
	pad(0x36 ^ 0x5c)
	return sha256.Sum256(append(room[:sha256.BlockSize], inner[:]...))
}
