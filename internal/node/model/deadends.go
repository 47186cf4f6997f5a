package model

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"unicode/utf8"

	"larchmere.example/blindlot/internal/node/model/schema"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

// llama.cpp aborts when a grammar allows none of the tokens that the model may write next. So the node sends no grammar with such a dead end.

var errUnwritable = problem.New(problem.Rejected, "a schema, pattern, grammar or choice asks for a character that this model cannot write")

// A byteProbe is a character whose UTF-8 has a certain byte, and otherwise only usual ones.
type byteProbe struct {
	b         byte
	character rune
}

// byteProbes returns one for each byte that UTF-8 uses, but for NUL and the space.
func byteProbes() (probes []byteProbe) {
	for b := 1; b <= 0xf4; b++ {
		var spelled []byte
		switch {
		case b == ' ' || b == 0xc0 || b == 0xc1:
			continue
		case b < 0x80:
			spelled = []byte{byte(b)}
		case b < 0xc0:
			spelled = []byte{0xc3, byte(b)}
		case b == 0xe0:
			spelled = []byte{byte(b), 0xa4, 0x85}
		default:
			spelled = []byte{byte(b), 0x90 - byte(b/0xf4*0x10), 0x85, 0x85} // 0xF4 takes no second byte over 0x8F.
		}
		r, _ := utf8.DecodeRune(spelled)
		probes = append(probes, byteProbe{byte(b), r})
	}
	return probes
}

// learnBytes finds the bytes that the model's vocabulary lacks. The server's tokenizer drops those, or fails.
func (d *llamaDialect) learnBytes(ctx context.Context, s *server) error {
	survives := func(probes []byteProbe) (bool, error) {
		var text strings.Builder
		for _, p := range probes {
			text.WriteString("a" + string(p.character) + "a")
		}
		tokens, err := tokenize(ctx, s, text.String(), false)
		var spelled string
		if err == nil {
			spelled, err = spellTokens(ctx, s, tokens)
		}
		if declined(err) {
			return false, nil
		}
		return strings.Contains(spelled, text.String()), err
	}
	probes := byteProbes()
	if all, err := survives(probes); all || err != nil { // as with most models
		return err
	}
	for _, p := range probes {
		if has, err := survives([]byteProbe{p}); err != nil {
			return err
		} else if !has {
			d.lacks = append(d.lacks, p.b)
		}
	}
	return nil
}

// checkWritable fails if a grammar has a place where the model could write no character.
func (d *llamaDialect) checkWritable(g chat.Grammar) error {
	writes := func(r rune) bool {
		var spelled [utf8.UTFMax]byte
		return !slices.ContainsFunc(utf8.AppendRune(spelled[:0], r), func(b byte) bool { return bytes.IndexByte(d.lacks, b) >= 0 })
	}
	if len(d.lacks) > 0 && !schema.Writable(g, writes) {
		return errUnwritable
	}
	return nil
}
