package ohttp

import (
	"crypto/ecdh"
	"encoding/binary"

	"larchmere.example/blindlot/internal/wire/ohttp/encap"
)

// A PrivateKey is a gateway's key. It is safe for concurrent use.
type PrivateKey struct {
	config    *KeyConfig
	secret    *ecdh.PrivateKey
	exchanger ecdh.KeyExchanger
	schedules map[*encap.Suite]*schedule
}

// DeriveKey returns the key of an epoch, whose ID is epoch%256. Gateways that
// share the seed agree on every key, so no private key has to travel.
func DeriveKey(seed [32]byte, epoch uint32) (*PrivateKey, error) {
	material := binary.BigEndian.AppendUint32(append([]byte("blindlot gateway key v1\n"), seed[:]...), epoch)
	key, err := encap.KEM.DeriveKeyPair(material)
	if err != nil {
		return nil, err
	}
	scalar, err := key.Bytes()
	if err != nil {
		return nil, err
	}
	return newPrivateKey(uint8(epoch), [32]byte(scalar))
}

func newPrivateKey(id uint8, scalar [32]byte) (*PrivateKey, error) {
	secret, err := ecdh.X25519().NewPrivateKey(scalar[:])
	if err != nil {
		return nil, err
	}
	public := secret.PublicKey()
	schedules := map[*encap.Suite]*schedule{}
	config := binary.BigEndian.AppendUint16([]byte{id}, encap.KEM.ID())
	config = append(config, public.Bytes()...)
	config = binary.BigEndian.AppendUint16(config, uint16(4*len(encap.Suites)))
	for _, s := range encap.Suites {
		config = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(config, encap.KDF.ID()), s.AEAD.ID())
		schedules[s] = newSchedule(id, s, public.Bytes())
	}
	parsed, err := ParseKeyConfig(config)
	if err != nil {
		return nil, err
	}
	return &PrivateKey{parsed, secret, secret, schedules}, nil
}

// WithExchanger returns the same key, with its X25519 done by what wrap makes of it.
func (k *PrivateKey) WithExchanger(wrap func(*ecdh.PrivateKey) ecdh.KeyExchanger) *PrivateKey {
	return &PrivateKey{k.config, k.secret, wrap(k.secret), k.schedules}
}

// Config returns the key's public configuration.
func (k *PrivateKey) Config() *KeyConfig { return k.config }
