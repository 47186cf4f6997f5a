// Package backend connects a gateway or an issuer to what stands behind both: the log and the ledger.
package backend

import (
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
)

// A Backend is a server's identity, and the clients that use it. The caller runs Log and closes Ledger.
type Backend struct {
	ID     *mtls.Identity
	Log    *mirror.Mirror
	Ledger *ledger.Client
}

// Open reads the server's certificate and its copy of the log. It waits for no other server.
func Open(cfg serve.Config, logs mirror.Config, ledgers ledger.ClientConfig, env serve.Env) (b Backend, err error) {
	if b.ID, err = mtls.Load(cfg.TLS); err != nil {
		return b, err
	}
	if b.Log, err = mirror.New(logs, b.ID, cfg.DataDir, env); err != nil {
		return b, err
	}
	env.Needs("log", b.Log.InTouch)
	if b.Ledger, err = ledger.NewClient(ledgers, b.ID, env); err != nil {
		return b, err
	}
	b.Ledger.FollowLog(ledger.Mirrored(b.Log), env)
	return b, nil
}
