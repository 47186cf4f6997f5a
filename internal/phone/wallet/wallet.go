// Package wallet keeps a phone in tokens, so that the operator cannot time a question against an account.
//
// A token leaves only under a key that this phone has seen be the manifest's one key to issue under, so that
// none marks its holder. A wallet also holds a few tokens under each coming day's key, so that a user who returns
// within two weeks need not wait for an issuer. A token leaves only for the region that is its home.
// docs/protocol/tokens.md gives the rules in words.
package wallet

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"math"
	"slices"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/token"
)

const (
	// firstBatch is small because a rare user's tokens expire unused. Issuers sign eight at a time.
	firstBatch = 8
	maxBatch   = 64
	// maxUsed is where Wallet.Used stops counting, since a batch can grow no more.
	maxUsed = 2 * maxBatch

	// maxAccepted is how many earlier keys' tokens may leave. Each one more would split the phones further.
	maxAccepted = 2
)

// Take removes and returns the oldest token that may leave under a verified manifest.
// The state must be saved before the token is sent.
func Take(w *device.Wallet, m *manifest.Manifest, home pool.Tag) (device.Token, bool) {
	return takeAt(w, min(Usable(w, m, home), 1)-1)
}

// TakeNewest is Take for a question whose token was refused. The oldest tokens are the likeliest to be dead:
// their epoch may be void, or a restored backup may have brought them back.
func TakeNewest(w *device.Wallet, m *manifest.Manifest, home pool.Tag) (device.Token, bool) {
	return takeAt(w, Usable(w, m, home)-1)
}

func takeAt(w *device.Wallet, i int) (device.Token, bool) {
	if i < 0 {
		return device.Token{}, false
	}
	t := w.Tokens[i]
	w.Tokens = slices.Concat(w.Tokens[:i], w.Tokens[i+1:])
	w.Used = min(w.Used+1, maxUsed)
	t.Bytes = bytes.Clone(t.Bytes) // or it would keep the whole record alive
	return t, true
}

// Put adds tokens that have never left the device: new ones, or one that Take gave and no question sent.
func Put(w *device.Wallet, tokens ...device.Token) {
	w.Tokens = append(w.Tokens, tokens...)
	slices.SortStableFunc(w.Tokens, func(a, b device.Token) int { return cmp.Compare(a.Epoch, b.Epoch) })
	w.Tokens = w.Tokens[:min(len(w.Tokens), device.MaxTokens)]
}

// blankEpoch is the epoch of a blank, which is no token.
const blankEpoch = math.MaxUint32

func isBlank(t device.Token) bool { return t.Epoch == blankEpoch }

// Empty reports whether a wallet holds no token at all. Blanks come last.
func Empty(w *device.Wallet) bool { return len(w.Tokens) == 0 || isBlank(w.Tokens[0]) }

// makeRoom adds blanks that take the room of the tokens that are needed. Usable drops them, as it does in every release.
func makeRoom(w *device.Wallet, m *manifest.Manifest, home pool.Tag, need Need) {
	count := need.Now
	for _, n := range need.Reserve {
		count += n
	}
	Usable(w, m, home)
	blank := device.Token{Epoch: blankEpoch, Bytes: make([]byte, token.Size), Reserved: true}
	Put(w, slices.Repeat([]device.Token{blank}, count)...)
}

// doubt marks the tokens that may leave now, for any region. They still go first, but no refill waits for them to be used.
func doubt(w *device.Wallet, m *manifest.Manifest) {
	for i, t := range w.Tokens {
		w.Tokens[i].Doubted = t.Doubted || t.Epoch <= m.Token.Epoch
	}
}

// Trust ends all doubt. It is for a question whose tokens are refused whether they are old or new, which says nothing against the old.
func Trust(w *device.Wallet) {
	for i := range w.Tokens {
		w.Tokens[i].Doubted = false
	}
}

