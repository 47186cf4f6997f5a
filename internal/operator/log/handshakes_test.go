package log

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
)

func TestOnlyPatientHandshakesTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		party := mtlstest.New(t)
		server, platform := PaceHandshakes(party.Identity(mtls.Log, "log").ServerConfig()), party.Identity(mtls.Platform, "platform")
		var done atomic.Int64
		var all sync.WaitGroup
		shake := func(client *tls.Config) {
			a, b := net.Pipe()
			all.Go(func() { tls.Client(a, client).Handshake() })
			all.Go(func() {
				if tls.Server(b, server).Handshake() == nil {
					done.Add(1)
				}
			})
		}
		for range 20 {
			shake(platform.PatientTransport(mtls.Peer{Role: mtls.Log}).TLSClientConfig)
		}
		synctest.Wait()
		shake(platform.ClientConfig(mtls.Peer{Role: mtls.Log}))
		synctest.Wait()
		began, first := time.Now(), done.Load()
		all.Wait()
		if first != 2 || done.Load() != 21 || time.Since(began) != 19*handshakeGap {
			t.Errorf("%d were done at once, and %d after %v", first, done.Load(), time.Since(began))
		}
	})
}
