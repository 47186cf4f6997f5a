package device

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"time"
)

const (
	// ordersRecord holds ordersVersion (1), and then the Orders as JSON. One that is damaged or of a later version holds none.
	ordersRecord  = "orders"
	ordersVersion = 1
	noOrders      = "\x01[]"
)

// An Order is a request for tokens that an issuer may have charged, and whose tokens the wallet has never held.
// Issuers sign the same request again for nothing.
type Order struct {
	// Seed and Items make the request, for the region with the tag Home. Epoch is that of the key in use at the time.
	Seed  [32]byte `json:"seed"`
	Items []Item   `json:"items"`
	Home  [8]byte  `json:"home"`
	Epoch uint32   `json:"epoch"`
	// Sent is when a process last began to send it.
	Sent time.Time `json:"sent"`
	// Batches is the wallet's. The write that stores a batch raises that, and so voids every order: then the others are written again.
	// So a crash at any step may lose a batch, but never stores one twice.
	Batches uint32 `json:"batches"`
}

// An Item asks for tokens under one key.
type Item struct {
	Epoch uint32 `json:"epoch"`
	Key   []byte `json:"key"`
	Count int    `json:"count"`
}

// UpdateOrders is Update for a change of the wallet and its open orders. change returns those that stay open.
// A failure to store them is no error, since a batch matters more than the means to ask for it again:
// unstored then says that no other process can ever see what change did to them.
func UpdateOrders(ctx context.Context, s Storage, change func(*Wallet, []Order) []Order) (unstored bool, _ error) {
	var stored, next []byte
	var failed bool
	err := updateThen(ctx, s, nil, func(st *State) (err error) {
		if stored, err = s.Load(ordersRecord); err != nil {
			return &StorageError{err}
		}
		var open []Order
		if len(stored) == 0 || stored[0] != ordersVersion || json.Unmarshal(stored[1:], &open) != nil {
			open = nil
		}
		open = change(&st.Wallet, slices.DeleteFunc(open, func(o Order) bool { return o.Batches != st.Wallet.Batches }))
		for i := range open {
			open[i].Batches = st.Wallet.Batches
		}
		if len(stored)+len(open) > 0 {
			next, err = json.Marshal(append([]Order{}, open...))
			next = append([]byte{ordersVersion}, next...)
		}
		return err
	}, func() {
		if !bytes.Equal(next, stored) && s.Save(ordersRecord, next) != nil {
			after, err := s.Load(ordersRecord)
			failed = err == nil && bytes.Equal(after, stored)
		}
	})
	return err == nil && failed, err
}
