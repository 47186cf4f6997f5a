package hpke

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	std "crypto/hpke"
	"crypto/sha256"
	"fmt"
	"testing"

	"larchmere.example/blindlot/internal/operator/ifma"
	"larchmere.example/blindlot/internal/testkit/vectors"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func eachImplementation(run func(name string)) {
	for _, useIFMA = range []bool{false, ifma.Supported()} {
		run(fmt.Sprint("IFMA=", useIFMA))
	}
}

// A party is one private key, in this package and in the standard library.
type party struct {
	std     std.PrivateKey
	send    func(aead uint16, info []byte) ([]byte, Context, error)
	receive func(enc []byte, aead uint16, info []byte) (Context, error)
}

func newParty(kem uint16, secret []byte) party {
	p := party{std: must(must(std.NewKEM(kem)).NewPrivateKey(secret))}
	public := p.std.PublicKey().Bytes()
	if kem == KEMX25519 {
		key := must(NewX25519Key([32]byte(secret)))
		p.send = func(aead uint16, info []byte) ([]byte, Context, error) {
			enc, c, err := SendX25519(Point(public), aead, info)
			return enc[:], c, err
		}
		p.receive = func(enc []byte, aead uint16, info []byte) (Context, error) {
			return key.Receive(Point(enc), aead, info)
		}
		return p
	}
	key := must(NewHybridKey([32]byte(secret)))
	p.send = func(aead uint16, info []byte) ([]byte, Context, error) {
		var enc [HybridEncSize]byte
		c, err := SendHybrid(&enc, key.Public(), aead, info)
		return enc[:], c, err
	}
	p.receive = func(enc []byte, aead uint16, info []byte) (Context, error) {
		return key.Receive((*[HybridEncSize]byte)(enc), aead, info)
	}
	return p
}

func TestVectors(t *testing.T) {
	for _, file := range []string{"rfc9180-hpke-x25519-base.json", "hpke-pq.json"} {
		var cases []struct {
			KEM                  uint16      `json:"kem_id"`
			KDF                  uint16      `json:"kdf_id"`
			AEAD                 uint16      `json:"aead_id"`
			Nonce                vectors.Hex `json:"base_nonce"`
			Exporter             vectors.Hex `json:"exporter_secret"`
			Info, SkRm, Enc, Key vectors.Hex
		}
		vectors.Load(t, file, &cases)
		checked := 0
		eachImplementation(func(name string) {
			for i, v := range cases {
				if v.KDF != KDFSHA256 || (v.KEM != KEMX25519 && v.KEM != KEMHybrid) {
					continue
				}
				c := must(newParty(v.KEM, v.SkRm).receive(v.Enc, v.AEAD, v.Info))
				key, nonce := make([]byte, len(v.Key)), make([]byte, len(v.Nonce))
				if c.Keys(key, nonce); !bytes.Equal(key, v.Key) || !bytes.Equal(nonce, v.Nonce) || !bytes.Equal(c.exporter[:], v.Exporter) {
					t.Errorf("%s, case %d, %s: key %x, nonce %x, exporter %x", file, i, name, key, nonce, c.exporter)
				}
				checked++
			}
		})
		if checked == 0 {
			t.Errorf("%s has no case for us", file)
		}
	}
}

// Whatever we send, with whatever damage on the way, crypto/hpke and this package must
// come to the same verdict and the same keys.
func FuzzAgainstTheStandardLibrary(f *testing.F) {
	for _, hybrid := range []bool{false, true} {
		f.Add(hybrid, []byte{}, []byte{})
		f.Add(hybrid, bytes.Repeat([]byte("info"), 100), []byte{})
		f.Add(hybrid, []byte("info"), make([]byte, 32))
		f.Add(hybrid, []byte("info"), bytes.Repeat([]byte{0xff}, 99))
	}
	f.Fuzz(func(t *testing.T, hybrid bool, info, damage []byte) {
		eachImplementation(func(name string) {
			secret := sha256.Sum256(info)
			p := newParty(map[bool]uint16{false: KEMX25519, true: KEMHybrid}[hybrid], secret[:])
			enc, sent, err := p.send(AES128GCM, info)
			copy(must(enc, err)[max(len(enc)-len(damage), 0):], damage)
			c, err := p.receive(enc, AES128GCM, info)
			want, wantErr := std.NewRecipient(enc, p.std, std.HKDFSHA256(), std.AES128GCM(), info)
			if (err == nil) != (wantErr == nil) || (len(damage) == 0 && c != sent) {
				t.Fatalf("%s: got %v, want %v and the sender's context", name, err, wantErr)
			}
			if err != nil {
				return
			}
			key, nonce, exported := make([]byte, 16), make([]byte, 12), make([]byte, 70)
			c.Keys(key, nonce)
			c.Export(exported, info)
			_, err = want.Open(nil, must(cipher.NewGCM(must(aes.NewCipher(key)))).Seal(nil, nonce, info, nil))
			if err != nil || !bytes.Equal(exported, must(want.Export(string(info), 70))) {
				t.Fatalf("%s: exported %x, %v", name, exported, err)
			}
		})
	})
}

func FuzzHKDF(f *testing.F) {
	f.Add(make([]byte, 64), make([]byte, 300), []byte("info"), uint8(97))
	f.Add([]byte{}, []byte{}, []byte{}, uint8(1))
	f.Fuzz(func(t *testing.T, salt, secret, info []byte, n uint8) {
		salt = salt[:min(len(salt), 64)]
		prk, got := Extract(salt, secret), make([]byte, n)
		if prk.Expand(got, info); !bytes.Equal(got, must(hkdf.Key(sha256.New, secret, salt, string(info), int(n)))) {
			t.Fatalf("%x", got)
		}
	})
}

func TestBadRecipientsAreRefused(t *testing.T) {
	eachImplementation(func(name string) {
		good := must(GenerateHybridKey()).Public()
		for what, key := range map[string][]byte{
			"short":         good[1:],
			"not reduced":   append([]byte{0xff, 0xff}, good[2:]...),
			"low-order key": append(bytes.Clone(good[:len(good)-32]), make([]byte, 32)...),
		} {
			if _, err := SendHybrid(new([HybridEncSize]byte), key, ExportOnly, nil); err == nil {
				t.Errorf("%s: %s", name, what)
			}
		}
		if _, _, err := SendX25519(Point{1}, AES128GCM, nil); err == nil {
			t.Errorf("%s: low-order key", name)
		}
	})
}

func BenchmarkSetup(b *testing.B) {
	for name, kem := range map[string]std.KEM{"X25519": std.DHKEM(ecdh.X25519()), "hybrid": std.MLKEM768X25519()} {
		run := func(what string, f func()) {
			b.Run(name+"/"+what, func(b *testing.B) {
				for b.Loop() {
					f()
				}
			})
		}
		secret := bytes.Repeat([]byte{7}, 32)
		p := newParty(kem.ID(), secret)
		enc, _, _ := p.send(ExportOnly, nil)
		public := p.std.PublicKey().Bytes()
		run("send/stdlib", func() { std.NewSender(must(kem.NewPublicKey(public)), std.HKDFSHA256(), std.ExportOnly(), nil) })
		run("receive/stdlib", func() { must(std.NewRecipient(enc, p.std, std.HKDFSHA256(), std.ExportOnly(), nil)) })
		eachImplementation(func(implementation string) {
			p := newParty(kem.ID(), secret)
			run("send/"+implementation, func() { p.send(ExportOnly, nil) })
			run("receive/"+implementation, func() { must(p.receive(enc, ExportOnly, nil)) })
		})
	}
}
