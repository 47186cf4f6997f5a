package sign

import (
	"crypto/ed25519"
	"crypto/sha512"
	"slices"
	"sync"
	"sync/atomic"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"larchmere.example/blindlot/internal/operator/ifma"
)

const (
	// A table costs about as much to build as this many plain verifications, so a
	// process that asks one question builds none.
	usesBeforeTable = 12
	// maxKnownKeys bounds the tables' memory. A trust root has about ten keys.
	maxKnownKeys = 32
)

var (
	knownKeys   sync.Map // [32]byte to *knownKey
	knownCount  atomic.Int32
	tablesBuilt atomic.Bool
	baseTable   = sync.OnceValue(func() *table { return newTable(edwards25519.NewGeneratorPoint(), baseWindow) })
)

// BuildNoTables is for a process that seldom verifies, and that must not stop for the milliseconds that tables take.
func BuildNoTables() { knownCount.Store(maxKnownKeys) }

type knownKey struct {
	uses atomic.Int64
	// negated holds multiples of minus the key.
	negated atomic.Pointer[table]
}

// A Claim says that a key signed a message.
type Claim struct {
	Key       [ed25519.PublicKeySize]byte
	Message   []byte
	Signature Signature
	// Good is Judge's verdict.
	Good bool
}

// VerifyKnown accepts exactly what ed25519.Verify accepts. It is for the few keys
// that a process uses over and over, and gets faster once it has a table for
// each. Never pass it a key that a stranger chose.
func VerifyKnown(key [ed25519.PublicKeySize]byte, message []byte, sig Signature) bool {
	claim := []Claim{{Key: key, Message: message, Signature: sig}}
	Judge(claim)
	return claim[0].Good
}

// Judge gives each claim the verdict of VerifyKnown. It is not batch verification: each
// signature has its own equation, and they only share a field inversion.
func Judge(claims []Claim) { judge(claims, baseTable, tableFor) }

const atOnce = 8

// A workspace is on the heap, since a phone verifies at the deepest point of its stack, which would then have to grow.
type workspace struct {
	points      [atOnce]projective
	scratch     [atOnce]field.Element
	plus, minus [maxTerms]*ifma.Term
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func judge(claims []Claim, base func() *table, negated func([ed25519.PublicKeySize]byte) *table) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	for some := range slices.Chunk(claims, atOnce) {
		points, of := w.points[:0], make([]int, 0, atOnce)
		for i := range some {
			c := &some[i]
			c.Good = false
			if t := negated(c.Key); t == nil {
				c.Good = ed25519.Verify(c.Key[:], c.Message, c.Signature[:])
			} else if r, ok := c.commitment(w, base(), t); ok {
				points, of = append(points, r), append(of, i)
			}
		}
		if len(points) > 0 {
			makeAffine(points, w.scratch[:])
		}
		for j, i := range of {
			some[i].Good = points[j].encode() == [32]byte(some[i].Signature[:32])
		}
	}
}

func tableFor(key [ed25519.PublicKeySize]byte) *table {
	entry, ok := knownKeys.Load(key)
	if !ok {
		if knownCount.Load() >= maxKnownKeys {
			return nil
		}
		if entry, ok = knownKeys.LoadOrStore(key, new(knownKey)); !ok {
			knownCount.Add(1)
		}
	}
	k := entry.(*knownKey)
	if k.negated.Load() == nil && k.uses.Add(1) == usesBeforeTable {
		k.negated.Store(negatedTable(key, keyWindow))
		tablesBuilt.Store(true)
	}
	return k.negated.Load()
}

// negatedTable returns nil if key is not a point.
func negatedTable(key [ed25519.PublicKeySize]byte, window int) *table {
	p, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil {
		return nil
	}
	return newTable(p.Negate(p), window)
}

// commitment returns [S]B - [k]A, whose encoding must be the signature's R. That is the check that
// RFC 8032 section 5.1.7 allows and the standard library makes. Nothing here is secret.
func (c *Claim) commitment(w *workspace, base, negated *table) (r projective, ok bool) {
	s, k, ok := c.scalars()
	if !ok {
		return r, false
	}
	return w.combine(base, &s, negated, &k), true
}

// scalars returns the signature's S, which must be reduced, and its challenge.
func (c *Claim) scalars() (s, k edwards25519.Scalar, ok bool) {
	if _, err := s.SetCanonicalBytes(c.Signature[32:]); err != nil {
		return s, k, false
	}
	h := sha512.New()
	h.Write(c.Signature[:32])
	h.Write(c.Key[:])
	h.Write(c.Message)
	_, _ = k.SetUniformBytes(h.Sum(make([]byte, 0, sha512.Size))) // the length is right
	return s, k, true
}
