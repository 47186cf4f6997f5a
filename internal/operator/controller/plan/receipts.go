package plan

import (
	"encoding/json"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/wire/problem"
)

// receiptLife outlasts any connection on which a copy of an order may still be waiting. A fleet keeps only the newest maxReceipts.
const receiptLife, maxReceipts = 30 * time.Minute, 256

// A Receipt is the outcome of an order. A command sends a copy of its order when the reply is late,
// and the copy that arrives second must not undo a later order.
type Receipt struct {
	Order   string          `json:"order"`
	Time    int64           `json:"time"` // in Unix seconds
	Reply   json.RawMessage `json:"reply,omitempty"`
	Refusal *problem.Error  `json:"refusal,omitempty"`
}

// Receipt returns that of an order, or nil.
func (f *Fleet) Receipt(order string) *Receipt {
	if i := slices.IndexFunc(f.Receipts, func(r Receipt) bool { return r.Order == order }); i >= 0 {
		return &f.Receipts[i]
	}
	return nil
}

// AddReceipt dates and keeps a receipt, and drops the old ones.
func (f *Fleet) AddReceipt(r Receipt) {
	r.Time = f.Date.Unix()
	newest := slices.Clone(f.Receipts[max(len(f.Receipts)+1-maxReceipts, 0):])
	f.Receipts = append(slices.DeleteFunc(newest, func(old Receipt) bool { return f.Date.Sub(time.Unix(old.Time, 0)) > receiptLife }), r)
}
