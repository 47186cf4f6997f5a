package witness

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/durable/summed"
	"larchmere.example/blindlot/internal/verify/checkpoint"
)

const (
	// depositorsFile is in the data folder.
	depositorsFile = "depositors"
	// formerGrace is how long a removed peer may still leave deposits. The log needs its cosignatures until the trust root drops it too.
	formerGrace = 7 * 24 * time.Hour
)

// A depositor is a peer, or a former one.
type depositor struct {
	Key checkpoint.WitnessKey `json:"key"`
	// Until is zero while the config names it.
	Until time.Time `json:"until,omitzero"`
}

func (d depositor) expired(now time.Time) bool { return !d.Until.IsZero() && now.After(d.Until) }

func depositorsPath(cfg Config) string { return filepath.Join(string(cfg.DataDir), depositorsFile) }

// depositorsWith returns the peers, and those of the last removal if they still have time.
func depositorsWith(peers []Peer, earlier []depositor, now time.Time) (all []depositor) {
	for _, p := range peers {
		all = append(all, depositor{Key: p.Key})
	}
	justRemoved := func(d depositor) bool { return d.Until.IsZero() && !hasKey(peers, d.Key) }
	for _, d := range earlier {
		if justRemoved(d) {
			all = append(all, depositor{d.Key, now.Add(formerGrace)})
		} else if !hasKey(peers, d.Key) && !d.expired(now) && !slices.ContainsFunc(earlier, justRemoved) {
			all = append(all, d)
		}
	}
	return all
}

func (w *witness) mayDeposit(key checkpoint.WitnessKey) bool {
	return slices.ContainsFunc(w.circle.Load().depositors, func(d depositor) bool { return d.Key == key && !d.expired(w.env.Now()) })
}

// loadDepositors adds those of the last run. Without the file, only the config's peers may deposit.
func (w *witness) loadDepositors() {
	var stored []depositor
	if data, err := summed.Read(depositorsPath(w.cfg)); err == nil && json.Unmarshal(data, &stored) == nil {
		c := *w.circle.Load()
		c.depositors = depositorsWith(c.peers, stored, w.env.Now())
		w.circle.Store(&c)
	}
	w.storeDepositors()
}

func (w *witness) storeDepositors() {
	data, err := json.Marshal(w.circle.Load().depositors)
	if err == nil {
		err = summed.Write(depositorsPath(w.cfg), data, 0o600)
	}
	if err != nil {
		w.env.Log.Warn("cannot store the peers", "error", err)
	}
}
