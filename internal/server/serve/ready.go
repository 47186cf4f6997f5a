package serve

import (
	"encoding/json"
	"net/http"

	"larchmere.example/blindlot/internal/server/mtls"
)

// ReadyPath tells the status command what /readyz would, since an admin address is open only on its own machine.
const ReadyPath = "/v1/ready"

// A Readiness is the reply at ReadyPath. It has status 200 either way, so that no proxy's error can pass for it.
type Readiness struct {
	Ready bool   `json:"ready"`
	Why   string `json:"why,omitempty"`
}

// ServeReadiness answers at ReadyPath. Anyone may learn whether the server is ready, and only the operator why it is not.
func (e Env) ServeReadiness(mux *http.ServeMux) {
	mux.HandleFunc("GET "+ReadyPath, func(w http.ResponseWriter, r *http.Request) {
		err := e.Readiness()
		reply := Readiness{Ready: err == nil}
		if err != nil && mtls.Caller(r).Role == mtls.Operator {
			reply.Why = err.Error()
		}
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		_ = json.NewEncoder(w).Encode(reply) // the caller asks again
	})
}
