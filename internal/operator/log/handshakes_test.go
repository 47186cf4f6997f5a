package log

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/known"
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

// A replica that is short of CPU is played by one whose every handshake takes a minute. This shows what keeps it starved, and not
// the elections that follow. Those take e2e.TestTheControllerAtScale with 10,000 platforms: see journal/standby-connections.md.
func TestKnownIssueAStarvedReplicaGoesOnStartingHandshakes(t *testing.T) {
	known.Simulate(t, func(t *testing.T) {
		const platforms = 100
		var underWay atomic.Int64
		server := PaceHandshakes(&tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			underWay.Add(1)
			time.Sleep(time.Minute)
			return nil, context.DeadlineExceeded
		}})
		client := mtlstest.New(t).Identity(mtls.Platform, "platform").PatientTransport(mtls.Peer{Role: mtls.Log}).TLSClientConfig
		var all sync.WaitGroup
		for range platforms {
			a, b := net.Pipe()
			all.Go(func() { tls.Client(a, client).Handshake() })
			all.Go(func() { tls.Server(b, server).Handshake() })
		}
		time.Sleep(time.Second)
		started := underWay.Load()
		all.Wait()
		known.Issue(t, started == platforms, "it started %d handshakes in a second in which none ended", started)
	})
}
