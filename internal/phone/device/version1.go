package device

import (
	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/wire/codec"
)

// readVersion1 reads the first release's record. That knew no chats and no seat's release,
// and held only tokens of keys that had been in force.
func readVersion1(in *cryptobyte.String, s *State) bool {
	d := &s.Draws
	var budget uint8
	ok := in.CopyBytes(d.Key[:]) && readTrust(in, &s.Trust) && in.ReadUint8(&budget) && budget <= draw.MaxBudget &&
		readTime(in, &d.Clock) && readAlarm(in, &d.Alarm) && readHeld(in, &d.Held, readPick1) &&
		readList(in, &d.Ties, readQuestion1) && in.ReadUint16(&s.Wallet.Used) && readList(in, &s.Wallet.Tokens, readToken1)
	d.Budget = int(budget)
	for i := range d.Ties {
		d.LastTie++
		d.Ties[i].ID = d.LastTie
		d.Ties[i].Drawn = d.Clock
		d.Ties[i].Used = d.Clock
	}
	return ok
}

func readPick1(in *cryptobyte.String, p *draw.Pick) bool {
	return in.ReadUint32(&p.Seat) && in.ReadUint32(&p.Live)
}

// readQuestion1 makes a tie of one question. If that was in flight, it failed when the app was updated.
func readQuestion1(in *cryptobyte.String, t *draw.Tie) bool {
	q := draw.Question{Failed: true}
	var inFlight bool
	ok := in.CopyBytes(q.Digest[:]) && readPick1(in, &t.Pick) && readTime(in, &q.Expiry) &&
		readBool(in, &inFlight) && readBool(in, &q.Counted)
	t.Questions = []draw.Question{q}
	return ok
}

func readToken1(in *cryptobyte.String, t *Token) bool {
	return in.ReadUint32(&t.Epoch) && codec.ReadBlob(in, &t.Bytes)
}
