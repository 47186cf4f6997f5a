package launch

import (
	"slices"
	"sync"

	"larchmere.example/blindlot/internal/wire/nodestate"
)

// Formers is what a platform tells each of a seat's nodes about those that have left it, and still hold answers.
type Formers struct {
	// Serial rises with each change. Health.Obeyed repeats it.
	Serial uint64 `json:"serial"`
	// Ports has each one's Health.Port, newest first.
	Ports []nodestate.Port `json:"ports,omitempty"`
	// Lent has the node, which is the newest of them, listen at the seat's address.
	Lent bool `json:"lent,omitempty"`
}

// A Tenant is one of a seat's nodes, as an Address sees it.
type Tenant interface{ SetFormers(Formers) }

// An Address is a platform's record of which nodes share a seat's one address. It keeps them told, so that gateways can reach
// every node that holds answers: through the seat's present node, or while there is none through the newest former one.
type Address struct {
	mu      sync.Mutex
	present Tenant
	formers []Tenant // newest first, as told.Ports
	told    Formers
}

// Lend has the newest former node listen at the address. No other node may be listening there.
func (a *Address) Lend() { a.change(func() { a.told.Lent = true }) }

// Reclaim wants the address for a node, which is nil if it is yet to start. If a former node may have the address,
// Reclaim returns that, with the serial that it must obey before the address is free.
func (a *Address) Reclaim(next Tenant) (holder Tenant, serial uint64) {
	a.change(func() {
		if a.told.Lent && len(a.formers) > 0 {
			holder = a.formers[0]
		}
		a.present, a.told.Lent, serial = next, false, a.told.Serial
	})
	return holder, serial
}

// Left notes that the present node has left the seat, and listens at a port of its own.
func (a *Address) Left(node Tenant, port nodestate.Port) {
	a.change(func() {
		a.present = nil
		a.formers, a.told.Ports = slices.Insert(a.formers, 0, node), slices.Insert(a.told.Ports, 0, port)
	})
}

// Exited notes the end of any node.
func (a *Address) Exited(node Tenant) {
	a.change(func() {
		if a.present == node {
			a.present = nil
		}
		if i := slices.Index(a.formers, node); i >= 0 {
			a.formers, a.told.Ports = slices.Delete(a.formers, i, i+1), slices.Delete(a.told.Ports, i, i+1)
		}
	})
}

func (a *Address) change(do func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.told.Serial++
	do()
	told := a.told
	told.Ports = slices.Clone(told.Ports)
	for _, former := range a.formers {
		former.SetFormers(told)
		told.Lent = false
	}
	if told.Lent = false; a.present != nil {
		a.present.SetFormers(told)
	}
}
