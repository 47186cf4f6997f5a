package keys

import (
	"net/http"
	"runtime"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
)

// Handler serves the controller and the machine's peers, under Prefix.
func (r *Ring[K]) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+makePath, mtls.Allow(handle(r.serveMake), mtls.Log))
	mux.Handle("POST "+storePath, mtls.Allow(handle(r.serveStore), mtls.Log))
	mux.Handle("POST "+secretsPath, mtls.Allow(handle(r.serveSecrets), r.kind.Role))
	return mux
}

var errTooManyKeys = problem.New(problem.Malformed, "a call names at most %d keys", maxKeysAtOnce)

// serveMake returns a candidate for each epoch. It reuses those that it made for the same
// series, so orders that are repeated pile nothing up. Any other may be on a stolen disk.
func (r *Ring[K]) serveMake(req *http.Request, order makeOrder) ([]Public, error) {
	if order.Count < 1 || order.Count+len(order.Listed) > 2*maxKeysAtOnce {
		return nil, errTooManyKeys
	}
	r.peers.exclude(order.Removed)
	for {
		chosen, lacking := r.choose(order)
		if len(lacking) == 0 {
			return chosen, nil
		}
		if err := req.Context().Err(); err != nil {
			return nil, problem.Unavailable
		}
		if err := r.generate(lacking, order.Series); err != nil {
			return nil, err
		}
	}
}

// choose picks a held key for each epoch that has a suitable one, and lists the other epochs.
func (r *Ring[K]) choose(order makeOrder) (chosen []Public, lacking []uint32) {
	var taken [256]bool
	for _, name := range order.Listed {
		taken[name.LastByte()] = true
	}
	keys := r.Keys().keys
epochs:
	for i := range uint32(order.Count) {
		for name, h := range keys {
			if name.Epoch == order.First+i && !taken[name.LastByte()] && h.series != nil && *h.series == order.Series {
				taken[name.LastByte()] = true
				chosen = append(chosen, h.public)
				continue epochs
			}
		}
		lacking = append(lacking, order.First+i)
	}
	return chosen, lacking
}

func (r *Ring[K]) generate(epochs []uint32, series string) error {
	var group errgroup.Group
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)/2)) // the other cores go on serving phones
	for _, epoch := range epochs {
		group.Go(func() error {
			secret, err := r.kind.generate()
			if err != nil {
				return err
			}
			h, err := r.kind.hold(secret, epoch)
			if err != nil {
				return err
			}
			h.series = &series
			r.change(func(keys map[Name]held[K]) { keys[h.public.Name()] = h })
			return nil
		})
	}
	return group.Wait()
}

// serveStore answers only once every key that it lists is on disk.
func (r *Ring[K]) serveStore(req *http.Request, order storeOrder) ([]Public, error) {
	if len(order.Fetch) > maxKeysAtOnce {
		return nil, errTooManyKeys
	}
	if r.peers.learn(roster{order.Machines, order.Removed}) {
		nudge(r.wake)
	}
	r.fetch(req.Context(), order.Fetch, []serve.Endpoint{order.From})
	stored, err := r.store(req.Context())
	if err != nil {
		return nil, problem.New(problem.Unavailable, "cannot store keys: %v", err)
	}
	return stored, nil
}

// serveSecrets refuses a machine that the log no longer lists, whatever its certificate says.
func (r *Ring[K]) serveSecrets(req *http.Request, names []Name) ([]secret, error) {
	caller := mtls.Caller(req).Name
	if !r.peers.lists(caller) {
		return nil, problem.New(problem.Forbidden, "the log does not list %s as a %s", caller, r.kind.Role)
	}
	if len(names) > maxKeysAtOnce {
		return nil, errTooManyKeys
	}
	// The keys are read first, since a machine is excluded before the keys that it must not have arrive.
	keys := r.Keys().keys
	r.peers.exclude(r.id.Removals(r.kind.Role))
	removed := r.peers.roster().Removed
	if removed.Refuse(req.TLS) {
		return nil, problem.New(problem.Forbidden, "%s has been removed or replaced", caller)
	}
	var secrets []secret
	for _, name := range names {
		if h, ok := keys[name]; ok {
			secrets = append(secrets, secret{name, h.secret, removed})
		}
	}
	return secrets, nil
}

// nudge wakes the reader of a channel that has room for one signal.
func nudge(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
