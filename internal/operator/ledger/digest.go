package ledger

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"sync"

	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
)

var order = binary.BigEndian

// A digestKey hides from phones where their tokens go and how they are stored.
type digestKey struct {
	// check tells two different keys with one ID apart.
	check uint64
	macs  sync.Pool
}

type mac struct {
	hash.Hash
	buf [64]byte
}

func newDigestKey(secret [32]byte) *digestKey {
	k := &digestKey{}
	k.macs.New = func() any { return &mac{Hash: hmac.New(sha256.New, secret[:])} }
	k.check, _ = k.sum("blindlot key check v1\n", [32]byte{})
	return k
}

// KeyCheck returns the check value of a digest key, as the manifest gives it.
func KeyCheck(secret [32]byte) ledgerterms.KeyCheck {
	return ledgerterms.KeyCheck(newDigestKey(secret).check)
}

func (k *digestKey) sum(purpose string, data [32]byte) (first, second uint64) {
	m := k.macs.Get().(*mac)
	defer k.macs.Put(m)
	m.Reset()
	m.Write(append(append(m.buf[:0], purpose...), data[:]...))
	sum := m.Sum(m.buf[:0])
	return order.Uint64(sum), order.Uint64(sum[8:])
}

// spend returns the shard that decides on signed, and what to ask it.
func (k *digestKey) spend(e manifest.LedgerEpoch, signed [32]byte) (shard uint16, s core.Spend) {
	digest, pick := k.sum("blindlot spend v1\n", signed)
	terms := termsOf(e)
	return e.Shards[pick%uint64(len(e.Shards))], core.Spend{Epoch: terms.Epoch, Seal: terms.Map ^ k.check, Digest: digest}
}

func termsOf(e manifest.LedgerEpoch) core.Terms {
	t := core.Terms{Epoch: core.Epoch{Kind: core.Tokens, Number: e.Number}, DigestKey: e.DigestKey}
	if e.Kind == manifest.Quota {
		t.Epoch.Kind = core.Quota
	}
	b := append(append(make([]byte, 0, 128), "blindlot shard map v1\n"...), byte(t.Epoch.Kind))
	b = order.AppendUint16(order.AppendUint32(b, e.Number), e.DigestKey)
	for _, shard := range e.Shards {
		b = order.AppendUint16(b, shard)
	}
	sum := sha256.Sum256(b)
	t.Map = order.Uint64(sum[:])
	return t
}
