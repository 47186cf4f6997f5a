package api

import (
	"errors"
	"path/filepath"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/evidence"
)

// OperatorFile is the name of an OperatorConfig in a deployment's folder.
const OperatorFile = "operator.json"

// An OperatorConfig is what the operator's commands need.
type OperatorConfig struct {
	Fleet string           `json:"fleet"`
	TLS   mtls.Files       `json:"tls"`
	Logs  []serve.Endpoint `json:"logs"`
	// Ledgers are the replicas that the status command asks.
	Ledgers []serve.Endpoint `json:"ledgers,omitempty"`
	// ApproverKey holds the seed that signs releases. Only publishing needs it.
	ApproverKey config.Path `json:"approver_key,omitempty"`
	// SeatCertificates is the hardware authority's list of them, in a fleet whose seats have chips.
	SeatCertificates config.Path `json:"seat_certificates,omitempty"`
	// FirstTerms go into the first approval that a development fleet signs for itself.
	FirstTerms *evidence.Terms `json:"first_hardware_terms,omitempty"`
	// These must not get the keys that replace stolen ones.
	RemovedGateways mtls.Removals `json:"removed_gateways,omitempty"`
	RemovedIssuers  mtls.Removals `json:"removed_issuers,omitempty"`
}

// Validate reports a missing key.
func (c OperatorConfig) Validate() error {
	switch {
	case c.Fleet == "":
		return errors.New(`key "fleet" is missing`)
	case len(c.Logs) == 0:
		return errors.New(`key "logs" is missing`)
	}
	return nil
}

// An Operator is a Client with an operator's config.
type Operator struct {
	*Client
	Config   OperatorConfig
	Identity *mtls.Identity

	dir string
}

// OpenOperator reads dir's OperatorFile.
func OpenOperator(dir string) (*Operator, error) {
	o := &Operator{dir: dir}
	err := config.Load(filepath.Join(dir, OperatorFile), &o.Config)
	if err != nil {
		return nil, err
	}
	if o.Identity, err = mtls.Load(o.Config.TLS); err != nil {
		return nil, err
	}
	o.Client = NewClient(o.Config.Logs, o.Identity)
	return o, nil
}
