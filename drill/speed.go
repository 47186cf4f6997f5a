package drill

import (
	"crypto/ed25519"
	"crypto/mlkem"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Speed says how fast this host is at the kind of work that phones do: how many times a second
// all its cores together check a signature and encapsulate a key. It takes two seconds.
func Speed() (float64, error) {
	const span = 2 * time.Second
	public, private, err := ed25519.GenerateKey(nil)
	lattice, latticeErr := mlkem.GenerateKey768()
	if err := errors.Join(err, latticeErr); err != nil {
		return 0, err
	}
	signature, end := ed25519.Sign(private, public), time.Now().Add(span)
	var rounds atomic.Int64
	var cores sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		cores.Go(func() {
			for time.Now().Before(end) && ed25519.Verify(public, public, signature) {
				lattice.EncapsulationKey().Encapsulate()
				rounds.Add(1)
			}
		})
	}
	cores.Wait()
	return float64(rounds.Load()) / span.Seconds(), nil
}
