package wallet

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// maxOrders bounds the open orders that a device stores. A further one is sent all the same.
const maxOrders = 8

// A batch is the tokens of one order, on their way into the wallet.
type batch struct {
	tokens []device.Token
	seed   [32]byte
	// shared says that the order was stored, so that another process may have got the same tokens.
	shared bool
}

// buy gets a batch, which is then unsaved. It needs the turn.
//
// An order is stored before it is sent, and stays open until its tokens are. If a stop, a deadline or a kill loses the reply,
// the next purchase sends that order in place of a new one.
func (r *Refiller) buy(ctx context.Context, m *manifest.Manifest, need Need, renewal bool) error {
	account, err := r.account(ctx)
	if err != nil {
		return err
	}
	items, err := r.itemsFor(ctx, m, need)
	if err != nil {
		return err
	}
	fresh := &device.Order{Items: items, Home: r.Home, Epoch: m.Token.Epoch}
	rand.Read(fresh.Seed[:])
	// The refusal of an open order, which may be for the reserve alone, says nothing of this one.
	for range maxOrders + 1 {
		if err = r.send(ctx, m, account, fresh, renewal); r.ordered == fresh.Seed || !errors.Is(err, problem.QuotaExceeded) {
			break
		}
	}
	// The last of the quota may have gone to a process that was killed a moment ago.
	if errors.Is(err, problem.QuotaExceeded) && r.send(ctx, m, account, nil, renewal) == nil {
		return nil
	}
	return err
}

// send asks the issuers for the open order that is due, or else for fresh. With no fresh order, any open one is due.
func (r *Refiller) send(ctx context.Context, m *manifest.Manifest, account string, fresh *device.Order, renewal bool) error {
	known, _ := device.ReadRefills(ctx, r.Storage) // the batch matters more than a sign of a restore
	var order *device.Order
	var listed bool
	unstored, err := r.saveOrders(ctx, func(w *device.Wallet, open []device.Order) []device.Order {
		if order, open = r.choose(open, m, fresh); order == nil {
			return open
		}
		listed = slices.ContainsFunc(open, func(o device.Order) bool { return o.Seed == order.Seed })
		// The batch's note will end both signs of a restore, for every region.
		if renewal || known.Restored || known.Failed && !r.renewedLately(known) {
			doubt(w, m)
		}
		// A batch that finds the disk full ends with the process. So the wallet is first saved at the size that it will have.
		makeRoom(w, m, r.Home, needOf(*order))
		return open
	})
	if err != nil {
		return err
	} else if order == nil {
		return errors.New("no order is open")
	}
	shared := order != fresh || listed && !unstored
	r.ordered = order.Seed
	p := purchase{epoch: m.Token.Epoch, need: needOf(*order), matured: known.QuotaAt(r.Home).Ahead[m.Token.Epoch]}
	err = r.issue(ctx, m, account, *order, &p)
	if p.refused = errors.Is(err, problem.QuotaExceeded); p.refused {
		p.refusal, _ = errors.AsType[QuotaError](err)
		_ = device.UpdateRefills(ctx, r.Storage, func(known *device.Refills) { p.note(known.QuotaAt(r.Home), r.Now()) }) // or it asks again
	}
	if err != nil {
		// This drops the blanks, as the next question would. An order that another process may be sending is left to that one.
		_, _ = r.saveOrders(ctx, func(_ *device.Wallet, open []device.Order) []device.Order {
			return slices.DeleteFunc(open, func(o device.Order) bool { return o.Seed == order.Seed && p.refused && fresh != nil })
		})
		return err
	}
	r.unsaved = &batch{p.tokens, order.Seed, shared}
	// The batch matters more than its note, which a full disk may refuse.
	_ = device.NoteBatch(ctx, r.Storage, func(known *device.Refills) {
		p.note(known.QuotaAt(r.Home), r.Now())
		if renewal {
			known.Renewed, known.RenewedEpoch = r.Now(), m.Token.Epoch
		}
	})
	return nil
}

// choose returns the order to send, or nil, and the orders that are then open.
func (r *Refiller) choose(open []device.Order, m *manifest.Manifest, fresh *device.Order) (*device.Order, []device.Order) {
	// Issuers repeat a request only a few times for nothing, so processes do not all send the same one.
	abandoned := func(o device.Order) bool { return o.Seed == r.ordered || r.Now().Sub(o.Sent).Abs() > VisitLimit }
	// A phone asks under one key only.
	open = slices.DeleteFunc(open, func(o device.Order) bool {
		return o.Epoch < m.Token.Epoch && abandoned(o)
	})
	for i, o := range open {
		if o.Home == r.Home && o.Epoch == m.Token.Epoch && (abandoned(o) || fresh == nil) {
			open[i].Sent = r.Now()
			return &o, open
		}
	}
	if fresh != nil && len(open) < maxOrders {
		fresh.Sent = r.Now()
		open = append(open, *fresh)
	}
	return fresh, open
}

func needOf(o device.Order) Need {
	need := Need{Reserve: map[uint32]int{}}
	for _, item := range o.Items {
		if item.Epoch == o.Epoch {
			need.Now = item.Count
		} else {
			need.Reserve[item.Epoch] = item.Count
		}
	}
	return need
}

// save stores any unsaved batch, and a change of the wallet. It needs the turn.
func (r *Refiller) save(ctx context.Context, change func(*device.Wallet)) error {
	_, err := r.saveOrders(ctx, func(w *device.Wallet, open []device.Order) []device.Order {
		change(w)
		return open
	})
	return err
}

func (r *Refiller) saveOrders(ctx context.Context, change func(*device.Wallet, []device.Order) []device.Order) (unstored bool, _ error) {
	b := r.unsaved
	unstored, err := device.UpdateOrders(ctx, r.Storage, func(w *device.Wallet, open []device.Order) []device.Order {
		w.Tokens = slices.DeleteFunc(w.Tokens, isBlank)
		if b != nil {
			others := slices.DeleteFunc(slices.Clone(open), func(o device.Order) bool { return o.Seed == b.seed })
			// No token may enter the wallet twice, so only the process that closes an order stores its batch.
			if len(others) < len(open) || !b.shared {
				Put(w, b.tokens...)
				w.Batches++
			}
			open = others
		}
		return change(w, open)
	})
	if err == nil || b != nil && !b.shared && !r.surelyLacks(ctx, b.tokens) {
		r.unsaved = nil
	}
	return unstored, err
}

// surelyLacks reports whether a save that failed has left a batch out of the wallet. One that outlasts its context,
// or fails only in its last step, may store it, and no token may enter the wallet twice.
func (r *Refiller) surelyLacks(ctx context.Context, batch []device.Token) bool {
	st, err := device.Read(ctx, r.Storage)
	return err == nil && ctx.Err() == nil && !slices.ContainsFunc(st.Wallet.Tokens, func(t device.Token) bool {
		return slices.ContainsFunc(batch, func(bought device.Token) bool { return bytes.Equal(bought.Bytes, t.Bytes) })
	})
}
