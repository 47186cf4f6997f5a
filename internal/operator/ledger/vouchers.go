package ledger

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// vouchers are the spenders that have shown a run their marks. A whole zone may have been away since an old disk
// was new, so they are enough only once they are of two zones, or are as many as the config asks for.
type vouchers struct {
	// enough gets a value when they first are.
	enough chan struct{}

	mu     sync.Mutex
	came   map[string]bool
	zones  map[string]string
	needed int
	met    bool
}

func (v *vouchers) require(cfg Config) {
	v.change(func() { v.needed, v.zones = max(int(cfg.Vouchers), 1), cfg.SpenderZones })
}

func (v *vouchers) add(spender string) { v.change(func() { v.came[spender] = true }) }

func (v *vouchers) change(f func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	f()
	heard := map[string]bool{}
	for name := range v.came {
		if zone, listed := v.zones[name]; listed {
			heard[zone] = true
		}
	}
	if !v.met && (len(heard) >= 2 || len(v.came) >= v.needed) {
		v.met = true
		offer(v.enough, struct{}{})
	}
}

// lacking says whose word is still needed, or is empty.
func (v *vouchers) lacking() string {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.met {
		return ""
	}
	whom := fmt.Sprintf("%d of the gateways and issuers", v.needed)
	if len(slices.Compact(slices.Sorted(maps.Values(v.zones)))) >= 2 {
		whom = "a gateway or an issuer of each of two zones, or from " + whom
	}
	if len(v.came) == 0 {
		return whom + ": none has come"
	}
	return whom + ": so far only " + strings.Join(slices.Sorted(maps.Keys(v.came)), ", ")
}
