// Package keys makes, spreads, stores and erases the private keys that all gateways,
// or all issuers, have in common.
//
// Every key is random and serves one epoch. Each machine of the role keeps a [Ring].
// The controller keeps a [Coordinator], which has one machine make a key, has the
// others fetch it, and lets it be logged only once most of them have it on disk. The
// controller sees public keys alone. A secret travels only between two machines of
// its role, over mutual TLS, and the receiver checks it against the key's name.
package keys

import (
	"crypto/rand"
	"errors"
	"fmt"

	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/ohttp"
)

// A Name identifies one key. An epoch can have several candidates, of which the
// manifest only ever names one.
type Name struct {
	Epoch uint32          `json:"epoch"`
	Tag   manifest.KeyTag `json:"tag"`
}

func (n Name) String() string { return fmt.Sprintf("%d-%x", n.Epoch, n.Tag) }

// LastByte is how a request for tokens names a key, so no two listed keys may share it.
func (n Name) LastByte() byte { return n.Tag[len(n.Tag)-1] }

// A Public is the public half of a key, as the manifest encodes it.
type Public struct {
	Epoch uint32 `json:"epoch"`
	Key   []byte `json:"key"`
}

// Name returns the key's name.
func (p Public) Name() Name { return Name{p.Epoch, manifest.TagOf(p.Key)} }

// A Kind is all that differs between the keys of two roles. K is the private key in use.
type Kind[K any] struct {
	// Role is the machines that hold the keys.
	Role mtls.Role
	// Listed returns the keys that a manifest names. The first is the one in use.
	Listed func(*manifest.Manifest) []Name

	generate func() (secret []byte, err error)
	// fromSeed returns the secret that the first release derived for an epoch.
	fromSeed func(seed [32]byte, epoch uint32) (secret []byte, err error)
	open     func(secret []byte, epoch uint32) (key K, public []byte, err error)
}

// Gateway is the kind of the Oblivious HTTP keys.
var Gateway = Kind[*ohttp.PrivateKey]{
	Role: mtls.Gateway,
	Listed: func(m *manifest.Manifest) []Name {
		names := []Name{Public{m.Gateway.Epoch, m.Gateway.Config}.Name()}
		for _, k := range m.GatewayAccepted {
			names = append(names, Public{k.Epoch, k.Config}.Name())
		}
		return names
	},
	generate: func() ([]byte, error) {
		secret := make([]byte, 32)
		_, err := rand.Read(secret)
		return secret, err
	},
	fromSeed: func(seed [32]byte, _ uint32) ([]byte, error) { return seed[:], nil },
	open: func(secret []byte, epoch uint32) (*ohttp.PrivateKey, []byte, error) {
		if len(secret) != 32 {
			return nil, nil, errors.New("not the secret of a gateway key")
		}
		key, err := ohttp.DeriveKey([32]byte(secret), epoch)
		if err != nil {
			return nil, nil, err
		}
		return key, key.Config().Bytes(), nil
	},
}

// Token is the kind of the Privacy Pass keys.
var Token = Kind[*signer.Key]{
	Role: mtls.Issuer,
	Listed: func(m *manifest.Manifest) []Name {
		names := []Name{Public{m.Token.Epoch, m.Token.Key}.Name()}
		for _, k := range m.TokenAccepted {
			names = append(names, Public{k.Epoch, k.Key}.Name())
		}
		for _, k := range m.KeyPlan().Coming {
			names = append(names, Name(k))
		}
		return names
	},
	generate: func() ([]byte, error) { return secretOf(signer.Generate()) },
	fromSeed: func(seed [32]byte, epoch uint32) ([]byte, error) { return secretOf(signer.Derive(seed, epoch)) },
	open: func(secret []byte, _ uint32) (*signer.Key, []byte, error) {
		key, err := signer.Parse(secret)
		if err != nil {
			return nil, nil, err
		}
		return key, key.Public().Bytes(), nil
	},
}

func secretOf(key *signer.Key, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return key.Secret(), nil
}

// A held is a whole key. Its name is computed from its secret, never taken on trust.
type held[K any] struct {
	key    K
	public Public
	secret []byte
	// series is that of the order for which this process made the key, or nil if it did not.
	series *string
}

func (k Kind[K]) hold(secret []byte, epoch uint32) (held[K], error) {
	key, public, err := k.open(secret, epoch)
	return held[K]{key: key, public: Public{epoch, public}, secret: secret}, err
}
