// Package phrases shortens a chat's events, which are nearly the same from one to the next. For a phone that asks, a node writes single control
// bytes in place of those parts. No event holds such a byte itself, since JSON escapes them. docs/protocol/messages.md is the specification.
package phrases

const (
	// HeadMark first ends the head of the stream's first event, and from then on stands for that head.
	HeadMark = 1
	// MaxHead is the longest head that a HeadMark may end.
	MaxHead = 512
)

// Table holds what each other control byte stands for. Released phones and nodes share it, so it must never change.
var Table = [...]string{
	0x02: `data: {"id":"chatcmpl-`,
	0x03: `","object":"chat.completion.chunk","created":`,
	0x04: `,"model":"`,
	0x05: `,"choices":[{"index":0,"delta":{`,
	0x06: `"role":"assistant"`,
	0x07: `"content":"`,
	0x08: `"reasoning_content":"`,
	0x0b: `"reasoning":"`,
	0x0c: `"tool_calls":[{"index":`,
	0x0e: `,"id":"call_`,
	0x0f: `","type":"function"`,
	0x10: `,"function":{"`,
	0x11: `arguments":"`,
	0x12: `},"finish_reason":null}]}` + "\n\n",
	0x13: `},"finish_reason":"`,
	0x14: `,"choices":[],"usage":{"prompt_tokens":`,
	0x15: `,"completion_tokens":`,
	0x16: `,"total_tokens":`,
	0x17: `,"prompt_tokens_details":{"cached_tokens":`,
	0x18: "data: [DONE]\n\n",
}

// An Expander writes out the phrases of one stream. A stream that has none passes unchanged.
type Expander struct {
	head    []byte
	hasHead bool
}

// Expand writes out the start of src. It stops at about 16 KiB, so that a hostile stream cannot fill the memory, and returns the rest.
func (e *Expander) Expand(src []byte) (out, rest []byte) {
	out = make([]byte, 0, MaxHead)
	for ; len(src) > 0 && len(out) < 16<<10; src = src[1:] {
		at := len(out)
		switch c := src[0]; {
		case c == HeadMark && e.hasHead:
			out = append(out, e.head...)
		case c == HeadMark:
			e.hasHead = true
		case int(c) < len(Table) && Table[c] != "":
			out = append(out, Table[c]...)
		default:
			out = append(out, c)
		}
		if !e.hasHead && len(e.head) < MaxHead {
			e.head = append(e.head, out[at:]...)
		}
	}
	return out, src
}
