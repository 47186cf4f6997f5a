package simulation

import (
	"cmp"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"larchmere.example/blindlot/drill/engine"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/node/model"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/wire/launch"
)

// These strike a platform's model servers, and leave its nodes running.
const (
	killModels Action = "kill model servers"
	hangModels Action = "hang model servers"
)

// DrawModel returns a seed's schedule for a fleet whose nodes run the product's engine before the mock of vLLM.
// It adds a rollout, and up to two faults of model servers.
func DrawModel(seed uint64) Schedule {
	s := Draw(seed)
	s.Shape.Model = true
	d := drawer{Rand: rand.New(rand.NewPCG(seed, 1)), fleet: s.Shape.topology()}
	s.Steps = append(s.Steps, Step{At: d.at(), Do: rollOut})
	for range d.IntN(3) {
		s.Steps = append(s.Steps, Step{
			At: d.at(), Do: pick(d.Rand, killModels, hangModels), On: d.targets(mtls.Platform, false, false), For: d.between(time.Second, 2*time.Minute),
		})
	}
	slices.SortStableFunc(s.Steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
	return s
}

func (r *run) modelFolder() string { return filepath.Join(r.dir, "model") }

func (r *run) newModelEngine(config node.Config, boot launch.Boot, serve func(http.Handler) model.Dial) (node.Engine, error) {
	c, err := r.engineConfig(config)
	if err != nil {
		return nil, err
	}
	server := engine.Model(launch.File{}, launch.File{Path: r.modelFolder()}, config.Slots)
	return engine.NewNotedVia(c, boot.Seat, server, config.Slots, serve(engine.NewModelServer(c, boot.Seat)))
}

// A verifier checks a chat's answer as it arrives.
type verifier interface {
	Check(p []byte, flushed func(engine.Flush)) error
	Complete() bool
	Text() string
}

func (r *run) newVerifier(spec engine.Spec, chat engine.Chat) verifier {
	if r.Shape.Model {
		return engine.NewEventVerifier(spec, chat)
	}
	return engine.NewChatVerifier(spec, chat)
}
