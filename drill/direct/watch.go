package direct

import (
	"encoding/binary"
	"slices"
	"time"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/client"
)

// DrawOf returns the record of a draw that a real client reports.
func DrawOf(d client.Draw) record.Draw {
	return record.Draw{
		Seat: d.Seat, LiveSeats: d.LiveSeats, Paid: d.Kind == client.Paid, Prepared: d.Kind == call.Prepared, Ahead: d.Kind == call.Ahead,
		Remembered: d.Kind == call.Remembered || d.Kind == call.LaterTurn,
	}
}

// AttemptOf returns the record of a seal that it reports.
func AttemptOf(s client.Seal, at time.Duration) record.Attempt {
	return record.Attempt{
		At: at, Seat: s.Seat, Measurement: s.Measurement, Checkpoint: record.Checkpoint{Size: s.Size, Root: s.Root}, Token: s.TokenDigest,
		Key: binary.BigEndian.Uint64(s.KeyID[:]),
	}
}

// EndAttempt ends a question's last attempt, and reports whether its token is known to have been accepted.
func EndAttempt(attempts []record.Attempt, o client.Outcome, cause string) (accepted bool) {
	last := &attempts[len(attempts)-1]
	last.Outcomes++
	last.Started, last.Unspent, last.Unsent, last.Error = o.Started, o.Unspent, o.Unsent, cause
	// After an earlier attempt at the same seat, it may have been that one's token that started the answer.
	return o.Started && !slices.ContainsFunc(attempts[:len(attempts)-1], func(a record.Attempt) bool { return a.Seat == last.Seat })
}