// Usable brings a wallet up to date with a verified manifest, and counts the tokens that may leave under it for a region.
// They are the wallet's first.
func Usable(w *device.Wallet, m *manifest.Manifest, home pool.Tag) int {
	current := keyID(m.Token)
	var accepted []token.KeyID
	if !m.StandIn { // A stand-in says that some of the earlier keys' tokens are lost.
		for _, key := range m.TokenAccepted[max(0, len(m.TokenAccepted)-maxAccepted):] {
			accepted = append(accepted, keyID(key))
		}
	}
	var usable, others []device.Token
	expired := false
	for _, t := range w.Tokens {
		parsed, err := token.Parse(t.Bytes)
		switch {
		case err != nil:
			continue
		case parsed.KeyID == current:
			t.Reserved = m.StandIn // Few phones may have seen a stand-in, so its tokens end with it.
		case t.Epoch > m.Token.Epoch:
			others = append(others, t)
			continue
		case t.Reserved:
			continue // Its day passed unseen. Nothing shows that other phones had that key, even if it is still accepted.
		case !slices.Contains(accepted, parsed.KeyID):
			expired = true
			continue
		}
		if pool.TagIn(parsed.Nonce) == home {
			usable = append(usable, t)
		} else {
			others = append(others, t)
		}
	}
	if expired {
		w.Used -= w.Used / 2
	}
	w.Tokens = append(usable, others...)
	return len(usable)
}

// HomeOf returns the tag of the region that a token was made for.
func HomeOf(t device.Token) pool.Tag {
	parsed, _ := token.Parse(t.Bytes) // Usable drops one that cannot be read.
	return pool.TagIn(parsed.Nonce)
}

func keyID(key manifest.TokenKey) token.KeyID { return sha256.Sum256(key.Key) }

// A Need is what a wallet lacks.
type Need struct {
	Usable  int            // tokens that it has for now
	Trusted int            // those of them that it does not doubt
	Current int            // those of them under the key in use
	Now     int            // tokens that it wants under the manifest's one key
	Reserve map[uint32]int // tokens that it wants under each coming epoch's key
}

// Any reports whether a refill would add anything.
func (n Need) Any() bool { return n.Now > 0 || len(n.Reserve) > 0 }

func (n Need) allDoubted() bool { return n.Usable > 0 && n.Trusted == 0 }

// batchAfter returns the size of a batch for a wallet that has given so many tokens.
func batchAfter(used uint16, quota token.Quota) int {
	return min(firstBatch*(1+int(used)/16), maxBatch, quota.Batch())
}

// NeedOf brings a wallet up to date with a verified manifest, and says what it lacks.
// It wants a batch once half of one is left, and the batch grows with use. A refill asks for less if the quota is small.
func NeedOf(w *device.Wallet, m *manifest.Manifest, home pool.Tag) Need {
	return needUnder(anyQuota, w, m, home)
}

func needUnder(quota token.Quota, w *device.Wallet, m *manifest.Manifest, home pool.Tag) Need {
	need := Need{Usable: Usable(w, m, home), Reserve: map[uint32]int{}}
	for _, t := range w.Tokens[:need.Usable] {
		if !t.Doubted {
			need.Trusted++
		}
		if t.Epoch == m.Token.Epoch {
			need.Current++
		}
	}
	batch := batchAfter(w.Used, quota)
	if need.Trusted <= batch/2 {
		need.Now = batch
	}
	held := map[uint32]int{}
	for _, t := range w.Tokens[need.Usable:] {
		if HomeOf(t) == home {
			held[t.Epoch]++
		}
	}
	for i, key := range m.KeyPlan().Coming {
		want := quota.Reserve()
		if i < token.NearKeys {
			want = max(want, min(batch/4, quota.NearReserve()))
		}
		// An account has few requests under each coming key, so a reserve grows only in large steps,
		// and only with a refill that has another reason.
		if 3*held[key.Epoch] <= want && (need.Now > 0 || held[key.Epoch] == 0) {
			need.Reserve[key.Epoch] = want - held[key.Epoch]
		}
	}
	return need
}
