package framed

import (
	"cmp"
	"errors"
	"strings"

	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/varint"
)

// errShort means that the input so far is a proper prefix of what is being parsed.
var errShort = errors.New("bhttp: more input needed")

func malformed(what string) error {
	return problem.New(problem.Malformed, "binary HTTP: %s", what)
}

var errHeadTooLarge = problem.New(problem.TooLarge, "binary HTTP: over %d header fields, or %d bytes of them", maxFields, MaxHead)

// A parser walks a head twice: first to find where it ends, allocating nothing,
// then with text set to a copy of it, from which every string is cut.
type parser struct {
	in            []byte
	text          string
	pos           int
	end           bool // no input follows
	indeterminate bool
	err           error
}

func (p *parser) fail(err error) { p.err = cmp.Or(p.err, err) }

func (p *parser) number() int {
	v, n := varint.Read(p.in[p.pos:])
	if n == 0 {
		p.fail(errShort)
	}
	if v > MaxHead {
		p.fail(errHeadTooLarge)
	}
	if p.err != nil {
		return 0
	}
	p.pos += n
	return int(v)
}

func (p *parser) take(n int) string {
	if n > len(p.in)-p.pos {
		p.fail(errShort)
		return ""
	}
	p.pos += n
	if p.text == "" {
		return ""
	}
	return p.text[p.pos-n : p.pos]
}

func (p *parser) fields() Fields {
	if p.end && p.pos == len(p.in) {
		return nil // a message may stop where only empty sections would follow
	}
	stop := -1
	if !p.indeterminate {
		stop = p.number()
		stop += p.pos
	}
	var f Fields
	for count := 0; p.err == nil && p.pos != stop; count++ {
		n := p.number()
		if n == 0 && p.indeterminate {
			break
		}
		name := p.take(n)
		value := p.take(p.number())
		switch {
		case count == maxFields:
			p.fail(errHeadTooLarge)
		case p.err != nil:
		case !p.indeterminate && p.pos > stop:
			p.fail(malformed("a field overruns its section"))
		case p.text == "":
		case !isToken(name) || strings.ContainsAny(value, "\x00\r\n") || trim(value) != value:
			p.fail(malformed("a field has a forbidden character"))
		default:
			f = append(f, Field{strings.ToLower(name), value})
		}
	}
	return f
}

func (p *parser) framing(kind int) {
	flags := p.number()
	if !errors.Is(p.err, errShort) && (p.err != nil || flags&^flagIndeterminate != kind) {
		p.err = malformed("wrong framing indicator")
	}
	p.indeterminate = flags&flagIndeterminate != 0
}

func (p *parser) request() (r Request) {
	p.framing(0)
	r.Method = p.take(p.number())
	r.Scheme = p.take(p.number())
	r.Authority = p.take(p.number())
	r.Path = p.take(p.number())
	if p.text != "" && (!isToken(r.Method) || !isVisible(r.Scheme) || !isVisible(r.Authority) || !isVisible(r.Path)) {
		p.fail(malformed("the method or target has a forbidden character"))
	}
	r.Header = p.fields()
	return r
}

func (p *parser) response() (r Response) {
	p.framing(flagResponse)
	for count := 0; p.err == nil && r.Status < 200; count++ {
		r.Status = p.number()
		if p.err == nil && (r.Status < 100 || r.Status > 599 || count > 8) {
			p.fail(malformed("bad status"))
		}
		r.Header = p.fields()
	}
	return r
}

// trim removes the white space that a field's value may not start or end with.
func trim(value string) string { return strings.Trim(value, " \t") }

func isVisible(s string) bool {
	return !strings.ContainsFunc(s, func(r rune) bool { return r <= ' ' || r >= 0x7f })
}

func isToken(s string) bool {
	return s != "" && isVisible(s) && !strings.ContainsAny(s, `"(),/:;<=>?@[\]{}`)
}
