package renewal

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/dial"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
)

// OwnFile is the name of a server's Set in its data folder.
const OwnFile = "renewed-certificates"

// A server asks ten times in what is left of its certificates' life, within these bounds. At the longest, 10,000
// platforms cost the log about 20 handshakes a second.
const shortestWait, longestWait = 20 * time.Second, 10 * time.Minute

// A Follower fetches the renewals of one server's certificates.
type Follower struct {
	set      *Set
	identity *mtls.Identity
	// files hold the certificates. One from a public authority never has a renewal.
	files []config.Path
	logs  atomic.Pointer[[]serve.Endpoint]
	log   *slog.Logger
}

// NewFollower returns one that asks logs, until the server's config names other replicas.
func NewFollower(set *Set, id *mtls.Identity, files []config.Path, logs []serve.Endpoint, env serve.Env) *Follower {
	f := &Follower{set: set, identity: id, files: files, log: env.Log}
	f.logs.Store(&logs)
	serve.FollowLogServers(env, func(next serve.LogServers) { f.logs.Store(&next.Replicas) })
	return f
}

// Run asks until ctx ends. A server with an expired certificate asks at once.
func (f *Follower) Run(ctx context.Context) {
	var warned time.Time
	// A whole fleet may start together, so the first wait is any part of a period.
	_, left := f.certificates()
	for wait, retry := rand.N(max(1, min(left/10, longestWait))), time.Second; sleep.For(ctx, wait) == nil; {
		if err := f.fetch(ctx); err != nil && ctx.Err() == nil && time.Since(warned) > time.Hour {
			warned = time.Now()
			f.log.Warn("cannot fetch or store renewed certificates", "error", err)
		}
		if _, left = f.certificates(); left > 0 {
			wait, retry = min(max(left/10, shortestWait), longestWait), time.Second
		} else {
			wait, retry = retry, min(2*retry, time.Minute)
		}
		wait -= rand.N(wait / 4)
	}
}

// certificates returns the IDs of those in the files, and the time until the first runs out in spite of its renewals.
func (f *Follower) certificates() (ids []mtls.RenewalID, left time.Duration) {
	left = 10 * longestWait
	for _, file := range f.files {
		text, _ := os.ReadFile(string(file)) // whoever uses the file says why it cannot be read
		block, _ := pem.Decode(text)
		if block == nil {
			continue
		}
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil {
			id := mtls.RenewalIDOf(cert)
			_, end := f.set.Latest(id)
			ids, left = append(ids, id), min(left, max(time.Until(cert.NotAfter), time.Until(end)))
		}
	}
	return ids, left
}

// fetch asks the replicas in a random order until one answers. A server whose certificate has expired can do
// nothing until it has a renewal, so it asks them all at once, and a silent or empty one costs it no time.
func (f *Follower) fetch(ctx context.Context) (failures error) {
	ids, left := f.certificates()
	logs := *f.logs.Load()
	if left > 0 {
		for _, i := range rand.Perm(len(logs)) {
			err := f.fetchFrom(ctx, logs[i], ids)
			if err == nil {
				return nil
			}
			failures = errors.Join(failures, err)
		}
		return failures
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(logs))
	for _, replica := range logs {
		asking.Go(func() { results <- f.fetchFrom(ctx, replica, ids) })
	}
	for range logs {
		err := <-results
		if _, left := f.certificates(); err == nil && left > 0 {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

func (f *Follower) fetchFrom(ctx context.Context, replica serve.Endpoint, ids []mtls.RenewalID) error {
	certs, err := ask(ctx, f.identity, replica, ids)
	if err != nil {
		return fmt.Errorf("%s: %w", replica.Name, err)
	}
	certs = slices.DeleteFunc(certs, func(c *x509.Certificate) bool { return !slices.Contains(ids, mtls.RenewalIDOf(c)) })
	receipt, err := f.set.add(certs, f.identity)
	if receipt.Added > 0 {
		f.log.Info("fetched renewed certificates", "count", receipt.Added)
	}
	if receipt.Refused > 0 {
		err = errors.Join(err, fmt.Errorf("%s gave a bad certificate for %s", replica.Name, receipt.Reason))
	}
	return err
}

func ask(ctx context.Context, id *mtls.Identity, replica serve.Endpoint, ids []mtls.RenewalID) ([]*x509.Certificate, error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTime)
	defer cancel()
	tcp, err := dial.TCP(ctx, net.Dialer{Timeout: 2 * time.Second}, replica.Address())
	if err != nil {
		return nil, err
	}
	defer tcp.Close()
	defer context.AfterFunc(ctx, func() { tcp.Close() })()
	config := id.ClientConfig(mtls.Peer{Role: mtls.Log})
	config.NextProtos = []string{Protocol, mtls.Patient}
	conn, request := tls.Client(tcp, config), binary.BigEndian.AppendUint32(nil, uint32(len(ids)))
	for _, id := range ids {
		request = append(request, id[:]...)
	}
	var size uint32
	if _, err := conn.Write(request); err != nil {
		return nil, err
	} else if err := binary.Read(conn, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	list, err := io.ReadAll(io.LimitReader(conn, int64(min(size, longestList))))
	if err != nil {
		return nil, err
	} else if len(list) != int(size) {
		return nil, io.ErrUnexpectedEOF
	}
	return Decode(list)
}
