package device

import (
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/phone/draw"
)

// addChats writes the fields that versions 3 and 4 share.
func addChats(b *cryptobyte.Builder, s *State) {
	addList(b, s.Draws.Waits, func(b *cryptobyte.Builder, t *time.Time) { addTime(b, *t) })
	addList(b, s.Draws.Greetings, addMark)
	for i := range s.Draws.Ties {
		t := &s.Draws.Ties[i]
		b.AddUint8(t.Moves)
		addBool(b, t.Continued)
		b.AddBytes(t.Last[:])
		b.AddBytes(t.Answer[:])
		for _, q := range t.Questions {
			addBool(b, q.Settled)
			b.AddBytes(q.Setting[:])
			b.AddUint8(q.Settings)
			addTime(b, q.Ended)
		}
	}
}

// readVersion3 skips a count of the failures that servers blamed on their load.
func readVersion3(in *cryptobyte.String, s *State) bool {
	return readVersion2(in, s) && in.ReadUint64(&s.Stamp) && in.Skip(1) && readChats(in, s)
}

func readChats(in *cryptobyte.String, s *State) bool {
	ok := readList(in, &s.Draws.Waits, readTime) && readList(in, &s.Draws.Greetings, readMark)
	for i := range s.Draws.Ties {
		ok = ok && readTie3(in, &s.Draws.Ties[i])
	}
	return ok
}

func readTie3(in *cryptobyte.String, t *draw.Tie) bool {
	ok := in.ReadUint8(&t.Moves) && readBool(in, &t.Continued) && in.CopyBytes(t.Last[:]) && in.CopyBytes(t.Answer[:])
	for i := range t.Questions {
		q := &t.Questions[i]
		ok = ok && readBool(in, &q.Settled) && in.CopyBytes(q.Setting[:]) && in.ReadUint8(&q.Settings) && readTime(in, &q.Ended)
	}
	return ok
}
