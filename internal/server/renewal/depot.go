package renewal

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// Protocol is the ALPN name under which a server asks for its renewals. It sends a count in four bytes and
	// that many RenewalIDs. The depot sends the length in four bytes of a list of certificates in PEM, and the list.
	Protocol = "blindlot-renewals/1"
	// Path is where the desk puts certificates, and where depots get one another's.
	Path = "/v1/certificates"

	depotFile = "fleet-certificates"
	// A platform has a certificate for each seat and one of its own, and a fleet has at most 65,536 seats.
	mostIDs, longestList = 1<<16 + 1, 128 << 20
	copyEvery            = time.Minute
	exchangeTime         = 10 * time.Second
)

// A Depot is a log replica's copy of the whole fleet's certificates.
type Depot struct {
	set *Set
	id  *mtls.Identity
}

// OpenDepot reads the depot in a replica's data folder.
func OpenDepot(dataDir string, id *mtls.Identity) *Depot {
	return &Depot{Open(filepath.Join(dataDir, depotFile)), id}
}

// Offer adds Protocol to a listener's config, whose GetConfigForClient must be set and is still called. A caller that asks for Protocol gets
// no other, and may show a certificate that has expired: its machine may have been off, or have lost the disk with its renewal.
func (d *Depot) Offer(config *tls.Config) {
	config.NextProtos = append(config.NextProtos, Protocol)
	lenient, before := config.Clone(), config.GetConfigForClient
	lenient.NextProtos, lenient.ClientAuth = []string{Protocol}, tls.RequireAnyClientCert
	lenient.VerifyConnection = func(state tls.ConnectionState) error { return d.id.Vouch(state.PeerCertificates[0]) }
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		chosen, err := before(hello)
		if slices.Contains(hello.SupportedProtos, Protocol) {
			chosen = lenient
		}
		return chosen, err
	}
}

// Answer serves a connection that has negotiated Protocol, and closes it.
func (d *Depot) Answer(conn *tls.Conn) {
	defer conn.Close()
	defer time.AfterFunc(exchangeTime, func() { conn.NetConn().Close() }).Stop()
	var count uint32
	if conn.SetReadDeadline(time.Time{}) != nil || binary.Read(conn, binary.BigEndian, &count) != nil || count > mostIDs {
		return
	}
	var list []byte
	for range count {
		var id mtls.RenewalID
		if _, err := io.ReadFull(conn, id[:]); err != nil {
			return
		}
		if der, _ := d.set.Latest(id); der != nil {
			list = append(list, Encode(der)...)
		}
	}
	_, _ = conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(list))), list...)) // a caller that gets none asks another replica
}

// Route adds the depot's HTTP interface to mux.
func (d *Depot) Route(mux *http.ServeMux) {
	mux.Handle("PUT "+Path, mtls.Allow(http.HandlerFunc(d.put), mtls.Operator))
	mux.Handle("GET "+Path, mtls.Allow(http.HandlerFunc(d.get), mtls.Log))
}

func (d *Depot) put(w http.ResponseWriter, r *http.Request) {
	receipt, err := d.take(r.Body)
	if err != nil {
		respond.Problem(w, problem.New(problem.Unavailable, "the certificates were not stored: %v", err))
		return
	}
	_ = json.NewEncoder(w).Encode(receipt) // the desk may have gone
}

func (d *Depot) take(body io.ReadCloser) (Receipt, error) {
	text, err := io.ReadAll(http.MaxBytesReader(nil, body, longestList))
	if err != nil {
		return Receipt{}, err
	}
	certs, err := Decode(text)
	if err != nil {
		return Receipt{}, err
	}
	return d.set.add(certs, d.id)
}

// get sends the whole set, unless the caller names its digest as one that it has had.
func (d *Depot) get(w http.ResponseWriter, r *http.Request) {
	now := d.set.content.Load()
	w.Header().Set("ETag", now.digest)
	if !slices.Contains(r.URL.Query()["had"], now.digest) {
		_, _ = w.Write(now.encode()) // the peer asks again
	}
}

// CopyFromPeers takes in what the other replicas hold, until ctx ends. So a replica that was down, or has lost its disk, catches up.
func (d *Depot) CopyFromPeers(ctx context.Context, peers []serve.Endpoint, log *slog.Logger) {
	client, had := d.id.HTTPClient(mtls.Log), map[string]string{}
	for sleep.For(ctx, copyEvery) == nil {
		for _, peer := range peers {
			if peer.Name == d.id.Self().Name {
				continue
			}
			digest, err := d.copyFrom(ctx, client, fmt.Sprintf("%s?had=%s&had=%s", peer.URL(Path), d.set.content.Load().digest, had[peer.Name]))
			if had[peer.Name] = digest; err != nil {
				log.Debug("cannot copy a replica's certificates", "replica", peer.Name, "error", err)
			}
		}
		client.CloseIdleConnections()
	}
}

// copyFrom returns the digest of the peer's set if the depot now has all of it.
func (d *Depot) copyFrom(ctx context.Context, client *http.Client, url string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, copyEvery)
	defer cancel()
	resp, err := serve.Call(ctx, client, http.MethodGet, url, nil)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	if _, err := d.take(resp.Body); err != nil {
		return "", err
	}
	return resp.Header.Get("ETag"), nil
}
