package ledger

import (
	"sync"

	"larchmere.example/blindlot/internal/server/mtls"
)

// vouchers counts the spenders that have shown a run their marks. One alone may have been away since an old disk was new.
type vouchers struct {
	// enough gets a value when the count first reaches what is needed.
	enough chan struct{}

	mu     sync.Mutex
	came   map[mtls.Peer]bool
	needed int
	met    bool
}

func (v *vouchers) require(n uint16) { v.change(func() { v.needed = max(int(n), 1) }) }

func (v *vouchers) add(spender mtls.Peer) { v.change(func() { v.came[spender] = true }) }

func (v *vouchers) change(f func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	f()
	if !v.met && len(v.came) >= v.needed {
		v.met = true
		offer(v.enough, struct{}{})
	}
}

func (v *vouchers) count() (came, needed int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return len(v.came), v.needed
}
