package platform

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/launch"
)

// stopPatience is how long a stopping node may last while it is not finishing answers.
const stopPatience = serve.DrainTime + 15*time.Second

// stop lets the node finish its answers, and waits until it has vacated the seat. The node then keeps
// them a little longer for phones that resume, while the next one starts.
func (n *node) stop(release attest.Measurement) {
	n.stopping.Store(true)
	n.update(func(h *api.SeatHealth) { h.Ready = false })
	if n.started.Load() {
		n.process.Terminate()
	} else {
		n.process.Kill()
	}
	n.awaitVacancy(release)
	n.leaving.Go(func() {
		defer time.AfterFunc(stopPatience, n.process.Kill).Stop()
		<-n.exited
	})
}

// awaitVacancy polls a stopping node, and kills one that has outstayed its time.
func (n *node) awaitVacancy(release attest.Measurement) {
	var stay overstay
	for {
		select {
		case <-n.vacated:
			return
		case <-time.After(untilRound()):
		}
		// A revoked release's word is no reason to keep the next one waiting.
		finishing := n.unanswered.Load() == 0 && n.open.Load() && !n.revoked(release)
		if stay.round(finishing) {
			n.process.Kill()
		}
		n.poll()
	}
}

func (p *Platform) revoked(release attest.Measurement) bool {
	latest := p.mirror.Latest()
	return latest != nil && !slices.Contains(latest.Manifest().Releases, release)
}

// An overstay counts a stopping node's rounds of polling: all of them, and those since it was last finishing answers.
// It counts rounds and not time, so that a platform that was itself frozen does not blame its node.
type overstay struct{ all, idle time.Duration }

// round counts one round, and reports whether the node must end.
func (o *overstay) round(finishing bool) bool {
	o.all += heartbeatEvery
	o.idle += heartbeatEvery
	if finishing {
		o.idle = 0
	}
	return o.idle > stopPatience || o.all > launch.LongestStop+stopPatience
}
