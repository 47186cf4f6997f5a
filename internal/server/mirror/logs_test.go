package mirror_test

import (
	"net/http"
	"testing"

	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/serve"
)

type role struct{ mirror.Config }

func (r role) LogServers() serve.LogServers { return r.Servers() }

func TestAMirrorFollowsReplicasThatItDidNotStartWith(t *testing.T) {
	w := newWorld(t, 10)
	restored := w.cfg
	restored.Logs = w.cfg.Logs[1:]
	w.cfg.Logs = w.cfg.Logs[:1]
	m, _ := w.start()
	w.await(m)
	w.serve(http.NotFoundHandler())
	w.env.Reconfigure(role{restored})
	w.grow(3)
	w.await(m)
}
