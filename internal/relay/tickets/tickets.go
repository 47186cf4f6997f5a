// Package tickets issues a relay's TLS session tickets, and takes each back once.
//
// The relays of one party share the keys, so that a phone can draw any of them and still send its request in the first
// flight. A key is random, serves for ten minutes, lives only in memory, and is forgotten when its last ticket expires.
// So whoever takes a relay later cannot open the first flights that were recorded before.
package tickets

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/wire/handshake"
)

const (
	// periodLength is how long tickets are issued under one key.
	periodLength = 10 * time.Minute
	// A key is kept for keptPeriods after its own, and is made one period ahead, so that every relay has it in time.
	keptPeriods = period(handshake.TicketLife / periodLength)
	// maxUsed bounds the tickets of one period that a relay takes, and so remembers: 7,000 a second, in about 80 MB.
	maxUsed = 1 << 22

	// A ticket is the prefix, the period, and then the nonce and the sealed time and session.
	headSize = len(handshake.TicketPrefix) + 4
)

// A period counts periodLengths since 1970.
type period uint32

func periodOf(t time.Time) period { return period(t.Unix() / int64(periodLength/time.Second)) }

// A key is what relays tell each other.
type key struct {
	Period period `json:"period"`
	// Made decides between keys that two relays made for one period. The earlier wins.
	Made   time.Time `json:"made"`
	Secret []byte    `json:"secret"`
}

const secretSize = 32

func (k key) before(other key) bool {
	return cmp.Or(k.Made.Compare(other.Made), bytes.Compare(k.Secret, other.Secret)) < 0
}

type heldKey struct {
	key
	aead cipher.AEAD
	used map[uint64]struct{} // the start of each ticket's nonce
	own  bool                // this process made it
}

// Keys holds one relay's copy of its party's keys. It is safe for concurrent use.
type Keys struct {
	now func() time.Time
	// started is the first whole second of this process. Before a restart, the relay may have taken any earlier ticket.
	started time.Time

	mu   sync.Mutex
	held map[period]*heldKey
}

// New returns Keys that has none yet. Until it has, it issues tickets that no relay takes.
func New(now func() time.Time) *Keys {
	return &Keys{now: now, started: time.Unix(now().Unix()+1, 0), held: map[period]*heldKey{}}
}

func (k *Keys) wanted(p period) bool {
	current := periodOf(k.now())
	return current-keptPeriods <= p && p <= current+1
}

// merge takes those of the keys that are wanted and win. It needs k.mu.
func (k *Keys) merge(keys []key) {
	for _, offered := range keys {
		held := k.held[offered.Period]
		if len(offered.Secret) != secretSize || !k.wanted(offered.Period) || held != nil && !offered.before(held.key) {
			continue
		}
		block, _ := aes.NewCipher(offered.Secret) // its size has been checked
		aead, _ := cipher.NewGCMWithRandomNonce(block)
		k.held[offered.Period] = &heldKey{key: offered, aead: aead, used: map[uint64]struct{}{}}
	}
}

// exchange takes a peer's keys, and returns this relay's.
func (k *Keys) exchange(theirs []key) (ours []key) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.merge(theirs)
	for _, p := range slices.Sorted(maps.Keys(k.held)) {
		ours = append(ours, k.held[p].key)
	}
	return ours
}

// Rotate forgets the keys that have expired, and makes those for this period and the next unless a peer has.
// It reports whether it made any.
func (k *Keys) Rotate() (made bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	maps.DeleteFunc(k.held, func(p period, _ *heldKey) bool { return !k.wanted(p) })
	now := k.now()
	for _, p := range []period{periodOf(now), periodOf(now) + 1} {
		if k.held[p] == nil {
			secret := make([]byte, secretSize)
			_, _ = rand.Read(secret) // it never fails
			k.merge([]key{{Period: p, Made: now.Round(0), Secret: secret}})
			k.held[p].own, made = true, true
		}
	}
	return made
}

func (k *Keys) of(p period) *heldKey {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.held[p]
}

// Configure makes a listener issue and take tickets. One from TCP is as good as one from QUIC.
func (k *Keys) Configure(config *tls.Config) {
	config.WrapSession = k.issue
	config.UnwrapSession = k.take
}

func (k *Keys) issue(_ tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
	now := k.now()
	held := k.of(periodOf(now))
	if held == nil {
		return []byte{0}, nil // crypto/tls has no way to issue none
	}
	session.EarlyData = true // without this, the encoding leaves out the protocol
	session.Extra = nil
	state, err := session.Bytes()
	if err != nil {
		return nil, err
	}
	head := binary.BigEndian.AppendUint32([]byte(handshake.TicketPrefix), uint32(held.Period))
	stamp := now.Unix()
	if !held.own {
		stamp = max(stamp, k.started.Unix())
	}
	plain := append(binary.BigEndian.AppendUint64(nil, uint64(stamp)), state...)
	return held.aead.Seal(head, nil, plain, nil), nil
}

// take returns a ticket's session, or nil if there must be a full handshake.
func (k *Keys) take(ticket []byte, _ tls.ConnectionState) (*tls.SessionState, error) {
	if len(ticket) < headSize || !handshake.IsTicket(ticket) {
		return nil, nil
	}
	held := k.of(period(binary.BigEndian.Uint32(ticket[len(handshake.TicketPrefix):])))
	if held == nil {
		return nil, nil
	}
	sealed := ticket[headSize:]
	plain, err := held.aead.Open(nil, nil, sealed, nil)
	if err != nil {
		return nil, nil //nolint:nilerr // another party issued it
	}
	issued := time.Unix(int64(binary.BigEndian.Uint64(plain)), 0)
	mayBeUsed := !held.own && issued.Before(k.started)
	if mayBeUsed || k.now().Sub(issued) > handshake.TicketLife || !k.useOnce(held, binary.BigEndian.Uint64(sealed)) {
		return nil, nil
	}
	session, err := tls.ParseSessionState(plain[8:])
	if err != nil {
		return nil, nil //nolint:nilerr // a relay built with another version of Go issued it
	}
	handshake.AllowEarlyDataAtRelay(session)
	return session, nil
}

// useOnce keeps whoever watches a phone's network from replaying its first flight. If the operator did that, it would
// see one request arrive twice, and so learn whose it was.
func (k *Keys) useOnce(held *heldKey, id uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if _, used := held.used[id]; used || len(held.used) >= maxUsed {
		return false
	}
	held.used[id] = struct{}{}
	return true
}

// Clone returns what a peer that has long been running would hold after an exchange: the same keys, and no record of used tickets.
func (k *Keys) Clone() *Keys {
	peer := New(k.now)
	peer.started = time.Time{}
	peer.exchange(k.exchange(nil))
	return peer
}
