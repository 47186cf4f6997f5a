package platform

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/verify/attest"
)

func (p *Platform) ordersFile() string { return filepath.Join(string(p.cfg.DataDir), "orders.json") }

// firstOrdersWait is how long a platform that starts waits for the controller.
const firstOrdersWait = 5 * time.Second

// recallOrders falls back on the stored orders if the controller gives none in time. It does not
// use them at once, since their release may be what brought the machine down, and be withdrawn by now.
func (p *Platform) recallOrders(ctx context.Context) {
	if sleep.For(ctx, firstOrdersWait) != nil {
		return
	}
	orders := map[attest.Seat]attest.Measurement{}
	data, err := os.ReadFile(p.ordersFile())
	if err == nil && json.Unmarshal(data, &orders) == nil && p.orders.CompareAndSwap(&noOrders, &orders) {
		nudge(p.news)
	}
}

// noOrders are a platform's until it has any. They are never changed.
var noOrders map[attest.Seat]attest.Measurement

func (p *Platform) saveOrders(orders map[attest.Seat]attest.Measurement) {
	data, _ := json.Marshal(orders) // numbers and digests always encode
	if err := durable.WriteFile(p.ordersFile(), data, 0o600); err != nil {
		p.env.Log.Warn("could not keep the orders for a restart", "error", err)
	}
}
