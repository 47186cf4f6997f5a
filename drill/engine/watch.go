package engine

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"slices"
)

// traces are the start of a question as a program might write it down: as it is or quoted, in hex,
// in base64 and as a list of numbers.
var traces = [][]byte{
	marker,
	hex.AppendEncode(nil, marker),
	base64.StdEncoding.AppendEncode(nil, marker[:markerSize/3*3]),
	bytes.Trim(fmt.Append(nil, marker), "[]"),
}

const longestTrace = 4 * markerSize

// A Watch is a writer that looks for the start of a question in all that it is given.
type Watch struct {
	// Found is called for each write in which one ends.
	Found func()
	// Encoded also looks for one that has been turned into text.
	Encoded bool
	tail    []byte // of what came before, in case a trace spans two writes
}

func (w *Watch) Write(p []byte) (int, error) {
	const keep = longestTrace - 1
	wanted, before := traces[:1], len(w.tail)
	if w.Encoded {
		wanted = traces
	}
	w.tail = append(w.tail, p[:min(len(p), keep)]...)
	if slices.ContainsFunc(wanted, func(trace []byte) bool {
		return bytes.Contains(w.tail[max(before-len(trace)+1, 0):], trace) || bytes.Contains(p, trace)
	}) {
		w.Found()
	}
	if len(p) > keep {
		w.tail = append(w.tail[:0], p[len(p)-keep:]...)
	}
	w.tail = w.tail[max(len(w.tail)-keep, 0):]
	return len(p), nil
}
