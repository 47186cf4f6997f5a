package wallet

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/token"
)

// anyQuota stands for a quota that no issuer has told the device. It limits nothing.
const anyQuota token.Quota = math.MaxUint32

// A QuotaError is an issuer's word that the account has had a day's tokens.
type QuotaError struct {
	Err        error
	RetryAfter string // the seconds until the issuer's day ends
}

func (e QuotaError) Error() string { return e.Err.Error() }
func (e QuotaError) Unwrap() error { return e.Err }

func dayOf(now time.Time) int64 { return now.Unix() / (24 * 60 * 60) }

func quotaOf(known device.Quota) token.Quota { return cmp.Or(token.Quota(known.Daily), anyQuota) }

// withoutRefused takes out of a need what issuers have already refused today under the manifest's key.
// A question that finds no token still asks them, so a quota that has grown is soon noticed.
func withoutRefused(need Need, known device.Quota, m *manifest.Manifest, now time.Time) Need {
	if known.Day != dayOf(now) || known.Epoch != m.Token.Epoch {
		return need
	}
	if known.Ended {
		need.Now = 0
	}
	if known.ReserveRefused && need.Now == 0 {
		need.Reserve = nil
	}
	return need
}

// A purchase is one request for tokens that an issuer has judged.
type purchase struct {
	epoch   uint32 // of the key in use
	need    Need
	matured int // tokens of the reserve that the request had charged to today
	tokens  []device.Token
	balance token.Balance
	refused bool // the issuer said that the quota is used up
	refusal QuotaError
}

// day returns the day of quota that an issuer's reply is about. The issuers' day ends a little after the device's,
// so a refusal counts for the day whose end it names.
func (p purchase) day(now time.Time) int64 {
	if !p.refused {
		return int64(p.balance.Day)
	}
	if seconds, err := strconv.ParseUint(p.refusal.RetryAfter, 10, 32); err == nil {
		return min(dayOf(now), dayOf(now.Add(time.Duration(seconds)*time.Second-12*time.Hour)))
	}
	return dayOf(now)
}

// note brings what a device knows of its quota up to date.
func (p purchase) note(known *device.Quota, now time.Time) {
	before, day := *known, p.day(now)
	if before.Ahead == nil {
		known.Ahead = map[uint32]int{}
	}
	maps.DeleteFunc(known.Ahead, func(epoch uint32, _ int) bool { return epoch <= p.epoch })
	known.Ended = before.Ended && before.Day == day
	switch {
	case p.refused && p.need.Now > 0:
		known.Left, known.Ended = 0, true
	case p.refused && before.Day != day:
		known.Left = known.Daily - min(known.Daily, uint32(p.matured))
	case p.refused:
	case p.balance.Quota == 0:
		// An issuer that gives no balance has charged the whole batch to today.
		*known = device.Quota{Ahead: known.Ahead}
		return
	default:
		known.Daily, known.Left, known.Ended = uint32(p.balance.Quota), p.balance.Left, p.balance.Left == 0
	}
	charged := uint32(p.matured)
	lacking := maps.Clone(p.need.Reserve)
	for _, t := range p.tokens {
		if t.Epoch != p.epoch {
			known.Ahead[t.Epoch]++
			delete(lacking, t.Epoch)
		} else {
			charged++
		}
	}
	known.Day, known.Epoch, known.ReserveRefused = day, p.epoch, len(lacking) > 0
	// An issuer may not know all that the others have signed.
	if before.Day == known.Day && before.Daily == known.Daily && before.Left >= charged {
		known.Left = min(known.Left, before.Left-charged)
	}
}

// A Count is how many questions a device can ask.
type Count struct {
	Tokens int // without reaching an issuer
	Quota  int // in a day, or zero until an issuer has said
	Left   int // today, or -1 until an issuer has said
}

// CountOf counts from what a device has stored.
func (r *Refiller) CountOf(ctx context.Context, w *device.Wallet) (Count, error) {
	refills, err := device.ReadRefills(ctx, r.Storage)
	if err != nil {
		return Count{}, err
	}
	known := refills.QuotaAt(r.Home)
	count := Count{Quota: int(known.Daily), Left: int(known.Daily)}
	inUse := known.Epoch
	if m := r.Manifest(); m != nil && m.StandIn {
		inUse = m.Token.Epoch
	}
	waits := func(t device.Token) bool { return t.Reserved && t.Epoch != inUse } // A stand-in's tokens stay Reserved.
	for _, t := range w.Tokens {
		if !waits(t) && HomeOf(t) == r.Home {
			count.Tokens++
		}
	}
	switch {
	case known.Day == dayOf(r.Now()) && (known.Daily > 0 || known.Ended):
		count.Left = int(known.Left)
	case known.Daily == 0:
		count.Left = -1
		return count, nil
	}
	// The newest reserve whose day has come is among the tokens, or spent, and not yet charged.
	matured := 0
	for _, epoch := range slices.Sorted(maps.Keys(known.Ahead)) {
		if !slices.ContainsFunc(w.Tokens, func(t device.Token) bool { return waits(t) && t.Epoch == epoch }) {
			matured = known.Ahead[epoch]
		}
	}
	count.Left = max(count.Left-matured, 0) + count.Tokens
	if count.Quota > 0 {
		count.Left = min(count.Left, count.Quota)
	}
	return count, nil
}
