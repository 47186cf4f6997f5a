package scrub

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
)

// A photo is most of its request, and the JSON package is slow over it. So the plain part of each long string value,
// which the package would only copy, is set aside and put back afterwards. It leaves a marker in its place.
const (
	minMedia = 1 << 10
	// keptStart is how much of a string stays for the checks, which look for "data:".
	keptStart = 8
)

// A span is a part of the body.
type span struct{ at, size int }

// aside holds what has been taken out of a body.
type aside struct {
	body   []byte
	media  []span
	marker string // random, so that no request holds it; it stands on both sides of an index into media
}

// setAside returns the body without its media. It rewrites the media in place, in their canonical form.
func setAside(body []byte, least int) (rest []byte, a aside) {
	a.body, a.marker = body, rand.Text()
	copied := 0
	for at := 0; ; {
		start, end, ok := nextString(body, at)
		if !ok {
			break
		}
		at = end + 1
		if end-start < keptStart+least || isKey(body[at:]) || bytes.IndexByte(body[start:start+keptStart], '\\') >= 0 {
			continue
		}
		start += keptStart
		read, written := unescapeSlashes(body[start : start+printable(body[start:end])])
		if read == 0 {
			continue
		}
		rest = append(append(rest, body[copied:start]...), a.marker+strconv.Itoa(len(a.media))+a.marker...)
		a.media, copied = append(a.media, span{start, written}), start+read
	}
	if a.media == nil {
		return body, a
	}
	return append(rest, body[copied:]...), a
}

// nextString finds the content of the first JSON string that opens at or after from.
func nextString(body []byte, from int) (start, end int, ok bool) {
	n := bytes.IndexByte(body[from:], '"')
	if n < 0 {
		return 0, 0, false
	}
	start = from + n + 1
	for end = start; ; end++ {
		if n = bytes.IndexByte(body[end:], '"'); n < 0 {
			return 0, 0, false
		}
		end += n
		backslashes := 0
		for body[end-1-backslashes] == '\\' {
			backslashes++
		}
		if backslashes%2 == 0 {
			return start, end, true
		}
	}
}

func isKey(after []byte) bool { return bytes.HasPrefix(bytes.TrimLeft(after, " \t\r\n"), []byte(":")) }

// printable returns how many bytes at the start of b are from 0x20 to 0x7f.
func printable(b []byte) int {
	const spaces, tops = 0x2020202020202020, 0x8080808080808080
	rest := b
	for ; len(rest) >= 32; rest = rest[32:] {
		w, x := binary.LittleEndian.Uint64(rest), binary.LittleEndian.Uint64(rest[8:])
		y, z := binary.LittleEndian.Uint64(rest[16:]), binary.LittleEndian.Uint64(rest[24:])
		if (w|x|y|z|(w-spaces)|(x-spaces)|(y-spaces)|(z-spaces))&tops != 0 {
			break
		}
	}
	for len(rest) > 0 && rest[0] >= 0x20 && rest[0] <= 0x7f {
		rest = rest[1:]
	}
	return len(b) - len(rest)
}

// unescapeSlashes turns each \/ in b into /, as far as the first escape that only the JSON package can judge.
// Apple's and Android's encoders escape every slash, of which base64 has many.
func unescapeSlashes(b []byte) (read, written int) {
	end := len(b)
	for at := 0; at < end; at += 2 {
		n := bytes.IndexByte(b[at:], '\\')
		if n < 0 {
			break
		}
		switch at += n; {
		case at+1 < len(b) && b[at+1] == '/':
			written += copy(b[written:], b[read:at])
			read = at + 1
		case at+1 == len(b) || !strings.ContainsRune(`nrt"\`, rune(b[at+1])):
			end = at
		}
	}
	return end, written + copy(b[written:], b[read:end])
}

// putBack returns rest with its media, less any that were dropped with their fields.
// If they are still in order it builds that in the body, so that the first need not even move.
func (a aside) putBack(rest []byte) []byte {
	if a.media == nil {
		return rest
	}
	type move struct {
		span
		to int
	}
	var moves []move
	var texts [][]byte
	size := 0
	for i, piece := range bytes.Split(rest, []byte(a.marker)) {
		if i%2 == 0 {
			texts, size = append(texts, piece), size+len(piece)
			continue
		}
		index, _ := strconv.Atoi(string(piece)) // setAside wrote it
		moves = append(moves, move{a.media[index], size})
		size += a.media[index].size
	}
	if moves == nil {
		return rest
	}

	out, shift := a.body, moves[0].at-moves[0].to
	if shift < 0 || shift+size > cap(out) {
		shift = 0
	}
	if size > cap(out) || !slices.IsSortedFunc(moves, func(m, n move) int { return m.at - n.at }) {
		out, shift = make([]byte, size), 0
	}
	out = out[shift : shift+size]
	// In these two orders, no medium lands on one that has yet to move.
	for _, m := range moves {
		if shift+m.to <= m.at {
			copy(out[m.to:], a.body[m.at:m.at+m.size])
		}
	}
	for _, m := range slices.Backward(moves) {
		if shift+m.to > m.at {
			copy(out[m.to:], a.body[m.at:m.at+m.size])
		}
	}
	copy(out, texts[0])
	for i, m := range moves {
		copy(out[m.to+m.size:], texts[i+1])
	}
	return out
}
