package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"testing"

	"larchmere.example/blindlot/internal/testkit/fronttest"
	"larchmere.example/blindlot/internal/testkit/simhost"
)

// The fleet's authorities are trusted for its servers alone.
func TestAProxyOverTLSIsNotCheckedAgainstTheFleetsAuthorities(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		_, p, u := stock(t, nil, func(http.ResponseWriter, *http.Request) { t.Error("the proxy got a request") })
		p.config.Proxy = http.ProxyURL(u)
		got := p.try(get(t.Context(), &url.URL{Scheme: "https", Host: "relay.invalid"}, Options{}))
		if _, untrusted := errors.AsType[*tls.CertificateVerificationError](got.err); !untrusted || !Unsent(got.err) {
			t.Errorf("got %v", got.err)
		}
	})
}

func TestASOCKSProxyCarriesARequest(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r, p := party.Start(t), newPhone(t, party)
		p.config.Proxy = http.ProxyURL(&url.URL{Scheme: "socks5", Host: "proxy.invalid"})
		p.config.Dial = func(_ context.Context, _, addr string) (net.Conn, error) {
			if addr != "proxy.invalid:1080" {
				t.Errorf("the phone dialled %s", addr)
			}
			far, err := r.Socket("tcp")
			phones, near := net.Pipe()
			go func() {
				defer far.Close()
				for _, reply := range []string{"\x05\x00", "\x05\x00\x00\x01\x00\x00\x00\x00\x00\x00"} { // no password, and then connected
					near.Read(make([]byte, 300))
					io.WriteString(near, reply)
				}
				go io.Copy(near, far)
				io.Copy(far, near)
			}()
			return phones, err
		}
		p.try(get(t.Context(), r.URL("/v1/view?size=3"), urgent)).want(t, fronttest.View(3))
	})
}
