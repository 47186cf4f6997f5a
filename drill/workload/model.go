package workload

import "slices"

// An Engine is what a workload's nodes run. The zero one is the drill's own, which hashes.
type Engine string

// ModelEngine is the product's engine, in front of a mock of vLLM.
const ModelEngine Engine = "model"

// ModelTokenBytes is the length of each of the mock's tokens.
const ModelTokenBytes = 4

// FrontsModel reports whether the nodes run ModelEngine.
func (ns Nodes) FrontsModel() bool { return ns.Engine == ModelEngine }

// engine refuses what only the drill's own engine can play or measure.
func (c *checker) engine(w *Workload) {
	if c.that(w.Nodes.Engine == "" || w.Nodes.FrontsModel(), "nodes.engine must be %q, or left out", ModelEngine); !w.Nodes.FrontsModel() {
		return
	}
	for _, k := range w.Kinds {
		c.that(k.FlushEveryMs > 0 && k.BytesPerToken == ModelTokenBytes, "kinds.%s: a model streams, and its bytes_per_token is %d", k.Name, ModelTokenBytes)
	}
	for name, s := range w.Scales {
		c.that(s.InferenceCPUMs == 0, "scales.%s: a model's inference_cpu_ms is 0", name)
	}
	c.that(w.Clients.NextTurnShare > 0, "a model is asked chats, which need a clients.next_turn_share")
	c.that(w.Adversary == nil, "a model's nodes cannot be an adversary's")
	c.that(!slices.ContainsFunc(w.Pass, func(r Row) bool { return r.Metric == PrefillRatio }), "a model's nodes take no notes for %s", PrefillRatio)
}
