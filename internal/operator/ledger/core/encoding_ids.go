package core

// An idForm says whether a message or a commit has replacements' IDs, and a message also runs' numbers. Without them it is as the last release reads it.
type idForm bool

func (ids idForm) version(s Shape, v uint8) uint8 {
	if ids {
		v += withIDs
	}
	return s.version(v)
}

func (ids idForm) append(b []byte, id uint32) []byte {
	if ids {
		b = order.AppendUint32(b, id)
	}
	return b
}

func (d *decoder) id() (id uint32) {
	if d.ids {
		id = d.u32()
	}
	return id
}

func (f Facts) idForm() (ids idForm) {
	for _, m := range f.Machines {
		ids = ids || m.Replacement != 0
	}
	return ids
}

func (v *Ballot) idForm() idForm { return v.Replacement != 0 || v.Number != 0 }

func (r *Reply) idForm() idForm {
	return r.Machine.Replacement != 0 || r.Facts.idForm() || r.Facts.Numbers != [MaxReplicas]RunNumber{}
}

// DropIDs makes the reply one that a peer of the last release can read.
func (r *Reply) DropIDs() {
	r.Machine.Replacement = 0
	for i := range r.Facts.Machines {
		r.Facts.Machines[i].Replacement, r.Facts.Numbers[i] = 0, 0
	}
}

func (m Machine) append(b []byte, ids idForm) []byte {
	return ids.append(order.AppendUint16(b, m.Generation), m.Replacement)
}

func (d *decoder) machine() Machine { return Machine{d.u16(), d.id()} }

func (s Sighting) append(b []byte, ids idForm) []byte {
	b = order.AppendUint64(order.AppendUint64(b, uint64(s.Run)), uint64(s.Mark))
	return ids.append(ids.append(b, s.Replacement), uint32(s.Number))
}

func (d *decoder) sighting() Sighting {
	return Sighting{RunID(d.u64()), Mark(d.u64()), d.id(), RunNumber(d.id())}
}
