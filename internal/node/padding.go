package node

import (
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
)

const (
	// tokenSize is what a token counts for. Tokens average less even in a script with three bytes a letter.
	tokenSize = 16
	// A tick with many tokens takes several reads of the model, and so has several events. Their number follows the bytes that the
	// model's server wrote, so it must not count. A flush counts for at least a frame for every tokensPerFrame, which is more.
	tokensPerFrame = 16
	// framing is the most that binary HTTP adds to the output of a flush that is not the last.
	framing = 4
)

// Padding sizes the flushes of an answer by the events that its engine has told Question.Pad of, and not by their output.
// Output that does not fit a flush waits for the next, so an observer of sizes learns only about how many tokens a tick has had.
type Padding struct {
	// frames and tokens are sums over the events since the last flush, and frame is the latest one's.
	frame, frames, tokens int
	// owed is what earlier events count for and no flush has had room for. least is the room that flushes have grown to.
	owed, least int
}

// Add counts an event with so many tokens, which takes about frame bytes besides them.
func (p *Padding) Add(frame, tokens int) {
	p.frame, p.frames, p.tokens = frame, p.frames+frame, p.tokens+tokens
}

// inUse reports whether the engine tells of its events.
func (p *Padding) inUse() bool { return p.frames+p.least > 0 }

// Next returns the room of the next flush, which begins with a head of so many bytes, and how much of the pending output it takes.
// The room grows only for what two flushes would not hold, so one late read of the model does not raise it for good.
// The last flush takes all that is pending. It has two more rooms, for the answer's end and for output that has waited.
func (p *Padding) Next(head, pending int, last bool) (room, taken int) {
	if p.tokens > 0 {
		p.frames = max(p.frames, p.frame*(1+p.tokens/tokensPerFrame))
	}
	owed, room := min(p.owed+head+p.frames+p.tokens*tokenSize, bulk), p.least
	switch {
	case last:
		return layout.Bucket(owed+2*room, envelope.MinFlushRoom), pending
	case owed > 2*room:
		room = layout.Bucket(owed, envelope.MinFlushRoom)
	}
	*p = Padding{owed: max(owed-room, 0), least: min(room, envelope.MaxStickyRoom)}
	return room, min(pending, room-head-framing)
}
