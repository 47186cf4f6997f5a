// Package bars keeps the accounts that the operator has barred.
//
// Every issuer of every region holds the whole list, on its disk too. The operator's command gives an order to each,
// and each keeps fetching the others' lists. Of two orders for one account the later version wins, so lists that
// have met are equal, and an old disk undoes nothing.
package bars

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/issuer/account"
)

// A Tag stands for an account, whose name no issuer is sent or stores.
type Tag [sha256.Size]byte

// TagOf returns an account's tag.
func TagOf(id account.ID) Tag { return sha256.Sum256([]byte("blindlot barred account v1\n" + id)) }

// A State is the latest order for one account. It is zero if there was none.
type State struct {
	Version uint64 `json:"version"`
	Barred  bool   `json:"barred"`
}

// replaces lets a bar win against a lifting of the same version.
func (s State) replaces(old State) bool {
	return s.Version > old.Version || s.Version == old.Version && s.Barred && !old.Barred
}

// An Order bars an account or lifts its bar.
type Order struct {
	Tag   Tag   `json:"tag"`
	State State `json:"state"`
}

const (
	// maxAccounts bounds the list, to 4 MB. Accounts whose bar was lifted count too.
	maxAccounts = 100_000
	// A version is a time in milliseconds, and may be maxLead ahead of an issuer's clock. That is 9,000 years, so no wrong clock hides an order.
	// Since the bound rises, the operator can always beat a version that a stolen issuer has spread.
	maxLead = 1 << 48
	// A list is sent and stored as version(1) ‖ (tag(32) ‖ version(8) ‖ barred(1))…, in the order of the tags.
	formatVersion = 1
	recordSize    = sha256.Size + 8 + 1
)

// A list never changes once it is made.
type list struct {
	states  map[Tag]State
	encoded []byte
	digest  [sha256.Size]byte
}

func newList(states map[Tag]State) *list {
	encoded := []byte{formatVersion}
	for _, tag := range slices.SortedFunc(maps.Keys(states), func(a, b Tag) int { return bytes.Compare(a[:], b[:]) }) {
		var barred byte
		if states[tag].Barred {
			barred = 1
		}
		encoded = append(binary.BigEndian.AppendUint64(append(encoded, tag[:]...), states[tag].Version), barred)
	}
	return &list{states, encoded, sha256.Sum256(encoded)}
}

func parseList(data []byte) (orders []Order, err error) {
	if len(data)%recordSize != 1 || data[0] != formatVersion {
		return nil, errors.New("the list of barred accounts has an unknown format")
	}
	for record := range slices.Chunk(data[1:], recordSize) {
		orders = append(orders, Order{Tag(record), State{binary.BigEndian.Uint64(record[sha256.Size:]), record[recordSize-1] != 0}})
	}
	return orders, nil
}

// with returns l itself if the orders hold nothing new. It skips any whose version is over maxLead ahead of now.
func (l *list) with(orders []Order, now time.Time) *list {
	var states map[Tag]State
	highest := uint64(max(now.UnixMilli(), 0)) + maxLead
	for _, o := range orders {
		if o.State.Version <= highest && o.State.replaces(l.states[o.Tag]) {
			if states == nil {
				states = maps.Clone(l.states)
			}
			states[o.Tag] = o.State
		}
	}
	if states == nil {
		return l
	}
	return newList(states)
}
