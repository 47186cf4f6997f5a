package device

import (
	"maps"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/wire/codec"
)

// A state of version 5 ends with these fields only if it has anything to say of a pool other than the first.
// Its lost regions follow them if it has any, or any debts, and then each pool's debt if it has any.

// usedPools returns, in order, the other pools whose state is worth storing, and whether the fields are needed.
func usedPools(d *draw.State) (ids []draw.PoolID, needed bool) {
	ids = slices.DeleteFunc(slices.Sorted(maps.Keys(d.Others)), func(id draw.PoolID) bool { return *d.Others[id] == draw.PoolState{} })
	return ids, len(ids) > 0 || slices.ContainsFunc(d.Ties, func(t draw.Tie) bool { return t.Pool != 0 })
}

func addPools(b *cryptobyte.Builder, d *draw.State, lost []Loss) {
	ids, needed := usedPools(d)
	if !needed && len(lost) == 0 && !inDebt(d, ids) {
		return
	}
	addList(b, ids, func(b *cryptobyte.Builder, id *draw.PoolID) {
		p := d.Others[*id]
		b.AddUint64(uint64(*id))
		addHeld(b, p.Held)
		addExcess(b, p)
		addAlarm(b, p.Alarm)
	})
	for i := range d.Ties {
		b.AddUint64(uint64(d.Ties[i].Pool))
	}
	if len(lost) > 0 || inDebt(d, ids) {
		addList(b, lost, func(b *cryptobyte.Builder, l *Loss) {
			codec.AddText(b, l.Region)
			addTime(b, l.Tried)
		})
	}
	if inDebt(d, ids) {
		for _, id := range append(ids, 0) {
			b.AddUint16(d.In(id).Debt)
		}
	}
}

func inDebt(d *draw.State, others []draw.PoolID) bool {
	return d.Debt > 0 || slices.ContainsFunc(others, func(id draw.PoolID) bool { return d.Others[id].Debt > 0 })
}

func readPools(in *cryptobyte.String, d *draw.State, lost *[]Loss) bool {
	if in.Empty() {
		return true
	}
	var read []draw.PoolID
	ok := readList(in, &read, func(in *cryptobyte.String, id *draw.PoolID) bool {
		if !in.ReadUint64((*uint64)(id)) {
			return false
		}
		p := d.In(*id)
		ok := readHeld(in, &p.Held, readPick) && readExcess(in, p) && readAlarm(in, &p.Alarm)
		if p.Held != nil {
			p.Held.Pool = *id
		}
		return ok
	})
	for i := range d.Ties {
		ok = ok && in.ReadUint64((*uint64)(&d.Ties[i].Pool))
	}
	hasLost := ok && !in.Empty()
	if hasLost {
		ok = readList(in, lost, func(in *cryptobyte.String, l *Loss) bool {
			return codec.ReadText(in, &l.Region) && readTime(in, &l.Tried)
		})
	}
	hasDebts := !in.Empty()
	for _, id := range append(slices.Clip(read), 0) {
		ok = ok && (!hasDebts || in.ReadUint16(&d.In(id).Debt))
	}
	ids, needed := usedPools(d)
	return ok && (needed || hasLost) && hasLost == (len(*lost) > 0 || hasDebts) && hasDebts == inDebt(d, ids) && slices.Equal(ids, read)
}
