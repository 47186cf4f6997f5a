package ohttp

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"larchmere.example/blindlot/internal/operator/ifma"
	"larchmere.example/blindlot/internal/testkit/streamtest"
	"larchmere.example/blindlot/internal/testkit/vectors"
	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/ohttp/encap"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/stream"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var testKey = must(DeriveKey([32]byte{1}, 259))

func (k *PrivateKey) only(id uint8) *PrivateKey {
	if id != k.config.ID() {
		return nil
	}
	return k
}

func TestVectors(t *testing.T) {
	for mode, file := range map[Mode]string{Plain: "rfc9458-ohttp.json", Chunked: "chunked-ohttp.json"} {
		var v struct {
			Secret            vectors.Hex `json:"gateway_secret_key"`
			Config            vectors.Hex `json:"key_config"`
			Request, Response vectors.Hex
			SealedRequest     vectors.Hex `json:"encapsulated_request"`
			SealedResponse    vectors.Hex `json:"encapsulated_response"`
			Pieces            []int       `json:"response_chunk_plaintext_lengths"`
		}
		vectors.Load(t, file, &v)
		key := must(newPrivateKey(1, [32]byte(v.Secret)))
		if !bytes.Equal(key.Config().Bytes(), v.Config) {
			t.Errorf("%s: key configuration %x", file, key.Config().Bytes())
		}
		for step := range 20 {
			o := NewRequestOpener(key.only, mode)
			if got := streamtest.Must(t, o, v.SealedRequest, step); !bytes.Equal(got, v.Request) {
				t.Errorf("%s: request %x", file, got)
			}
			if got := streamtest.Must(t, o.exchange.Response(), v.SealedResponse, step); !bytes.Equal(got, v.Response) {
				t.Errorf("%s: response %x", file, got)
			}
			s := must(responseSealer(&o.exchange, v.SealedResponse[:16]))
			var sealed []byte
			rest := v.Response
			for _, n := range v.Pieces {
				sealed, rest = must(s.Append(sealed, rest[:n], false)), rest[n:]
			}
			if sealed = must(s.Append(sealed, rest, true)); !bytes.Equal(sealed, v.SealedResponse) {
				t.Errorf("%s: sealed response %x", file, sealed)
			}
		}
	}
}

func TestRoundTrip(t *testing.T) {
	chacha := must(ParseKeyConfig(slices.Concat(testKey.config.Bytes()[:35], []byte{0, 8, 0, 9, 0, 1, 0, 1, 0, 3})))
	for _, config := range []*KeyConfig{must(ParseKeyConfig(testKey.Config().Bytes())), chacha} {
		for _, mode := range []Mode{Plain, Chunked} {
			for _, size := range []int{0, 1, chunk.Size, chunk.Size + 1, MaxPlain} {
				for _, step := range []int{0, 999, 70_000} {
					message := make([]byte, size)
					rand.Read(message)
					client, gateway := must(NewRequestSealer(config, mode)), NewRequestOpener(testKey.only, mode)
					request := streamtest.Must(t, gateway, streamtest.Must(t, client, message, step), step)
					response := streamtest.Must(t, stream.Chain{must(gateway.Response()), client.Response()}, request, step)
					if !bytes.Equal(response, message) {
						t.Fatalf("suites %x, mode %d, %d bytes in pieces of %d: changed", config.Bytes()[37:], mode, size, step)
					}
				}
			}
		}
	}
}

// Otherwise the chunks would show where an envelope's padding begins.
func TestRequestChunksDoNotFollowWrites(t *testing.T) {
	const size = 3*chunk.Size + 5
	for _, step := range []int{0, 100, chunk.Size, 20_000} {
		sealed := streamtest.Must(t, must(NewRequestSealer(testKey.Config(), Chunked)), make([]byte, size), step)
		if want := encap.PrefixSize + size + 4*chunk.TagSize + 3*4 + 1; len(sealed) != want {
			t.Errorf("writes of %d sealed to %d bytes, want %d", step, len(sealed), want)
		}
	}
}

func TestAnyDamageIsRefused(t *testing.T) {
	for _, mode := range []Mode{Plain, Chunked} {
		client, gateway := must(NewRequestSealer(testKey.Config(), mode)), NewRequestOpener(testKey.only, mode)
		request := streamtest.Must(t, &client.Sealer, []byte("a question"), 4)
		streamtest.Must(t, gateway, request, 0)
		response := streamtest.Must(t, must(gateway.Response()), []byte("an answer"), 4)
		for message, fresh := range map[string]func() stream.Codec{
			string(request):  func() stream.Codec { return NewRequestOpener(testKey.only, mode) },
			string(response): func() stream.Codec { return client.Response() },
		} {
			for i := range len(message) {
				flipped := []byte(message)
				flipped[i] ^= 1
				for _, bad := range [][]byte{flipped, []byte(message[:i]), []byte(message + message[i:])} {
					if _, err := streamtest.Agree(t, fresh, bad, 3); err == nil {
						t.Fatalf("mode %d: accepted %x for %x", mode, bad, message)
					}
				}
			}
		}
		if _, err := streamtest.Feed(NewRequestOpener(testKey.only, 1-mode), request, 0); err == nil {
			t.Errorf("mode %d opened as the other", mode)
		}
	}
}

