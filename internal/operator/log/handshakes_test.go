package log

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/server/session"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simhost"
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

// A replica that is short of CPU is played by one that takes long to make each handshake's keys.
func TestAStarvedReplicaStartsFewerHandshakes(t *testing.T) {
	for keying, want := range map[time.Duration]int64{0: 100, 5 * time.Millisecond: 67, time.Minute: 17} {
		synctest.Test(t, func(t *testing.T) {
			var started atomic.Int64
			server := PaceHandshakes(&tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
				started.Add(1)
				time.Sleep(keying)
				return nil, context.DeadlineExceeded
			}})
			client := mtlstest.New(t).Identity(mtls.Platform, "platform").PatientTransport(mtls.Peer{Role: mtls.Log}).TLSClientConfig
			var all sync.WaitGroup
			for range 100 {
				a, b := net.Pipe()
				all.Go(func() { tls.Client(a, client).Handshake() })
				all.Go(func() { tls.Server(b, server).Handshake() })
			}
			time.Sleep(999 * time.Millisecond)
			if started.Load() != want {
				t.Errorf("with keys that take %v, it started %d handshakes in a second, want %d", keying, started.Load(), want)
			}
			all.Wait()
		})
	}
}

func TestPlatformsWaitForAStarvedReplicaAndADownloadPassesThem(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party, addr := mtlstest.New(t), mtlstest.FreeAddr(t)
		ctx, cancel := context.WithCancel(simhost.Context(t))
		defer cancel()
		server, platform := party.Identity(mtls.Log, "log").ServerConfig(), party.Identity(mtls.Platform, "platform")
		certificate := server.GetCertificate
		server.NextProtos, server.GetCertificate = []string{session.Protocol}, func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			time.Sleep(longestTurn)
			return certificate(hello)
		}
		const platforms = 250 // which take 15 s
		var accepted atomic.Int64
		go serve.Links(ctx, addr, PaceHandshakes(server), http.NotFoundHandler(), func(conn *tls.Conn) { accepted.Add(1); conn.Close() })
		time.Sleep(time.Second)
		for range platforms {
			go session.NewTransport(func() *http.Transport { return platform.PatientTransport(mtls.Peer{Role: mtls.Log}) }).Connect(ctx, addr)
		}
		time.Sleep(time.Second)
		download, began := platform.PatientTransport(mtls.Peer{Role: mtls.Log}), time.Now()
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+addr, nil)
		if resp, err := download.RoundTrip(request); err != nil || resp.Body.Close() != nil || time.Since(began) > time.Second {
			t.Errorf("a download, after %v: %v", time.Since(began), err)
		}
		download.CloseIdleConnections()
		if time.Sleep(time.Minute); accepted.Load() != platforms {
			t.Errorf("%d of %d got through at their first try", accepted.Load(), platforms)
		}
	})
}
