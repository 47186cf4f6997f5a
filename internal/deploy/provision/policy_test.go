package provision

import (
	"encoding/json"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller"
)

func TestTheTopologySetsTheTimeOfAProof(t *testing.T) {
	f, top := provisioned(t)
	must(t, json.Unmarshal([]byte(`{"prove": "1m"}`), &top.Controller))
	must(t, Machines(f, top, Operator, Options{}))
	var log controller.Config
	must(t, config.Load(f.Config("log-1"), &log))
	if got := time.Duration(log.Controller.Prove); got != time.Minute {
		t.Errorf("the log has %v", got)
	}
}
