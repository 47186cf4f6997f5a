package drafting

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/codec"
)

// FillPools puts t into the draft of an approval, in place of the pools that it held. It fails if Validate does.
func FillPools(t pool.Table, a *manifest.Approval) error {
	sections := map[manifest.AnnexSection][]byte{}
	if a.Has(manifest.AnnexHardware) {
		sections[manifest.AnnexHardware] = a.Annex.Sections[manifest.AnnexHardware]
	}
	a.Roster, a.Releases, a.Annex = t.Pools[0].Roster, t.Pools[0].Releases, nil
	if len(t.Pools) > 1 || t.Pools.Named() {
		if err := t.Validate(a); err != nil {
			return err
		}
		sections[manifest.AnnexPools] = MarshalPools(t, a)
		if shifts := MarshalShifts(t); shifts != nil {
			sections[manifest.AnnexShifts] = shifts
		}
	}
	if len(sections) > 0 {
		a.Annex = &manifest.Annex{Sections: sections}
	}
	return nil
}

// MarshalPools encodes a table that is valid with the approval a. Pools of several regions often run the same releases,
// so each measurement is written once: the approval's own first, and the others in the order of their first use.
func MarshalPools(t pool.Table, a *manifest.Approval) []byte {
	releases := slices.Clone(a.Releases)
	for _, p := range t.Pools {
		for _, release := range p.Releases {
			if !slices.Contains(releases, release) {
				releases = append(releases, release)
			}
		}
	}
	var b cryptobyte.Builder
	codec.AddList(&b, releases[len(a.Releases):], func(b *cryptobyte.Builder, m attest.Measurement) { b.AddBytes(m[:]) })
	regions := t.Pools.Regions()
	codec.AddList(&b, regions, func(b *cryptobyte.Builder, name string) {
		tag := cmp.Or(t.Tags[name], pool.TagOf(name, regions[0]))
		codec.AddText(b, name)
		b.AddBytes(tag[:])
	})
	b.AddUint8(uint8(len(t.Pools)))
	for i, p := range t.Pools {
		codec.AddText(&b, p.Name)
		codec.AddList(&b, p.Models, codec.AddText)
		b.AddUint8(uint8(slices.Index(regions, p.Region) + 1))
		b.AddUint24(uint32(p.LeastLive))
		if i > 0 {
			b.AddValue(p.Roster)
			codec.AddList(&b, p.Releases, func(b *cryptobyte.Builder, m attest.Measurement) { b.AddUint8(uint8(slices.Index(releases, m))) })
		}
	}
	return b.BytesOrPanic()
}

// MarshalShifts encodes the shifts of a table. It returns nil if no pool has any.
func MarshalShifts(t pool.Table) []byte {
	pools := slices.DeleteFunc(slices.Clone(t.Pools), func(p pool.Pool) bool { return p.Shifts == nil })
	if len(pools) == 0 {
		return nil
	}
	var b cryptobyte.Builder
	codec.AddList(&b, t.Zones, func(b *cryptobyte.Builder, zone manifest.Roster) { b.AddValue(zone) })
	codec.AddList(&b, pools, func(b *cryptobyte.Builder, p pool.Pool) {
		b.AddUint8(uint8(t.Pools.Index(p.Name)))
		b.AddUint16(uint16(p.Shifts.Drain / time.Minute))
		codec.AddList(b, p.Shifts.Runs, func(b *cryptobyte.Builder, r pool.Run) { b.AddUint32(uint32(r.Hours<<24 | r.Seats)) })
	})
	return b.BytesOrPanic()
}

// SetRoster gives a pool other seats. The hours in which its whole roster served keep that, so that added seats serve then too.
func SetRoster(p *pool.Pool, roster manifest.Roster) {
	if p.Shifts != nil {
		shifts := &pool.Shifts{Drain: p.Shifts.Drain}
		for _, run := range p.Shifts.Runs {
			if run.Seats >= p.Roster.Len() {
				run.Seats = max(run.Seats, roster.Len())
			}
			if last := len(shifts.Runs) - 1; last >= 0 && shifts.Runs[last].Seats == run.Seats {
				shifts.Runs[last].Hours += run.Hours
			} else {
				shifts.Runs = append(shifts.Runs, run)
			}
		}
		p.Shifts = shifts
	}
	p.Roster = roster
}
