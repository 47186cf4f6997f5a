package proxy

import (
	"encoding/json"
	"net/http"
	"slices"
	"sync"

	"larchmere.example/blindlot"
)

// keptReceipts is how many of the latest answers' receipts can be fetched.
const keptReceipts = 256

// receipts holds what was verified for recent answers, by the X-Request-Id that SDKs show to their callers.
// A receipt is too large for a header, and a slow stream's headers leave before its seat is settled.
type receipts struct {
	mu   sync.Mutex
	kept []receipt // oldest first
}

type receipt struct {
	id string
	blindlot.Details
	Receipt *blindlot.Receipt `json:"receipt"`
	Timing  string            `json:"timing"`
}

func (r *receipts) keep(id string, details blindlot.Details, timing string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.kept) == keptReceipts {
		r.kept = slices.Delete(r.kept, 0, 1)
	}
	r.kept = append(r.kept, receipt{id, details, details.Receipt, timing})
}

func (r *receipts) find(id string) (receipt, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	at := slices.IndexFunc(r.kept, func(kept receipt) bool { return kept.id == id })
	if at < 0 {
		return receipt{}, false
	}
	return r.kept[at], true
}

func (r *receipts) serve(w http.ResponseWriter, id string) {
	found, ok := r.find(id)
	if !ok {
		writeError(w, http.StatusNotFound, "not-found", "No recent answer has that X-Request-Id.")
		return
	}
	body, _ := json.Marshal(found) // numbers, strings and bytes always encode
	writeJSON(w, http.StatusOK, body)
}
