package renewal

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
)

// Published describes a list of certificates that most log replicas have on disk.
type Published struct {
	Count    int
	FirstEnd time.Time
	// Missed has the errors of the other replicas, which catch up by themselves.
	Missed []error
}

// Publish gives a list of certificates in PEM to every log replica.
func Publish(ctx context.Context, id *mtls.Identity, logs []serve.Endpoint, list []byte) (p Published, err error) {
	certs, err := Decode(list)
	if err != nil {
		return p, err
	} else if len(certs) == 0 {
		return p, errors.New("it holds no certificate")
	}
	p.Count, p.FirstEnd = len(certs), slices.MinFunc(certs, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
	if time.Now().After(p.FirstEnd) {
		return p, errors.New(`it has expired: have its party run "certificates renew"`)
	}
	client := id.HTTPClient(mtls.Log)
	defer client.CloseIdleConnections()
	results := make([]error, len(logs))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var putting sync.WaitGroup
	var stored atomic.Int32
	for i, replica := range logs {
		putting.Go(func() {
			if results[i] = put(ctx, client, replica, list); results[i] == nil && int(stored.Add(1)) == len(logs)/2+1 {
				time.AfterFunc(exchangeTime, cancel) // The others copy from these.
			}
		})
	}
	putting.Wait()
	for i, err := range results {
		if err != nil {
			p.Missed = append(p.Missed, fmt.Errorf("%s: %w", logs[i].Name, err))
		}
	}
	if len(p.Missed) > len(logs)/2 {
		return p, fmt.Errorf("only %d of %d log replicas took them all:\n%w", len(logs)-len(p.Missed), len(logs), errors.Join(p.Missed...))
	}
	return p, nil
}

func put(ctx context.Context, client *http.Client, replica serve.Endpoint, list []byte) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodPut, replica.URL(Path), bytes.NewReader(list))
	if err != nil {
		return err
	}
	resp, err := client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusNotFound {
		return errors.New("it runs an earlier release, so upgrade it, or copy each machine's folder")
	} else if resp.StatusCode != http.StatusOK {
		return problem.Read(resp)
	}
	var receipt Receipt
	if err := json.NewDecoder(resp.Body).Decode(&receipt); err != nil {
		return err
	}
	if receipt.Refused > 0 {
		return fmt.Errorf("it refused %d and kept the others (%s)", receipt.Refused, receipt.Reason)
	}
	return nil
}
