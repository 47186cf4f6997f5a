package device

import (
	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/phone/draw"
)

// addVersion4 writes the fields that follow those of version 2.
func addVersion4(b *cryptobyte.Builder, s *State) {
	d := &s.Draws
	addChats(b, s)
	b.AddUint64(s.Stamp)
	b.AddUint32(d.Excess.Sum)
	addTime(b, d.Excess.Draws)
	addTime(b, d.Excess.Follows)
	if d.Held != nil {
		b.AddUint32(uint32(d.Held.Toll))
	}
	for i := range d.Ties {
		addMark(b, &d.Ties[i].Asked)
		for _, q := range d.Ties[i].Questions {
			addBool(b, q.Second)
		}
	}
}

func readVersion4(in *cryptobyte.String, s *State) bool {
	d := &s.Draws
	ok := readVersion2(in, s) && readChats(in, s) && in.ReadUint64(&s.Stamp) &&
		in.ReadUint32(&d.Excess.Sum) && readTime(in, &d.Excess.Draws) && readTime(in, &d.Excess.Follows)
	if d.Held != nil {
		var cost uint32
		ok = ok && in.ReadUint32(&cost)
		d.Held.Toll = draw.Toll(cost)
	}
	for i := range d.Ties {
		tie := &d.Ties[i]
		ok = ok && readMark(in, &tie.Asked)
		for j := range tie.Questions {
			ok = ok && readBool(in, &tie.Questions[j].Second)
		}
	}
	return ok
}
