package platform

import (
	"encoding/json"
	"os"
	"path/filepath"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/verify/attest"
)

func (p *Platform) ordersFile() string { return filepath.Join(string(p.cfg.DataDir), "orders.json") }

// loadOrders starts from the last orders. Without them, or with old ones, the
// first heartbeat puts things right.
func (p *Platform) loadOrders() {
	orders := map[attest.Seat]attest.Measurement{}
	if data, err := os.ReadFile(p.ordersFile()); err == nil && json.Unmarshal(data, &orders) != nil {
		clear(orders)
	}
	p.orders.Store(&orders)
}

func (p *Platform) saveOrders(orders map[attest.Seat]attest.Measurement) {
	data, _ := json.Marshal(orders) // numbers and digests always encode
	if err := durable.WriteFile(p.ordersFile(), data, 0o600); err != nil {
		p.env.Log.Warn("could not keep the orders for a restart", "error", err)
	}
}
