package model

// nesting follows the brackets of a text that may be JSON, a byte at a time.
type nesting struct {
	depth           int
	inText, escaped bool
}

func (n *nesting) add(b byte) {
	switch {
	case n.escaped:
		n.escaped = false
	case n.inText:
		n.inText, n.escaped = b != '"', b == '\\'
	case b == '"':
		n.inText = true
	case b == '{' || b == '[':
		n.depth++
	case b == '}' || b == ']':
		n.depth = max(n.depth-1, 0)
	}
}