func TestTypedErrors(t *testing.T) {
	prefix := streamtest.Must(t, must(NewRequestSealer(testKey.Config(), Chunked)), nil, 0)[:encap.PrefixSize]
	for name, c := range map[string]struct {
		mode    Mode
		message []byte
		want    problem.Code
	}{
		"other key":       {Plain, slices.Concat([]byte{4}, prefix[1:]), problem.UnknownGatewayKey},
		"other AEAD":      {Plain, slices.Concat(prefix[:6], []byte{2}, prefix[7:]), problem.UnknownGatewayKey},
		"low-order point": {Plain, slices.Concat(prefix[:encap.HeaderSize], make([]byte, 32)), problem.Malformed},
		"huge chunk":      {Chunked, slices.Concat(prefix, bytes.Repeat([]byte{0xff}, 8)), problem.TooLarge},
		"huge last chunk": {Chunked, slices.Concat(prefix, make([]byte, 2*chunk.MaxSize)), problem.TooLarge},
		"huge plain":      {Plain, slices.Concat(prefix, make([]byte, 2*MaxPlain)), problem.TooLarge},
	} {
		if _, err := NewRequestOpener(testKey.only, c.mode).Append(nil, c.message, false); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v before the end", name, err, c.want)
		}
	}
}

func TestDeriveKey(t *testing.T) {
	same, next := must(DeriveKey([32]byte{1}, 259)).Config(), must(DeriveKey([32]byte{1}, 259+256)).Config()
	if same.ID() != 3 || !bytes.Equal(same.Bytes(), testKey.Config().Bytes()) || bytes.Equal(same.Bytes(), next.Bytes()) {
		t.Fatalf("%x, then %x", same.Bytes(), next.Bytes())
	}
}

// The fuzzer cannot forge, so all that opens must be (a prefix of) the seed's text.
func FuzzRequestOpener(f *testing.F) {
	text := []byte("a question")
	for _, mode := range []Mode{Plain, Chunked} {
		f.Add(streamtest.Must(f, &must(NewRequestSealer(testKey.Config(), mode)).Sealer, text, 4), uint8(mode), uint8(5))
	}
	f.Fuzz(func(t *testing.T, data []byte, mode, step uint8) {
		got, err := streamtest.Agree(t, func() stream.Codec { return NewRequestOpener(testKey.only, Mode(mode%2)) }, data, int(step))
		if !bytes.HasPrefix(text, got) || (err == nil && len(got) < len(text)) {
			t.Fatalf("opened %q, %v", got, err)
		}
	})
}

func FuzzResponseOpener(f *testing.F) {
	text := []byte("an answer")
	fixed := func(mode Mode) encap.Exchange { return encap.Exchange{Mode: mode, Suite: encap.Suites[0]} }
	for _, mode := range []Mode{Plain, Chunked} {
		e := fixed(mode)
		f.Add(streamtest.Must(f, must(responseSealer(&e, make([]byte, 16))), text, 4), uint8(mode), uint8(5))
	}
	f.Fuzz(func(t *testing.T, data []byte, mode, step uint8) {
		got, err := streamtest.Agree(t, func() stream.Codec { return fixed(Mode(mode % 2)).Response() }, data, int(step))
		if !bytes.HasPrefix(text, got) || (err == nil && len(got) < len(text)) {
			t.Fatalf("opened %q, %v", got, err)
		}
	})
}

func BenchmarkExchange(b *testing.B) {
	message, buf := make([]byte, 3700), make([]byte, 0, 8<<10)
	b.Run("phone", func(b *testing.B) {
		for b.Loop() {
			s := must(NewRequestSealer(testKey.Config(), Chunked))
			must(s.Append(buf, message, true))
			must(s.Response().Append(buf, message[:16], false))
		}
	})
	request := streamtest.Must(b, must(NewRequestSealer(testKey.Config(), Chunked)), message, 0)
	for name, key := range map[string]*PrivateKey{"gateway": testKey, "gateway-ifma": testKey.WithExchanger(ifma.KeyExchanger)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				o := NewRequestOpener(key.only, Chunked)
				must(o.Append(buf, request, true))
				must(must(o.Response()).Append(buf, message[:2100], true))
			}
		})
	}
}

func TestAPhoneSealsItsPiecesAsAStreamIsSealed(t *testing.T) {
	for _, mode := range []Mode{Plain, Chunked} {
		for _, size := range []int{0, 1, chunk.Size - 1, chunk.Size, chunk.Size + 1, 2 * chunk.Size, 5*chunk.Size + 7} {
			request := make([]byte, size)
			rand.Read(request)
			pieces := [][]byte{request[:size/7], nil, request[size/7 : size-size/5], request[size-size/5:]}
			sealed, response, err := encap.Seal(testKey.Config(), mode, pieces...)
			if want := streamtest.Must(t, must(NewRequestSealer(testKey.Config(), mode)), request, 1000); err != nil || len(sealed) != len(want) {
				t.Fatalf("mode %d: %d bytes sealed to %d, want %d: %v", mode, size, len(sealed), len(want), err)
			}
			gateway := NewRequestOpener(testKey.only, mode)
			if got := streamtest.Must(t, gateway, sealed, 0); !bytes.Equal(got, request) || !bytes.Equal(bytes.Join(pieces, nil), request) {
				t.Fatalf("mode %d: a request of %d bytes has changed", mode, size)
			}
			answer := streamtest.Must(t, must(gateway.Response()), []byte("an answer"), 4)
			if got := streamtest.Must(t, response, answer, 0); string(got) != "an answer" {
				t.Fatalf("mode %d: the response opened as %q", mode, got)
			}
		}
	}
}
