package bhttp

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/testkit/streamtest"
	"larchmere.example/blindlot/internal/testkit/vectors"
	"larchmere.example/blindlot/internal/wire/bhttp/framed"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/stream"
)

func TestVectors(t *testing.T) {
	var cases []struct{ BHTTP vectors.Hex }
	vectors.Load(t, "rfc9292-bhttp.json", &cases)
	request := Request{Method: "GET", Scheme: "https", Authority: "", Path: "/hello.txt", Header: Fields{
		{Name: "user-agent", Value: "curl/7.16.3 libcurl/7.16.3 OpenSSL/0.9.7l zlib/1.2.3"},
		{Name: "host", Value: "www.example.com"}, {Name: "accept-language", Value: "en, mi"},
	}}
	if got := request.Append(nil, nil); !bytes.Equal(got, cases[0].BHTTP) {
		t.Errorf("known length: %x", got)
	}
	if got := streamtest.Must(t, newEncoder(&request, Indeterminate), nil, 0); !bytes.Equal(Pad(got, len(got)+10), cases[1].BHTTP) {
		t.Errorf("indeterminate length: %x", got)
	}
	for step := range 9 {
		for _, c := range cases[:2] {
			d := NewRequestDecoder()
			if content := streamtest.Must(t, d, c.BHTTP, step); len(content) > 0 || !reflect.DeepEqual(d.Request, request) {
				t.Errorf("decoded %+v, %q", d.Request, content)
			}
		}
		for i, want := range []struct{ server, content string }{
			{"Apache", "Hello World! My content includes a trailing CRLF.\r\n"}, {"", "This content contains CRLF.\r\n"},
		} {
			d := NewResponseDecoder()
			content := streamtest.Must(t, d, cases[2+i].BHTTP, step)
			if string(content) != want.content || d.Response.Status != 200 || d.Response.Header.Get("Server") != want.server {
				t.Errorf("decoded %+v, %q", d.Response, content)
			}
		}
	}
}

// A message may stop only where all that it leaves out is empty sections.
func TestTruncation(t *testing.T) {
	head := Response{Status: 200, Header: Fields{{Name: "a", Value: "b"}}}
	for length, allowed := range map[int]map[int]string{
		3:             {3: "", 8: "", 12: "xyz", 13: "xyz"},
		Indeterminate: {3: "", 8: "", 13: "xyz", 14: "xyz"},
	} {
		message := streamtest.Must(t, newEncoder(&head, length), []byte("xyz"), 0)
		for n := range len(message) + 1 {
			content, err := streamtest.Agree(t, func() stream.Codec { return NewResponseDecoder() }, message[:n], 1)
			if want, ok := allowed[n]; ok != (err == nil) || (ok && string(content) != want) {
				t.Errorf("%x: got %q, %v", message[:n], content, err)
			}
		}
	}
}

func TestRefusals(t *testing.T) {
	with := func(path string, f ...Field) []byte {
		return (&Request{Method: "GET", Scheme: "https", Authority: "a", Path: path, Header: f}).Append(nil, nil)
	}
	many := make(Fields, 128+1)
	for i := range many {
		many[i].Name = "a"
	}
	for name, c := range map[string]struct {
		message []byte
		want    problem.Code
	}{
		"a response":           {(&Response{Status: 200}).Append(nil, nil), problem.Malformed},
		"not binary HTTP":      {[]byte("GET / HTTP/1.1\r\n\r\n"), problem.Malformed},
		"line break in a path": {with("/\r\nx"), problem.Malformed},
		"line break in value":  {with("/", Field{Name: "a", Value: "b\r\nc: d"}), problem.Malformed},
		"space before a value": {with("/", Field{Name: "a", Value: " b"}), problem.Malformed},
		"tab after a value":    {with("/", Field{Name: "a", Value: "b\t"}), problem.Malformed},
		"pseudo-header":        {with("/", Field{Name: ":path", Value: "/x"}), problem.Malformed},
		"empty name":           {with("/", Field{Name: "", Value: "x"}), problem.Malformed},
		"non-zero padding":     {append(with("/"), 0, 1), problem.Malformed},
		"long value":           {with("/", Field{Name: "a", Value: strings.Repeat("x", framed.MaxHead)}), problem.TooLarge},
		"long head":            {with(strings.Repeat("/", 9000), Field{Name: "a", Value: strings.Repeat("x", 9000)}), problem.TooLarge},
		"many fields":          {with("/", many...), problem.TooLarge},
	} {
		if _, err := streamtest.Agree(t, func() stream.Codec { return NewRequestDecoder() }, c.message, 7); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestEncoderHoldsToItsLength(t *testing.T) {
	for _, content := range []string{"ab", "abcd"} {
		if _, err := streamtest.Feed(newEncoder(&Response{Status: 200}, 3), []byte(content), 1); err == nil {
			t.Errorf("%q passed as 3 bytes", content)
		}
	}
}

func FuzzDecoder(f *testing.F) {
	request := Request{Method: "POST", Scheme: "https", Authority: "a", Path: "/b", Header: Fields{{Name: "c", Value: "d"}}}
	response := Response{Status: 404, Header: Fields{{Name: "c", Value: "d"}}}
	for _, length := range []int{2, Indeterminate} {
		f.Add(streamtest.Must(f, newEncoder(&request, length), []byte("hi"), 1), uint8(1))
		f.Add(streamtest.Must(f, newEncoder(&response, length), []byte("hi"), 1), uint8(3))
	}
	f.Fuzz(func(t *testing.T, message []byte, step uint8) {
		isResponse := len(message) > 0 && message[0]&1 != 0 // the framing indicator is odd
		newDecoder := NewRequestDecoder
		if isResponse {
			newDecoder = NewResponseDecoder
		}
		var d *Decoder
		content, err := streamtest.Agree(t, func() stream.Codec { d = newDecoder(); return d }, message, int(step))
		if err != nil {
			return
		}
		again := d.Request.Append(nil, content)
		if isResponse {
			again = d.Response.Append(nil, content)
		}
		second := newDecoder()
		got, err := streamtest.Feed(second, again, 0)
		if errors.Is(err, problem.TooLarge) && len(message) > framed.MaxHead-8 {
			return // the other form can be a few bytes longer
		}
		if err != nil || !bytes.Equal(got, content) || !reflect.DeepEqual(second.Request, d.Request) || !reflect.DeepEqual(second.Response, d.Response) {
			t.Fatalf("%+v came back as %+v, %v", d, second, err)
		}
	})
}
